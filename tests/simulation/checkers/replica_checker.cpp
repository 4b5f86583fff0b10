#include "simulation/checkers/replica_checker.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "protocol/compression/batch_compression.h"
#include "protocol/compression/piece_map.h"
#include "protocol/segments.h"

namespace leasefs::simulation {

ReplicaChecker::ReplicaChecker(FrameMonitor& monitor, Report& report, TicketKey ticket_key,
                               uint32_t mirror_count)
    : report_(report), ticket_key_(ticket_key), mirror_count_(mirror_count) {
  observe_data_calls(monitor);
  observe_metadata_calls(monitor);
}

void ReplicaChecker::observe_data_calls(FrameMonitor& monitor) {
  monitor.observe_sent_parts(std::bind_front(&ReplicaChecker::record_batch, this));
  monitor.observe_replies<pb::Read>(std::bind_front(&ReplicaChecker::check_read, this));
  monitor.observe_acknowledged_parts([this](const ObservedCall& call, const ObservedPart& part) {
    Stripe& stripe = files_[get_file_id(part.ticket)].stripes[part.stripe];
    Batch& batch = stripe.batches[get_batch_id(part.batch)];
    batch.acknowledging_servers.insert(call.callee);
    batch.acknowledged_shards.insert(part.batch.fragment().shard_index());
  });
  monitor.observe_replies<pb::Confirm>([this](auto& call, const auto& request, const auto&, auto&) {
    const pb::Ticket ticket = verify_ticket(request.ticket(), ticket_key_).value();
    Stripe& stripe = files_[ticket.file_id()].stripes[request.stripe()];
    for (uint32_t sequence = 0; sequence < request.batch_count(); ++sequence) {
      Batch& batch = stripe.batches[{ticket.layout_id(), request.transaction(), sequence}];
      batch.acknowledging_servers.insert(call.callee);
      batch.acknowledged_shards.insert(request.shard_index());
    }
  });
}

void ReplicaChecker::observe_metadata_calls(FrameMonitor& monitor) {
  monitor.observe_requests<pb::UpdateReplicas>([this](const auto& request, auto&) {
    for (pb::FileUpdate file : request.files()) {
      LEASEFS_CHECK(expand_shared_records(file).has_value());
      for (const auto& replica : file.replicas()) record_update(file.file_id(), replica);
    }
  });
  monitor.observe_layouts([this](const pb::Layout& layout) {
    if (!layout.has_view()) return;
    auto versions = layout.view().stripe_versions();
    const pb::Ticket ticket = verify_ticket(layout.ticket(), ticket_key_).value();
    files_[ticket.file_id()].scheme = decode_scheme(ticket.scheme()).value();
    versions.Resize(static_cast<int>(ticket.stripe_count()), 0);
    files_[ticket.file_id()].views.insert(
        {layout.view().change_count(), layout.view().size(), {versions.begin(), versions.end()}});
  });
  monitor.observe_requests<pb::SetAttributes>(
      [this](const auto& request, auto&) { requested_sizes_.insert(request.size()); });
  monitor.observe_replies<pb::LayoutCommit>(
      [this](auto&, const auto& request, const auto& reply, auto&) {
        if (reply.is_applied()) record_applied_commit(request);
      });
  monitor.observe_requests<pb::LayoutCommit>(
      [this](const auto& request, auto&) { record_commit_request(request); });
  monitor.observe_replies<pb::Register>([this](auto&, const auto&, const auto& reply, auto&) {
    uint64_t& incarnation = incarnations_[reply.server_id()];
    incarnation = std::max(incarnation, reply.incarnation());
  });
  monitor.observe_errors<pb::LayoutCommit>([this](const auto& request, ErrorCode code) {
    if (code != ErrorCode::kExpired && code != ErrorCode::kBadStateid) return;
    report_.increment_counter("late commits refused");
    refused_transactions_.emplace(request.layout_id(), request.transaction());
  });
}

FileId ReplicaChecker::get_file_id(const std::string& ticket) const {
  return verify_ticket(ticket, ticket_key_).value().file_id();
}

void ReplicaChecker::record_batch(const ObservedPart& part, const Buffer& payload) {
  const BatchId id = get_batch_id(part.batch);
  Batch& batch = files_[get_file_id(part.ticket)].stripes[part.stripe].batches[id];
  if (part.batch.has_blocks()) report_.increment_counter("compressed batches sent");
  if (part.batch.has_fragment()) return record_fragment(part, payload);
  EncodedBatch original{part.batch, {payload}};
  LEASEFS_CHECK(decompress_encoded_batch(original));
  std::string bytes(make_contiguous(original.payload).get_view());
  std::vector<Extent> extents = decode_batch(original.descriptor, bytes.size()).value();
  if (!batch.extents.empty() && (batch.extents != extents || batch.bytes != bytes)) {
    report_.add_violation("I2: batch {}/{}/{} was resent with other content", id.layout_id,
                          id.transaction, id.sequence);
  }
  batch.extents = std::move(extents);
  batch.bytes = std::move(bytes);
}

void ReplicaChecker::record_fragment(const ObservedPart& part, const Buffer& payload) {
  const BatchId id = get_batch_id(part.batch);
  Stripe& stripe = files_[get_file_id(part.ticket)].stripes[part.stripe];
  Batch& batch = stripe.batches[id];
  std::vector<Extent> extents = decode_batch(part.batch, payload.size()).value();
  const auto bytes = stripe.coded_batches.add_fragment(part.batch, payload);
  if (!bytes || (!batch.extents.empty() && batch.extents != extents)) {
    return report_.add_violation("I2: batch {}/{}/{}: {}", id.layout_id, id.transaction,
                                 id.sequence, bytes ? "the extents differ" : bytes.error().message);
  }
  batch.extents = std::move(extents);
  if (*bytes) batch.bytes = **bytes;
}

void ReplicaChecker::record_update(FileId file_id, const pb::ReplicaUpdate& update) {
  Stripe& stripe = files_[file_id].stripes[update.stripe()];
  uint64_t version = update.records().first_version();
  const std::vector<StripeRecord> records = decode_stripe_records(update.records()).value();
  for (StripeRecord record : records) {
    record.file_version = record.migrated_file_id = 0;  // They depend on the time of the update.
    const auto [position, is_new] = stripe.records.emplace(version, record);
    if (position->second != record) {
      report_.add_violation("I10: file {} stripe {} has two different records for version {}",
                            file_id, update.stripe(), version);
    } else if (is_new && record.kind == pb::RECORD_ABORT) {
      stripe.aborts.push_back(record);
    } else if (is_new && record.kind == pb::RECORD_COMMIT) {
      auto& versions = files_[file_id].commits[{record.first_operand, record.second_operand}];
      if (!versions.emplace(update.stripe(), version).second) {
        report_.add_violation("I1: transaction {}/{} was committed twice", record.first_operand,
                              record.second_operand);
      }
      check_commit_record(file_id, update.stripe(), record);
    }
    ++version;
  }
}

void ReplicaChecker::record_commit_request(const pb::LayoutCommit::Request& request) {
  uint32_t current_count = 0;
  for (int index = 0; index < request.server_ids_size(); ++index) {
    current_count += request.incarnations(index) >= incarnations_[request.server_ids(index)];
  }
  if (current_count < mirror_count_) return;
  eligible_transactions_.emplace(request.layout_id(), request.transaction());
}

void ReplicaChecker::record_applied_commit(const pb::LayoutCommit::Request& request) {
  const TransactionId id{request.layout_id(), request.transaction()};
  applied_transactions_.insert(id);
  if (request.transaction() != 0 && !eligible_transactions_.contains(id)) {
    report_.add_violation(
        "I1: transaction {}/{} was committed on acknowledgements of an earlier incarnation",
        request.layout_id(), request.transaction());
  }
}

void ReplicaChecker::check_commit_record(FileId file_id, uint32_t stripe_index,
                                         const StripeRecord& record) {
  Stripe& stripe = files_[file_id].stripes[stripe_index];
  const std::string name =
      fmt::format("transaction {}/{} of file {} stripe {}", record.first_operand,
                  record.second_operand, file_id, stripe_index);
  const auto covers_layout = [&](const StripeRecord& abort) {
    return abort.first_operand <= record.first_operand &&
           record.first_operand <= std::max(abort.first_operand, abort.second_operand);
  };
  if (std::ranges::any_of(stripe.aborts, covers_layout)) {
    report_.add_violation("I1: {} was committed after its layout was aborted", name);
  }
  if (stripe.batches.contains({record.first_operand, record.second_operand, record.batch_count})) {
    report_.add_violation("I1: {} was committed without batch {}", name, record.batch_count);
  }
  for (uint32_t sequence = 0; sequence < record.batch_count; ++sequence) {
    const Batch& batch = stripe.batches[{record.first_operand, record.second_operand, sequence}];
    const RedundancyScheme scheme = files_[file_id].scheme;
    if (scheme.is_erasure_coded() && batch.acknowledged_shards.size() <= scheme.data_shard_count) {
      report_.add_violation("I1: {} was committed with batch {} on the shards {}", name, sequence,
                            batch.acknowledged_shards);
    }
    if (batch.acknowledging_servers.size() >= mirror_count_) continue;
    report_.add_violation("I1: {} was committed with batch {} on {} servers", name, sequence,
                          batch.acknowledging_servers.size());
  }
}

std::optional<std::vector<ReplicaChecker::VisibleExtent>> ReplicaChecker::list_visible_extents(
    Stripe& stripe, uint64_t version) {
  std::vector<VisibleExtent> extents;
  for (uint64_t index = 1; index <= version; ++index) {
    const auto position = stripe.records.find(index);
    if (position == stripe.records.end()) return std::nullopt;
    const StripeRecord& record = position->second;
    if (record.kind == pb::RECORD_TRUNCATE) {
      std::erase_if(extents,
                    [&](auto& entry) { return entry.extent.offset >= record.first_operand; });
      for (auto& [extent, layout_id, bytes] : extents) {
        extent.length = std::min<uint64_t>(extent.length, record.first_operand - extent.offset);
      }
    }
    if (record.kind != pb::RECORD_COMMIT) continue;
    for (uint32_t sequence = 0; sequence < record.batch_count; ++sequence) {
      const Batch& batch = stripe.batches[{record.first_operand, record.second_operand, sequence}];
      const char* bytes = batch.bytes.data();
      for (const Extent& extent : batch.extents) {
        extents.push_back({extent, record.first_operand, bytes});
        bytes += extent.length;
      }
    }
  }
  std::ranges::sort(extents, {}, [](const auto& entry) {
    return std::pair{entry.extent.stamp, entry.layout_id};
  });
  return extents;
}

void ReplicaChecker::check_read(const ObservedCall& call, const pb::Read::Request& request,
                                const pb::Read::Reply& reply, const BufferList& payload) {
  const FileId file_id = get_file_id(request.ticket());
  const auto report_read = [&](std::string_view problem) {
    report_.add_violation("I5: {} read version {} of file {} stripe {} (min_version {}): {}",
                          call.callee->get_name(), reply.version(), file_id, request.stripe(),
                          request.min_version(), problem);
  };
  const auto extents =
      list_visible_extents(files_[file_id].stripes[request.stripe()], reply.version());
  if (!extents || reply.version() < request.min_version()) return report_read("invalid version");

  std::string expected;
  for (int index = 0; index < request.offsets_size(); ++index) {
    const ByteRange range{request.offsets(index), request.offsets(index) + request.lengths(index)};
    std::string piece(request.lengths(index), '\0');
    for (const auto& [extent, layout_id, bytes] : *extents) {
      const ByteRange overlap = range.intersect({extent.offset, extent.offset + extent.length});
      if (overlap.is_empty()) continue;
      std::copy_n(bytes + (overlap.offset - extent.offset), overlap.end - overlap.offset,
                  piece.data() + (overlap.offset - range.offset));
    }
    expected += piece;
  }
  report_.increment_counter("replica reads checked");
  Buffer actual = concatenate_buffers(payload);
  if (const RedundancyScheme scheme = files_[file_id].scheme; scheme.is_erasure_coded()) {
    if (request.missing_shard_mask() != 0) report_.increment_counter("degraded reads checked");
    const auto original = files_[file_id].stripes[request.stripe()].coded_batches.resolve_reply(
        scheme, request, reply, actual.get_view());
    if (!original) return report_read(original.error().message);
    // A reply may end early, and the client asks for the rest.
    if (!original->empty()) expected.resize(std::min(expected.size(), original->size()));
    actual = Buffer::copy_from(*original);
  } else if (reply.has_pieces()) {
    report_.increment_counter("compressed replies checked");
    const auto original = expand_pieces(reply.pieces(), actual.get_view(), expected.size());
    if (!original) return report_read(original.error().message);
    actual = *original;
  }
  if (actual.get_view() == expected) return;
  report_read(fmt::format("payload byte {} of offsets {} lengths {} is wrong",
                          std::ranges::mismatch(expected, actual.get_view()).in1 - expected.begin(),
                          request.offsets(), request.lengths()));
}

void ReplicaChecker::check_views_and_outcomes() {
  for (auto& [file_id, file] : files_) {
    const View* previous = nullptr;
    for (const View& view : file.views) {
      if (previous != nullptr &&
          !std::ranges::equal(previous->versions, view.versions, std::less_equal())) {
        report_.add_violation("P3: the stripe versions of file {} went from {} to {}", file_id,
                              previous->versions, view.versions);
      }
      check_view(file_id, view);
      previous = &view;
    }
    for (const auto& [id, versions] : file.commits) {
      if (!refused_transactions_.contains(id) || applied_transactions_.contains(id)) continue;
      report_.add_violation("I1: transaction {}/{} was both refused and committed", id.first,
                            id.second);
    }
  }
}

void ReplicaChecker::check_view(FileId file_id, const View& view) {
  File& file = files_[file_id];
  for (const auto& [id, versions] : file.commits) {
    const size_t included_count = std::ranges::count_if(
        versions, [&](const auto& entry) { return entry.second <= view.versions.at(entry.first); });
    if (included_count == 0 || included_count == versions.size()) continue;
    report_.add_violation("I1: view {} of file {} includes a part of transaction {}/{}",
                          view.change_count, file_id, id.first, id.second);
  }
  uint64_t data_end = 0;
  for (uint32_t index = 0; index < view.versions.size(); ++index) {
    const auto extents = list_visible_extents(file.stripes[index], view.versions[index]);
    if (!extents) return;  // The file was deleted before its records were sent.
    for (const auto& [extent, layout_id, bytes] : *extents) {
      data_end = std::max(data_end, extent.offset + extent.length);
    }
  }
  if (view.size == data_end || (view.size > data_end && requested_sizes_.contains(view.size))) {
    return;
  }
  report_.add_violation("I4: view {} of file {} has size {}, but its data ends at {}",
                        view.change_count, file_id, view.size, data_end);
}

}  // namespace leasefs::simulation
