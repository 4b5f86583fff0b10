// Sends WRITEs of a given shape to the only data server of a cluster, and commits nothing. It needs
// a fraction of a client's processor time, so that one machine can saturate the server. See
// tools/data_server_cpu.py.
#include <CLI/CLI.hpp>
#include <future>
#include <random>

#include "admin/admin_client.h"
#include "admin/blocking_session.h"
#include "bench/ticket_replay.h"
#include "common/checksum.h"
#include "protocol/batch.h"

namespace leasefs {
namespace {

struct LoadOptions {
  std::string config_path;
  uint64_t total_bytes = kGiB;
  uint32_t batch_size = 48'000;
  uint32_t part_count = 4;
  uint32_t file_count = 4;
  uint32_t stripe_count = 8;
  uint32_t connection_count = 256;
  uint32_t sender_count = 4;
};

struct TargetFile {
  std::unique_ptr<admin::BlockingFile> file;
  std::string ticket;
  LayoutId layout_id = 0;
};

// One runtime with its share of the connections. Each has one running WRITE.
class Sender {
 public:
  Sender(const client::ClientConfig& config, const LoadOptions& options,
         const std::vector<TargetFile>& files)
      : context_(config),
        options_(options),
        files_(files),
        remaining_count_(options.total_bytes / options.batch_size / options.part_count /
                         options.sender_count) {
    std::ranges::generate(std::span(payload_.data(), payload_.size()), std::ref(random_));
    checksums_ = compute_chunk_checksums({payload_});
  }

  Status send_writes(const std::string& address) {
    std::vector<Task<Status>> tasks;
    while (tasks.size() * options_.sender_count < options_.connection_count)
      tasks.push_back(run_connection(address));
    return context_.run_task(wait_for_all(context_.get_runtime(), std::move(tasks)));
  }

 private:
  Task<Status> run_connection(std::string address) {
    const auto channel = rpc::Channel::create(context_.get_runtime(),
                                              context_.get_network().connect(address), nullptr);
    const uint64_t transaction = (random_() >> 1) + 1;
    uint32_t sequence = 0;
    while (remaining_count_ > 0) {
      --remaining_count_;
      pb::Write::Request request;
      for (uint32_t index = 0; index < options_.part_count; ++index) {
        const TargetFile& file = files_[(sequence + index) % files_.size()];
        if (index < files_.size()) request.add_tickets(file.ticket);
        pb::Write::Part& part = *request.add_parts();
        part.set_ticket_index(index % files_.size());
        part.set_stripe(random_() % options_.stripe_count);
        const Extent extent{uint64_t{part.stripe()} * kDefaultStripeUnit, options_.batch_size, 1};
        *part.mutable_batch() =
            encode_batch({file.layout_id, transaction, sequence + index}, {&extent, 1}, checksums_);
      }
      sequence += options_.part_count;
      CO_ASSIGN_OR_RETURN(
          const auto response,
          co_await channel->call<pb::Write>(request, 60s, BufferList(options_.part_count, payload_),
                                            std::vector(options_.part_count, options_.batch_size)));
      if (!response.reply.failures().empty())
        co_return tl::unexpected(rpc::decode_error_reply(response.reply.failures(0).error()));
    }
    co_return Status();
  }

  client::Context context_;
  const LoadOptions& options_;
  const std::vector<TargetFile>& files_;
  uint64_t remaining_count_;
  std::mt19937_64 random_{std::random_device()()};
  Buffer payload_ = Buffer::allocate(options_.batch_size);
  std::vector<uint32_t> checksums_;
};

// The file has no name, so its space is freed with the session.
Result<TargetFile> create_target_file(admin::BlockingSession& session, uint32_t stripe_count) {
  const admin::ClusterPath path = admin::make_cluster_path(fmt::format("/load-{}", getpid()));
  pb::Open::Request request;
  request.set_write(true);
  request.set_create(true);
  request.set_mode(0600);
  request.mutable_striping()->set_stripe_count(stripe_count);
  TargetFile target;
  ASSIGN_OR_RETURN(target.file, session.open_file(path, std::move(request)));
  RETURN_IF_ERROR(session.remove_entry(path, /*is_directory=*/false));
  target.ticket = target.file->get_ticket();
  target.layout_id = bench::get_layout_id(target.ticket);
  return target;
}

Status run_load(const LoadOptions& options) {
  ASSIGN_OR_RETURN(client::ClientConfig config, client::load_client_config(options.config_path));
  config.io_thread_count = 1;
  client::Context context(config);
  ASSIGN_OR_RETURN(const auto server_map, admin::AdminClient(context).call<pb::GetServers>({}));
  if (server_map.servers_size() != 1) {
    return make_error(ErrorCode::kInvalidArgument, "the cluster has {} data servers; expected 1",
                      server_map.servers_size());
  }
  ASSIGN_OR_RETURN(const auto session, admin::BlockingSession::connect(context));
  std::vector<TargetFile> files(options.file_count);
  for (TargetFile& file : files) {
    ASSIGN_OR_RETURN(file, create_target_file(*session, options.stripe_count));
  }
  std::vector<std::future<Status>> outcomes(options.sender_count);
  for (std::future<Status>& outcome : outcomes) {
    outcome = std::async(std::launch::async, [&] {
      return Sender(config, options, files).send_writes(server_map.servers(0).address());
    });
  }
  for (std::future<Status>& outcome : outcomes) RETURN_IF_ERROR(outcome.get());
  return {};
}

}  // namespace
}  // namespace leasefs

int main(int argc, char** argv) try {
  leasefs::LoadOptions options;
  CLI::App app("Sends WRITEs to the only data server of a cluster, for at most one lease.");
  app.option_defaults()->always_capture_default();
  app.add_option("--config", options.config_path);
  app.add_option("--size", options.total_bytes)->transform(CLI::AsSizeValue(false));
  app.add_option("--batch-size", options.batch_size)
      ->check(CLI::Range(1U, leasefs::kDefaultStripeUnit));
  app.add_option("--parts", options.part_count, "Batches per WRITE")
      ->check(CLI::Range(size_t{1}, leasefs::rpc::kMaxPayloadPartCount));
  app.add_option("--files", options.file_count)->check(CLI::PositiveNumber);
  app.add_option("--stripes", options.stripe_count, "Per file")->check(CLI::PositiveNumber);
  app.add_option("--connections", options.connection_count)->check(CLI::PositiveNumber);
  app.add_option("--senders", options.sender_count, "Threads")->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);
  const leasefs::Status status = leasefs::run_load(options);
  if (!status) fmt::print(stderr, "{}\n", status.error().message);
  return status ? EXIT_SUCCESS : EXIT_FAILURE;
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return EXIT_FAILURE;
}
