#include "simulation/cluster/workload.h"

#include <algorithm>

#include "protocol/system_attributes.h"
#include "simulation/cluster/directory_model.h"

namespace leasefs::simulation {
namespace {

constexpr uint64_t kMaxCallsPerHandle = 16;
// Namespace calls are this much rarer than file calls.
constexpr int kNamespaceThinkTimeFactor = 3;

// Returns true for the errors that a long outage or a lost lease may cause.
bool is_caused_by_faults(ErrorCode code) {
  return code == ErrorCode::kIo || code == ErrorCode::kDataLost || code == ErrorCode::kTimeout ||
         code == ErrorCode::kExpired || code == ErrorCode::kNoSpace ||
         code == ErrorCode::kStaleFile || code == ErrorCode::kBadStateid ||
         code == ErrorCode::kTooManyLocks;
}

bool needs_writable_handle(FileOperation operation) {
  return operation == FileOperation::kWrite || operation == FileOperation::kAppend ||
         operation == FileOperation::kTruncate || operation == FileOperation::kAcquireLayout ||
         operation == FileOperation::kRegularWrites ||
         operation == FileOperation::kOverwriteRegularWrites;
}

// Turns a random part of `bytes` into values that differ only in their first byte.
void make_compressible(Random& random, std::string& bytes) {
  const auto width = random.draw_value<size_t>({3, 4, 8});
  const size_t start = random.draw_boolean() ? 0 : random.draw_integer(0, bytes.size());
  for (size_t index = start + width; index < bytes.size(); ++index) {
    if (index % width != 0) bytes[index] = bytes[index - width];
  }
}

Status ignore_missing_path(Status status) {
  return has_error(status, ErrorCode::kNotFound) ? Status() : status;
}

}  // namespace

pb::Open::Request make_open_request(const std::string& path, bool is_writable) {
  pb::Open::Request request;
  *request.mutable_location() = client::make_location(path);
  request.set_read(true);
  request.set_write(is_writable);
  request.set_create(true);
  request.set_mode(0644);
  return request;
}

Workload::Workload(Simulator& simulator, Recorder& recorder, Report& report,
                   WorkloadOptions options)
    : random_(simulator.get_random()),
      recorder_(recorder),
      report_(report),
      options_(std::move(options)) {
  for (size_t index = 0; index < options_.path_count; ++index) {
    recorder_.get_history(fmt::format("/file{}", index));
  }
}

Task<> Workload::set_erasure_coding(Node& node, client::Session& session) {
  while (options_.erasure_coding && !has_set_erasure_coding_) {
    pb::SetExtendedAttribute::Request request;
    *request.mutable_location() = client::make_location("/");
    request.set_name(kStripingAttribute);
    request.set_value("erasure_coding=" + format_erasure_coding(*options_.erasure_coding));
    const auto reply = co_await session.call(request);
    has_set_erasure_coding_ |= reply.has_value();
    if (!reply) co_await sleep_for(node, 100ms);
  }
}

Task<> Workload::run_application(ClientMachine& machine) {
  co_await set_erasure_coding(machine.get_node(), *machine.get_session());
  const RecordedSession session{recorder_, *machine.get_session()};
  for (uint64_t count = random_.draw_value({1, 1, 2, 2, 5}); count > 0; --count) {
    machine.spawn_task(run_file_calls(machine.get_node(), session));
  }
  if (has_trees_) {
    machine.spawn_task(trees_.run_changes(machine.get_node(), session.session));
    machine.spawn_task(trees_.run_lookups(machine.get_node(), session.session));
  }
  if (options_.has_migrations && random_.draw_boolean(0.7)) {
    machine.spawn_task(run_migrations(machine.get_node(), session.session));
  }
  co_await run_namespace_calls(machine.get_node(), session);
}

Task<Status> Workload::exercise_files(ClientMachine& machine) {
  const RecordedSession session{recorder_, *machine.get_session()};
  for (const auto& [path, history] : recorder_.get_histories()) {
    CO_ASSIGN_OR_RETURN(RecordedFile file,
                        co_await RecordedFile::open_file(session, make_open_request(path, true)));
    CO_RETURN_IF_ERROR(co_await file.run_locked(kWholeFile, true, true, write_random_pieces(file)));
    for (FileOperation operation : {FileOperation::kAppend, FileOperation::kRead}) {
      CO_RETURN_IF_ERROR(co_await run_operation(machine.get_node(), file, operation));
    }
    CO_RETURN_IF_ERROR(co_await file.close_file());
  }
  co_return {};
}

Task<Status> Workload::accept_losses(Cluster& cluster) {
  constexpr int kReadCount = 20;
  for (const auto& [path, history] : recorder_.get_histories()) {
    // Each OPEN waits for the marks that its session has yet to send.
    for (const auto& machine : cluster.get_client_machines()) {
      CO_ASSIGN_OR_RETURN(RecordedFile file,
                          co_await RecordedFile::open_file({recorder_, *machine->get_session()},
                                                           make_open_request(path, false)));
      for (int count = 0; count < kReadCount && file.get_file().get_attributes().is_incomplete();
           ++count) {
        const Status status = co_await file.read_ranges({draw_range()});
        if (!has_error(status, ErrorCode::kDataLost)) CO_RETURN_IF_ERROR(status);
        if (!status) report_.increment_counter("reads of lost bytes refused");
      }
      CO_RETURN_IF_ERROR(co_await file.close_file());
    }
    recorder_.get_history(path).accept_losses(recorder_.advance_tick());
    pb::AcceptLoss::Request request;
    *request.mutable_context()->mutable_credentials() = cluster.get_options().session.credentials;
    *request.mutable_location() = client::make_location(path);
    CO_RETURN_IF_ERROR(co_await cluster.call_as_operator<pb::AcceptLoss>(request));
  }
  co_return {};
}

std::string Workload::draw_path() {
  return random_.draw_element(recorder_.get_histories()).first;
}

ByteRange Workload::draw_range() {
  const uint64_t offset = random_.draw_integer(0, options_.max_offset);
  return {offset, offset + random_.draw_integer(1, options_.max_length)};
}

bool Workload::has_operation(FileOperation operation) const {
  return std::ranges::count(options_.operations, operation) > 0;
}

Task<> Workload::run_file_calls(Node& node, RecordedSession session) {
  while (!is_stopping_) {
    co_await sleep_for(node, random_.draw_duration(options_.think_time));
    if (random_.draw_boolean(options_.removal_probability)) {
      check_outcome(node, ignore_missing_path(co_await remove_path(session, draw_path())));
    } else if (has_operation(FileOperation::kTruncate) && random_.draw_boolean(0.05)) {
      const uint64_t size = draw_range().offset;
      check_outcome(node, ignore_missing_path(co_await truncate_path(session, draw_path(), size)));
    } else if (random_.draw_boolean(0.2)) {
      check_outcome(node, ignore_missing_path(co_await stat_file(session, draw_path())));
    } else {
      check_outcome(node, co_await use_handle(node, session));
    }
  }
}

Task<Status> Workload::use_handle(Node& node, RecordedSession session) {
  const std::string path = draw_path();
  pb::Open::Request request = make_open_request(path, random_.draw_boolean(0.7));
  request.set_truncate(request.write() && has_operation(FileOperation::kTruncate) &&
                       random_.draw_boolean(0.05));
  request.mutable_striping()->set_stripe_count(random_.draw_integer(0, 3));
  if (random_.draw_boolean()) request.mutable_striping()->set_compression(pb::COMPRESSION_ALWAYS);
  if (random_.draw_boolean(0.2)) request.set_iomode(pb::IOMODE_READ);
  const client::OpenOptions open_options{random_.draw_boolean(options_.relaxed_probability)};
  const bool uses_lookup = request.write() && !request.truncate() &&
                           !open_options.relaxed_ordering && random_.draw_boolean(0.3);
  CO_ASSIGN_OR_RETURN(RecordedFile file, co_await RecordedFile::open_file(
                                             session, request, open_options, uses_lookup));

  Status status;
  for (uint64_t count = random_.draw_integer(0, kMaxCallsPerHandle);
       count > 0 && status && !is_stopping_; --count) {
    if (random_.draw_boolean())
      co_await sleep_for(node, random_.draw_duration(options_.think_time));
    status = co_await run_operation(node, file, random_.draw_element(options_.operations));
    if (status) report_.increment_counter("file calls succeeded");
  }
  // Releasing a handle without closing it aborts its writes. A mount never does that.
  if (random_.draw_boolean(0.05) && !recorder_.marks_lost_writes) co_return status;
  const Status close_status = co_await file.close_file();
  if (!close_status && recorder_.marks_lost_writes && co_await stat_file(session, path)) {
    file.record_mark();
  }
  co_return status ? close_status : status;
}

Task<Status> Workload::run_operation(Node& node, RecordedFile& file, FileOperation operation) {
  if (!file.is_writable() && needs_writable_handle(operation)) operation = FileOperation::kRead;
  const ByteRange range = draw_range();
  const ByteRange layout_range = random_.draw_boolean(0.3) ? kWholeFile : range;
  switch (operation) {
    case FileOperation::kWrite:
      return write_random_pieces(file);
    case FileOperation::kRead:
      if (random_.draw_boolean(0.2)) return file.read_ranges({{0, 2 * options_.max_offset}});
      if (random_.draw_boolean(0.3)) return file.read_ranges({range, draw_range()});
      return file.read_ranges({range});
    case FileOperation::kSequentialReads:
      return read_sequentially(node, file);
    case FileOperation::kSync:
      return file.sync_file();
    case FileOperation::kFlush:
      return file.flush_file();
    case FileOperation::kAppend:
      return file.append_bytes(static_cast<char>(random_.draw_integer(1, 255)),
                               random_.draw_integer(1, 100));
    case FileOperation::kTruncate:
      return file.truncate_file(range.offset, random_.draw_boolean(0.2));
    case FileOperation::kAcquireLayout:
      return file.get_file().acquire_layout(
          layout_range, random_.draw_value({pb::IOMODE_WRITE, pb::IOMODE_EXCLUSIVE}));
    case FileOperation::kReturnLayout:
      return file.get_file().return_layout(layout_range);
    case FileOperation::kLock: {
      const bool is_exclusive = file.is_writable() && random_.draw_boolean(0.7);
      const bool wait = random_.draw_boolean();
      return file.run_locked(layout_range, is_exclusive, wait, run_nested_operation(node, file));
    }
    case FileOperation::kRegularWrites:
      return regular_writes_.write_rows(node, file);
    case FileOperation::kOverwriteRegularWrites:
      return regular_writes_.overwrite_rows(node, file);
    case FileOperation::kConcurrentCalls:
      break;
  }
  std::vector<Task<Status>> tasks;
  for (uint64_t count = random_.draw_integer(2, 4); count > 0; --count) {
    tasks.push_back(run_nested_operation(node, file));
  }
  return wait_for_all(node, std::move(tasks));
}

Task<Status> Workload::run_nested_operation(Node& node, RecordedFile& file) {
  co_await sleep_for(node, random_.draw_duration({0s, random_.draw_value<Duration>({1ms, 50ms})}));
  FileOperation operation = random_.draw_element(options_.operations);
  if (operation == FileOperation::kLock || operation == FileOperation::kConcurrentCalls) {
    operation = FileOperation::kWrite;
  }
  co_return co_await run_operation(node, file, operation);
}

Task<Status> Workload::write_random_pieces(RecordedFile& file) {
  std::vector<RecordedFile::Write> writes(random_.draw_value({1, 1, 1, 2, 5}));
  for (auto& [offset, bytes] : writes) {
    const ByteRange range = draw_range();
    offset = range.offset;
    bytes = random_.draw_bytes(range.end - range.offset);
    if (random_.draw_boolean(0.7)) make_compressible(random_, bytes);
    std::ranges::replace(bytes, '\0', '\1');
  }
  return file.write_pieces(std::move(writes));
}

// Triggers read-ahead, whose data a sync must invalidate.
Task<Status> Workload::read_sequentially(Node& node, RecordedFile& file) {
  const uint64_t length = random_.draw_integer(1, options_.max_offset / 8);
  uint64_t offset = random_.draw_integer(0, 2) * length;
  for (uint64_t count = random_.draw_integer(2, 6); count > 0; --count, offset += length) {
    CO_RETURN_IF_ERROR(co_await file.read_ranges({{offset, offset + length}}));
    if (!random_.draw_boolean(0.3)) continue;
    co_await sleep_for(node, random_.draw_duration(options_.think_time));
    CO_RETURN_IF_ERROR(co_await file.sync_file());
  }
  co_return {};
}

Task<Status> Workload::remove_path(RecordedSession session, std::string path) {
  recorder_.get_history(path).add_removal();
  pb::Remove::Request request;
  *request.mutable_location() = client::make_location(path);
  spdlog::debug("remove {}", path);
  CO_RETURN_IF_ERROR(co_await session.session.call(request));
  co_return {};
}

// The faults of a run presume its redundancy, so only runs with shards change the scheme.
Task<> Workload::run_migrations(Node& node, client::Session& session) {
  while (!is_stopping_) {
    co_await sleep_for(node, random_.draw_duration({0s, 4s}));
    const uint64_t stripe_unit = options_.max_offset < kMiB ? random_.draw_value({64, 256, 4096})
                                                            : random_.draw_value({64 * kKiB, kMiB});
    std::string settings =
        fmt::format("stripe_unit={} stripe_count={} compression={}", stripe_unit,
                    random_.draw_integer(1, 4), random_.draw_boolean() ? "always" : "never");
    if (const auto scheme = options_.erasure_coding) {
      // The checkers expect at least the shards' number of acknowledgements.
      const uint32_t mirror_count =
          std::max(scheme->get_commit_count(), scheme->parity_shard_count + 1);
      settings += mirror_count > kMaxMirrorCount || random_.draw_boolean()
                      ? fmt::format(" erasure_coding={}", format_erasure_coding(*scheme))
                      : fmt::format(" mirrors={}", mirror_count);
    }
    const Result<bool> result = co_await session.migrate_file(
        {.location = client::make_location(draw_path()), .settings = settings, .timeout = 5s});
    if (!result) spdlog::debug("the migration failed: {}", result.error().message);
    report_.increment_counter(result ? "migrations finished" : "migrations failed");
  }
}

Task<> Workload::run_namespace_calls(Node& node, RecordedSession session) {
  while (!is_stopping_) {
    // After an error the content of the directory is unknown, so the next round takes a new one.
    DirectoryModel model(session.session, fmt::format("/directory{}", recorder_.advance_tick()),
                         random_, report_);
    Status status = co_await model.create_directory();
    do {
      co_await sleep_for(node,
                         kNamespaceThinkTimeFactor * random_.draw_duration(options_.think_time));
      if (status) status = co_await model.run_random_call();
    } while (status && !is_stopping_);
    check_outcome(node, status);
  }
}

void Workload::check_outcome(const Node& node, const Status& status) {
  if (status) return;
  const Error& error = status.error();
  spdlog::debug("the call failed: {}", error.message);
  report_.increment_counter("calls failed");
  if (!options_.expects_no_errors && is_caused_by_faults(error.code)) return;
  report_.add_violation("unexpected error {} on {}: {}", static_cast<int>(error.code),
                        node.get_name(), error.message);
}

}  // namespace leasefs::simulation
