#include "simulation/cluster/recorded_file.h"

#include <algorithm>

#include "client/staging/staging_lanes.h"

namespace leasefs::simulation {
namespace {

// An urgent commit may split a write call after 100 ms of the client's clock.
constexpr Duration kMaxAtomicWriteDuration = 99ms;

Observation make_size_observation(const Call& call, uint64_t size) {
  spdlog::debug("tick {}: file {} has size {}", call.start, call.file_id, size);
  return {.call = call, .view_time = call.start, .min_size = size, .max_size = size};
}

uint64_t count_bytes_below(const std::vector<ByteRange>& ranges, uint64_t size) {
  uint64_t byte_count = 0;
  for (const ByteRange& range : ranges) {
    byte_count += std::clamp(size, range.offset, range.end) - range.offset;
  }
  return byte_count;
}

// Returns the lowest size at which a read of `ranges` returns at least `byte_count` bytes, or
// kMaxFileSize if there is none.
uint64_t find_lowest_size(const std::vector<ByteRange>& ranges, uint64_t byte_count) {
  uint64_t low = 0;
  for (uint64_t high = kMaxFileSize; low < high;) {
    const uint64_t middle = low + (high - low) / 2;
    if (count_bytes_below(ranges, middle) < byte_count) {
      low = middle + 1;
    } else {
      high = middle;
    }
  }
  return low;
}

// As on a mount: the lookup opens the file, and the open by id takes that layout.
Task<Result<std::shared_ptr<client::File>>> open_after_lookup(client::Session& session,
                                                              pb::Open::Request request) {
  pb::OpenPath::Request lookup;
  *lookup.mutable_location() = request.location();
  lookup.set_read(request.read());
  CO_ASSIGN_OR_RETURN(const auto path, co_await session.call(lookup));
  if (path.has_layout() && !path.steps().empty()) {
    pb::Open::Request by_id = request;
    by_id.clear_location();
    by_id.mutable_location()->set_base_id(path.steps().rbegin()->file_id());
    auto file = co_await session.open(by_id, {.prefetched_layout_id = path.layout().layout_id()});
    if (file) co_return file;
  }
  co_return co_await session.open(request);
}

}  // namespace

Task<Status> stat_file(RecordedSession session, std::string path) {
  pb::Stat::Request request;
  *request.mutable_location() = client::make_location(path);
  Call call{.session_id = session.id, .start = session.recorder.advance_tick()};
  CO_ASSIGN_OR_RETURN(const auto reply, co_await session.session.call(request));
  call.file_id = reply.attributes().file_id();
  call.end = session.recorder.advance_tick();
  session.recorder.get_history(path).add_observation(
      make_size_observation(call, reply.attributes().size()));
  co_return {};
}

Task<Status> truncate_path(RecordedSession session, std::string path, uint64_t size) {
  pb::SetAttributes::Request request;
  *request.mutable_location() = client::make_location(path);
  request.set_size(size);
  const Call call{.session_id = session.id, .start = session.recorder.advance_tick()};
  spdlog::debug("tick {}: truncate {} to {}", call.start, path, size);
  Mutation& mutation =
      session.recorder.get_history(path).add_mutation({Mutation::Kind::kTruncate, call, size});
  CO_ASSIGN_OR_RETURN(const auto reply, co_await session.session.call(request));
  mutation.call.file_id = reply.attributes().file_id();
  mutation.call.end = session.recorder.advance_tick();
  co_return {};
}

Task<Result<RecordedFile>> RecordedFile::open_file(RecordedSession session,
                                                   pb::Open::Request request,
                                                   client::OpenOptions options, bool uses_lookup) {
  FileHistory& history = session.recorder.get_history(request.location().path());
  const Tick start = session.recorder.advance_tick();
  Call call{.session_id = session.id, .handle_id = start, .start = start};
  spdlog::debug("tick {}: open {} relaxed={}", start, request.ShortDebugString(),
                options.relaxed_ordering);
  Mutation* truncation =
      request.truncate() ? &history.add_mutation({Mutation::Kind::kTruncate, call}) : nullptr;
  auto open = uses_lookup ? open_after_lookup(session.session, request)
                          : session.session.open(request, options);
  CO_ASSIGN_OR_RETURN(auto handle, co_await open);

  RecordedFile file(session, history, std::move(handle));
  call.file_id = file.file_->get_file_id();
  call.end = file.end_call(call);
  if (truncation != nullptr) truncation->call = call;
  history.add_observation(make_size_observation(call, file.file_->get_attributes().size()));
  file.open_call_ = call;
  file.is_writable_ = request.write();
  file.is_relaxed_ = options.relaxed_ordering;
  co_return file;
}

Task<Status> RecordedFile::write_pieces(std::vector<Write> writes) {
  std::string description = "write";
  for (const Write& write : writes) {
    description += fmt::format(" [{}, {})", write.offset, write.offset + write.bytes.size());
  }
  const Call call = start_call(description);
  std::vector<Mutation*> mutations;
  std::vector<client::WritePiece> pieces;
  for (const Write& write : writes) {
    mutations.push_back(
        &history_->add_mutation({Mutation::Kind::kWrite, call, write.offset, write.bytes,
                                 static_cast<uint32_t>(pieces.size()), is_relaxed_}));
    pieces.push_back({write.offset, write.bytes});
  }
  const SimulatedTime start_time = recorder_->get_time();
  CO_RETURN_IF_ERROR(co_await (pieces.size() == 1 && is_writable_ ? write_piece(pieces[0])
                                                                  : file_->write(pieces)));
  const Tick end = end_call(call);
  for (Mutation* mutation : mutations) {
    mutation->call.end = end;
    mutation->is_atomic = recorder_->get_time() - start_time < kMaxAtomicWriteDuration;
  }
  co_return {};
}

// As a thread of a mount or of the library does.
Task<Status> RecordedFile::write_piece(client::WritePiece piece) {
  Runtime& runtime = file_->get_staging_lanes()->get_runtime();
  client::StagingLanes::Call call(*file_, /*caller_id=*/1, piece);
  const bool is_prepared = call.prepare_record();
  if (is_prepared && recorder_->draw_publication_delay) {
    co_await sleep_for(runtime, recorder_->draw_publication_delay());
  }
  if (is_prepared && call.publish_record()) {
    if (Callback request = call.take_drain_request()) runtime.post(std::move(request));
  } else {
    CO_RETURN_IF_ERROR(co_await call.write_piece());
  }
  while (runtime.get_time() < call.get_return_time()) {
    co_await sleep_for(runtime, call.get_return_time() - runtime.get_time());
  }
  co_return {};
}

Task<Status> RecordedFile::append_bytes(char value, size_t length) {
  Mutation& mutation =
      history_->add_mutation({Mutation::Kind::kAppend, start_call(fmt::format("append {}", length)),
                              0, std::string(length, value), 0, is_relaxed_});
  CO_ASSIGN_OR_RETURN(mutation.offset, co_await file_->append(mutation.bytes));
  mutation.call.end = end_call(mutation.call);
  history_->add_observation(make_size_observation(mutation.call, mutation.offset));
  co_return {};
}

Task<Status> RecordedFile::read_ranges(std::vector<ByteRange> ranges) {
  std::string description = "read";
  Observation observation{.sees_uncommitted_writes = is_writable_};
  for (const ByteRange& range : ranges) {
    description += fmt::format(" [{}, {})", range.offset, range.end);
    observation.pieces.push_back({range.offset, std::string(range.end - range.offset, '?')});
  }
  std::vector<client::ReadPiece> pieces;
  pieces.reserve(ranges.size());
  for (auto& piece : observation.pieces)
    pieces.push_back({piece.offset, piece.bytes, /*may_stop_at_lost_byte=*/true});
  observation.call = start_call(description);
  observation.view_time = observation.call.start;
  uint64_t byte_count = pieces.front().destination.size();
  if (const auto buffers =
          pieces.size() == 1 ? file_->try_read(pieces.front().offset, byte_count) : std::nullopt) {
    copy_buffers(*buffers, pieces.front().destination.data());
  } else {
    CO_ASSIGN_OR_RETURN(byte_count, co_await file_->read(pieces));
  }
  observation.call.end = end_call(observation.call);
  observation.min_size = find_lowest_size(ranges, byte_count);
  observation.max_size = find_lowest_size(ranges, byte_count + 1) - 1;
  observation.may_stop_at_lost_write =
      recorder_->marks_lost_writes && ranges.size() == 1 && byte_count > 0;
  history_->add_observation(std::move(observation));
  co_return {};
}

Task<Status> RecordedFile::truncate_file(uint64_t size, bool grow_only) {
  Mutation& mutation = history_->add_mutation(
      {grow_only ? Mutation::Kind::kGrow : Mutation::Kind::kTruncate,
       start_call(fmt::format("truncate {} grow_only={}", size, grow_only)), size});
  CO_RETURN_IF_ERROR(co_await file_->truncate(size, grow_only));
  mutation.call.end = end_call(mutation.call);
  co_return {};
}

Task<Status> RecordedFile::sync_file() {
  return record_commit("sync", file_->sync());
}

Task<Status> RecordedFile::flush_file() {
  return record_commit("flush", file_->flush());
}

Task<Status> RecordedFile::close_file() {
  return record_commit("close", file_->close());
}

Task<Status> RecordedFile::run_locked(ByteRange range, bool is_exclusive, bool wait,
                                      Task<Status> body) {
  pb::FileLock lock;
  lock.set_type(is_exclusive ? pb::LOCK_TYPE_EXCLUSIVE : pb::LOCK_TYPE_SHARED);
  lock.set_owner(open_call_.handle_id);
  *lock.mutable_range() = encode_range(range);
  Call call = start_call(fmt::format("lock {}", lock.ShortDebugString()));
  Status status = co_await file_->set_lock(lock, wait, {});
  if (!wait && has_error(status, ErrorCode::kWouldBlock)) co_return {};
  if (status) {
    call.start = end_call(call);
    status = co_await body;
  }
  if (status) {
    // A sync fails on a handle that has lost a lock, so its success proves the interval.
    call.end = recorder_->advance_tick();
    status = co_await sync_file();
    if (status) history_->add_lock_interval({call, range, is_exclusive});
  }
  lock.set_type(pb::LOCK_TYPE_UNLOCKED);
  // As an application must, it repeats an unlock whose outcome is unknown.
  Status unlock_status = co_await file_->set_lock(lock, false, {});
  while (has_error(unlock_status, ErrorCode::kTimeout)) {
    unlock_status = co_await file_->set_lock(lock, false, {});
  }
  co_return status ? unlock_status : status;
}

Call RecordedFile::start_call(std::string_view description) {
  const Call call{open_call_.file_id, open_call_.session_id, open_call_.handle_id,
                  recorder_->advance_tick()};
  spdlog::debug("tick {}: handle {} file {} {}", call.start, call.handle_id, call.file_id,
                description);
  return call;
}

Tick RecordedFile::end_call(const Call& call) {
  const Tick end = recorder_->advance_tick();
  spdlog::debug("tick {}: the call of tick {} succeeded", end, call.start);
  return end;
}

Task<Status> RecordedFile::record_commit(const char* name, Task<Status> task) {
  Call call = start_call(name);
  CO_RETURN_IF_ERROR(co_await task);
  call.end = end_call(call);
  history_->add_commit(call);
  co_return {};
}

}  // namespace leasefs::simulation
