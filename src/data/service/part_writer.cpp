#include "data/service/part_writer.h"

#include "data/index/index_limits.h"
#include "data/replica/reclaimer.h"
#include "data/service/request_checks.h"

namespace leasefs::data {

PartWriter::PartWriter(SharedContext& server, std::shared_ptr<DecodedWrite> write)
    : server_(server), write_(std::move(write)), parts_(write_->parts.size()) {}

Task<> PartWriter::store_parts(DiskRouter& router, rpc::Channel& channel) {
  const LocalTime start_time = server_.runtime.get_time();
  for (size_t index = 0; index < parts_.size(); ++index) {
    DecodedWrite::Part& decoded = write_->parts[index];
    if (!decoded.status) continue;
    Result<RoutedReplica> target = router.find_or_add_replica(decoded.key);
    decoded.status =
        target ? target->disk->admit_write(decoded.key) : tl::unexpected(target.error());
    if (!decoded.status) continue;
    RunningPart& part = parts_[index];
    part.writer = this;
    part.decoded = &decoded;
    part.byte_count = decoded.batch->entry.payload_size();
    part.payload_address = decoded.batch->entry.get_payload().data();
    part.target = std::move(*target);
    part.counts.emplace(*part.target.disk, decoded.key, *write_->tickets[decoded.ticket_index],
                        channel, part.byte_count,
                        [this, &part](Status status) { abandon_part(part, std::move(status)); });
    ++undecided_count_;
    ++running_count_;
    start_part(part);
  }
  if (parts_.size() > 1) server_.runtime.reach_fault_point("write_parts_started");
  while (undecided_count_ > 0) co_await changed_.wait();
  for (RunningPart& part : parts_) {
    if (part.decoded == nullptr || part.decoded->status) continue;
    part.decoded->status =
        postpone_full_disk(part.target.disk->get_context(), std::move(part.decoded->status));
  }
  record_metrics(server_.runtime.get_time() - start_time);
}

Task<> PartWriter::wait_for_appends() {
  // A disk that hangs must not keep the others' replicas in use.
  for (RunningPart& part : parts_) {
    if (part.counts) continue;
    part.store = nullptr;
    part.target = {};
  }
  while (running_count_ > 0) co_await changed_.wait();
}

void PartWriter::start_part(RunningPart& part) {
  DiskContext& disk = part.target.disk->get_context();
  if (Status status = check_total_index_memory(disk, *part.target.replica, true); !status) {
    return finish_append(part, std::move(status));
  }
  const StorePointer& store = part.target.replica->get_store();
  if (!store || part.decoded->blocks_to_verify || !check_index_size(disk, *store)) {
    return scope_.spawn(prepare_and_append(part));
  }
  part.store = store;
  append_part(part);
}

Task<> PartWriter::prepare_and_append(RunningPart& part) {
  if (Status status = co_await prepare_part(part); !status)
    co_return finish_append(part, std::move(status));
  append_part(part);
}

Task<Status> PartWriter::prepare_part(RunningPart& part) {
  DiskContext& disk = part.target.disk->get_context();
  const PreparedBatch& batch = *part.decoded->batch;
  if (const auto& blocks = part.decoded->blocks_to_verify) {
    CO_RETURN_IF_ERROR(co_await verify_blocks(disk.storage, batch.entry.get_payload(), *blocks));
  }
  CO_ASSIGN_OR_RETURN(part.store, co_await part.target.replica->load_store());
  if (check_index_size(disk, *part.store) || part.store->has_batch(batch.stored->id))
    co_return Status();
  // Overwritten extents count until the index is built.
  std::ignore = co_await part.store->capture_image();
  co_return check_index_size(disk, *part.store);
}

void PartWriter::append_part(RunningPart& part) {
  PreparedBatch& batch = *part.decoded->batch;
  Status status = check_record_fences(*write_->tickets[part.decoded->ticket_index], *part.store);
  if (!status || part.store->has_batch(batch.stored->id))
    return finish_append(part, std::move(status));
  status = part.target.disk->get_storage().check_space(part.byte_count);
  if (!status) return finish_append(part, std::move(status));
  // A server that stops destroys the writer before the log.
  std::weak_ptr reference = std::shared_ptr<RunningPart>(shared_from_this(), &part);
  part.store->append_batch(std::move(batch), [reference = std::move(reference)](Status outcome) {
    if (const auto appended = reference.lock())
      appended->writer->finish_append(*appended, std::move(outcome));
  });
}

void PartWriter::finish_append(RunningPart& part, Status status) {
  if (part.counts->finish_write()) set_outcome(part, std::move(status));
  part.counts.reset();
  // Other parts may wait for an open log. A removed store must outlive its callback.
  if (part.store.use_count() > 1) part.store = nullptr;
  if (--running_count_ == 0) changed_.notify_all();
}

void PartWriter::abandon_part(RunningPart& part, Status status) {
  server_.network.release_receive_budget(part.payload_address);
  set_outcome(part, std::move(status));
}

void PartWriter::set_outcome(RunningPart& part, Status status) {
  if (!status) part.decoded->status = std::move(status);
  if (--undecided_count_ == 0) changed_.notify_all();
}

void PartWriter::record_metrics(Duration latency) {
  uint64_t stored_bytes = 0;
  uint64_t original_bytes = 0;
  for (const RunningPart& part : parts_) {
    if (part.decoded == nullptr || !part.decoded->status) continue;
    stored_bytes += part.byte_count;
    original_bytes += part.decoded->original_size;
  }
  if (stored_bytes == 0) return;
  server_.metrics.written_bytes.Increment(stored_bytes);
  server_.metrics.original_written_bytes.Increment(original_bytes);
  server_.metrics.write_seconds.Observe(convert_to_seconds(latency));
}

}  // namespace leasefs::data
