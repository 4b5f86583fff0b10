#include "bench/job.h"

#include <poll.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <random>
#include <thread>

#include "common/host.h"

namespace leasefs::bench {
namespace {

using Clock = std::chrono::steady_clock;

// With 200 data servers, 64 clients with their own connections use 13,000 file descriptors.
constexpr uint32_t kMaxUnsharedClientsPerProcess = 64;
constexpr uint32_t kMaxClientsPerProcess = 250;
constexpr size_t kMaxListedMismatchCount = 10;

uint32_t divide_rounding_up(uint64_t dividend, uint64_t divisor) {
  return round_up(dividend, divisor) / divisor;
}

// Random seeds have 48 bits, so that JSON parsers with floating-point numbers keep them exact.
uint64_t generate_seed() {
  std::random_device device;
  return std::uniform_int_distribution<uint64_t>(0, (uint64_t{1} << 48) - 1)(device);
}

std::string describe_ranks(std::string_view holder, RankRange ranks) {
  return fmt::format("the {} with ranks {} to {}", holder, ranks.offset,
                     ranks.offset + ranks.count - 1);
}

// The controller creates `directory` unless it exists, and then also removes it if it ends empty.
Status run_in_directory(Rank& rank, const std::string& directory, const std::string& erasure_coding,
                        const RankProgram& program) {
  rank.begin_phase(kUntimedPhase);
  bool owns_directory = false;
  if (rank.get_role() == RankRole::kController) {
    const Status creation = rank.get_client().make_directory(directory);
    if (!erasure_coding.empty() || !has_error(creation, ErrorCode::kExists))
      RETURN_IF_ERROR(creation);
    if (!erasure_coding.empty()) {
      const Status change =
          rank.get_client().set_striping(directory, "erasure_coding=" + erasure_coding);
      if (!change) std::ignore = rank.get_client().remove_directory(directory);
      RETURN_IF_ERROR(change);
    }
    owns_directory = creation.has_value();
  }
  rank.begin_phase(kUntimedPhase);
  RETURN_IF_ERROR(program(rank));
  rank.begin_phase(kUntimedPhase);
  if (!owns_directory) return {};
  const Status removal = rank.get_client().remove_directory(directory);
  return has_error(removal, ErrorCode::kNotEmpty) ? Status() : removal;
}

}  // namespace

Result<std::unique_ptr<Job>> Job::join(JobOptions options, Json workload) {
  if (!options.local_ranks) options.local_ranks = RankRange{0, options.client_count};
  workload["clients"] = options.client_count;
  workload["readers"] = options.reader_count;
  if (options.has_readers_on_coordinator) workload["readers_on_coordinator"] = true;
  workload["interface"] = options.target.mount_directories.empty() ? "library" : "posix";
  if (options.target.mount_directories.empty()) {
    workload["relaxed_ordering"] = options.target.open_options.relaxed_ordering;
  }
  ASSIGN_OR_RETURN(auto rendezvous,
                   join_machines({.coordinator_address = options.coordinator_address,
                                  .workload = workload.dump() + options.directory,
                                  .ranks = *options.local_ranks,
                                  .total_rank_count = options.client_count,
                                  .seed = options.seed.value_or(generate_seed()),
                                  .timeout = options.join_timeout}));
  return std::make_unique<Job>(std::move(options), std::move(workload), std::move(rendezvous));
}

Job::Job(JobOptions options, Json workload, Rendezvous rendezvous)
    : options_(std::move(options)),
      workload_(std::move(workload)),
      seed_(rendezvous.seed),
      coordinator_(std::move(rendezvous.coordinator)),
      machine_count_(rendezvous.machines.size() + 1) {
  for (auto& [ranks, socket] : rendezvous.machines) {
    children_.push_back({describe_ranks("machine", ranks), std::move(socket)});
  }
}

Job::~Job() {
  for (const Child& child : children_) {
    if (child.process_id != 0) ::waitpid(child.process_id, nullptr, 0);
  }
  if (!progress_counters_.empty()) {
    ::munmap(progress_counters_.data(), progress_counters_.size_bytes());
  }
}

std::string Job::get_directory() const {
  return options_.directory.empty() ? fmt::format("/bench-{}", seed_) : options_.directory;
}

uint32_t Job::get_clients_per_process() const {
  const uint32_t local_count = options_.local_ranks->count;
  if (options_.clients_per_process != 0) return std::min(options_.clients_per_process, local_count);
  return std::min(
      divide_rounding_up(local_count, std::max(1U, get_usable_core_count())),
      options_.target.share_connections ? kMaxClientsPerProcess : kMaxUnsharedClientsPerProcess);
}

Result<Json> Job::run_program(const RankProgram& program,
                              const std::function<Json(const RunRecord&)>& summarize) {
  const RankProgram outer_program = [&](Rank& rank) {
    return run_in_directory(rank, get_directory(), options_.erasure_coding, program);
  };
  const Status status = start_workers(outer_program).and_then([this] { return run_barriers(); });
  if (!status) abort_run(status.error());
  RETURN_IF_ERROR(status);
  if (!coordinator_) return build_result(summarize(record_));
  return Json{{"rank_offset", options_.local_ranks->offset},
              {"rank_count", options_.local_ranks->count},
              {"verified", record_.get_mismatches().empty()}};
}

std::vector<WorkerOptions> Job::plan_workers() const {
  std::vector<WorkerOptions> workers;
  const auto [offset, count] = *options_.local_ranks;
  const uint32_t per_process = get_clients_per_process();
  for (const auto& [role, total_count] : {std::pair(RankRole::kWriter, options_.client_count),
                                          std::pair(RankRole::kReader, options_.reader_count),
                                          std::pair(RankRole::kController, 1U)}) {
    const bool is_on_coordinator = role == RankRole::kReader && options_.has_readers_on_coordinator;
    const auto scale_rank = [&, total = total_count](uint64_t rank) {
      if (is_on_coordinator) return rank > 0 ? total : 0;
      return divide_rounding_up(rank * total, options_.client_count);
    };
    const uint32_t end = scale_rank(offset + count);
    for (uint32_t first = scale_rank(offset); first < end; first += per_process) {
      workers.push_back({role,
                         {first, std::min(per_process, end - first)},
                         seed_,
                         options_.target,
                         options_.data_file});
    }
  }
  return workers;
}

Status Job::start_workers(const RankProgram& program) {
  const std::vector<WorkerOptions> workers = plan_workers();
  void* memory = ::mmap(nullptr, workers.size() * sizeof(ProgressCounter), PROT_READ | PROT_WRITE,
                        MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) return make_system_error(errno, "map the progress counters");
  progress_counters_ = {static_cast<ProgressCounter*>(memory), workers.size()};
  std::uninitialized_default_construct(progress_counters_.begin(), progress_counters_.end());
  for (size_t index = 0; index < workers.size(); ++index) {
    RETURN_IF_ERROR(start_worker(workers[index], progress_counters_[index], program));
  }
  return {};
}

Status Job::start_worker(WorkerOptions options, ProgressCounter& progress,
                         const RankProgram& program) {
  ASSIGN_OR_RETURN(auto sockets, MessageSocket::create_pair());
  std::fflush(nullptr);
  const pid_t process_id = ::fork();
  if (process_id < 0) return make_system_error(errno, "fork a worker process");
  if (process_id == 0) {
    ::prctl(PR_SET_PDEATHSIG, SIGKILL);
    sockets.first = MessageSocket();
    children_.clear();
    coordinator_.reset();
    Worker(std::move(options), std::move(sockets.second), progress).run_ranks(program);
    std::exit(EXIT_SUCCESS);
  }
  children_.push_back(
      {describe_ranks("worker process", options.ranks), std::move(sockets.first), process_id});
  return {};
}

Status Job::run_barriers() {
  std::string phase_name = "start";
  auto start_time = Clock::now();
  while (!phase_name.empty()) {
    Phase phase{.name = phase_name};
    RETURN_IF_ERROR(collect_arrivals(phase));
    if (coordinator_) RETURN_IF_ERROR(wait_for_coordinator(&phase.measurements));
    const auto end_time = Clock::now();
    phase.seconds = convert_to_seconds(end_time - std::exchange(start_time, end_time));
    phase.end_unix_seconds =
        convert_to_seconds(std::chrono::system_clock::now().time_since_epoch());
    for (const Child& child : children_) {
      RETURN_IF_ERROR(admin::add_error_subject(child.name, child.socket.send(wire::Release())));
    }
    phase_name = phase.measurements.next_phase();
    record_.add_phase(std::move(phase));
  }
  return {};
}

Status Job::collect_arrivals(Phase& phase) {
  std::vector<pollfd> descriptors;
  descriptors.reserve(children_.size() + 1);
  for (const Child& child : children_)
    descriptors.push_back({child.socket.get_descriptor(), POLLIN});
  descriptors.push_back({coordinator_ ? coordinator_->get_descriptor() : -1, POLLIN});
  wire::Samples series;
  series.set_name(kProgressSample);
  phase_byte_count_ = 0;
  auto sample_time = Clock::now() + kProgressInterval;
  for (size_t arrival_count = 0; arrival_count < children_.size();) {
    for (; sample_time <= Clock::now(); sample_time += kProgressInterval) {
      sample_progress(phase.name, series);
    }
    const auto timeout = std::chrono::ceil<std::chrono::milliseconds>(sample_time - Clock::now());
    if (::poll(descriptors.data(), descriptors.size(), std::max(timeout, 0ms).count()) <= 0)
      continue;
    // Before this machine's arrival, the coordinator sends only errors.
    if (descriptors.back().revents != 0) RETURN_IF_ERROR(wait_for_coordinator(nullptr));
    for (size_t index = 0; index < children_.size(); ++index) {
      if (descriptors[index].revents == 0) continue;
      const Child& child = children_[index];
      wire::Arrival arrival;
      RETURN_IF_ERROR(admin::add_error_subject(child.name, child.socket.receive(arrival)));
      if (!arrival.error().empty()) return make_error(ErrorCode::kIo, "{}", arrival.error());
      phase.measurements.MergeFrom(arrival);
      ++arrival_count;
    }
  }
  sample_progress(phase.name, series);
  *phase.measurements.add_samples() = std::move(series);
  return {};
}

// Sends `arrival` first, unless it is null.
Status Job::wait_for_coordinator(const wire::Arrival* arrival) {
  Status status = arrival != nullptr ? coordinator_->send(*arrival) : Status();
  wire::Release release;
  if (status) status = coordinator_->receive(release);
  if (!release.error().empty()) status = make_error(ErrorCode::kIo, "{}", release.error());
  return admin::add_error_subject("coordinator", status);
}

void Job::sample_progress(const std::string& phase_name, wire::Samples& series) {
  uint64_t byte_count = 0;
  for (ProgressCounter& counter : progress_counters_) byte_count += counter.byte_count.exchange(0);
  series.add_values(byte_count);
  phase_byte_count_ += byte_count;
  if (options_.on_progress) options_.on_progress(phase_name, phase_byte_count_);
}

// A failed send is ignored, because that machine is already gone.
void Job::abort_run(const Error& error) {
  wire::Arrival failure;
  failure.set_error(error.message);
  if (coordinator_) std::ignore = coordinator_->send(failure);
  wire::Release refusal;
  refusal.set_error(error.message);
  for (const Child& child : children_) {
    if (child.process_id == 0) {
      std::ignore = child.socket.send(refusal);
    } else {
      ::kill(child.process_id, SIGKILL);
    }
  }
}

Json Job::build_result(Json summary) const {
  Json result = workload_;
  result["machines"] = machine_count_;
  result["clients_per_process"] = get_clients_per_process();
  if (options_.target.mount_directories.empty()) {
    result["shared_connections"] =
        options_.target.share_connections && get_clients_per_process() > 1;
  }
  result["seed"] = seed_;
  result["directory"] = get_directory();
  result["connect_s"] = record_.get_first_phase(kConnectPhase).seconds;
  result.update(summary);
  result["client_peak_rss_bytes"] =
      static_cast<uint64_t>(record_.get_samples(kPeakRssSample).get_max());
  result["client_cpu_s"] = record_.get_samples(kCpuSecondsSample).get_sum();
  std::vector<std::string> mismatches = record_.get_mismatches();
  result["verified"] = mismatches.empty();
  mismatches.resize(std::min(mismatches.size(), kMaxListedMismatchCount));
  if (!mismatches.empty()) result["mismatches"] = mismatches;
  return result;
}

}  // namespace leasefs::bench
