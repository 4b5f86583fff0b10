#include "metadata/disk/journal_trimmer.h"

#include <spdlog/spdlog.h>

#include "journal/snapshotter.h"
#include "metadata/disk/checkpoint_transfer.h"
#include "metadata/disk/image.h"

namespace leasefs::metadata {
namespace {

constexpr Duration kTrimRoundInterval = 5s;
constexpr size_t kRequiredDiskCount = 2;
// Up to this fraction of its capacity, etcd keeps the entries that any server lacks.
constexpr uint64_t kRetainedTailDivisor = 4;
// The rest of a disk is for compactions, for the views of copies, and for a restore.
constexpr uint64_t kUsableDiskDivisor = 3;
// A snapshot that is this many times smaller than the state is a marker, or long out of date.
constexpr uint64_t kMarkerSizeDivisor = 16;

bool is_tail_short(const journal::StoreUsage& usage) {
  return usage.used_bytes < usage.capacity_bytes / kRetainedTailDivisor;
}

}  // namespace

JournalTrimmer::JournalTrimmer(Runtime& runtime, journal::Store& store, const State& state,
                               const MetadataServerOptions& options)
    : runtime_(runtime),
      store_(store),
      disk_(options.disk),
      state_(state),
      max_image_bytes_(options.max_image_bytes),
      report_changed_(runtime) {
  report_.set_name(options.name);
  report_.set_address(options.advertised_address.empty() ? options.listen_address
                                                         : options.advertised_address);
  scope_.spawn(run_rounds());
}

void JournalTrimmer::record_checkpoint(const stored::CheckpointHeader& header, bool is_complete,
                                       uint64_t added_bytes) {
  previous_index_ = added_bytes > 0 ? report_.header().index() : 0;
  bytes_since_snapshot_ += added_bytes;
  *report_.mutable_header() = header;
  report_.set_is_complete(is_complete && header.index() > 0);
  has_report_ = has_new_report_ = true;
  report_changed_.notify_all();
}

Task<> JournalTrimmer::run_rounds() {
  std::string last_failure;
  while (true) {
    if (!has_new_report_) co_await report_changed_.wait(kTrimRoundInterval);
    if (!has_report_) continue;
    if (std::exchange(has_new_report_, false)) {
      report_.set_capacity_bytes(co_await compute_in_background(
          runtime_, [disk = disk_] { return disk->measure_capacity(); }));
    }
    const Status status = co_await run_round();
    const std::string failure = status ? "" : status.error().message;
    if (std::exchange(last_failure, failure) != failure && !status) {
      spdlog::log(
          has_error(status, ErrorCode::kRetryLater) ? spdlog::level::info : spdlog::level::warn,
          "the journal is not trimmed at present: {}", failure);
    }
  }
}

Task<Status> JournalTrimmer::run_round() {
  const uint64_t journal_id = report_.header().journal_id();
  CO_ASSIGN_OR_RETURN(auto reports, co_await list_checkpoint_reports(store_, journal_id));
  const auto own = std::ranges::find(reports, report_.name(), &stored::CheckpointReport::name);
  if (own == reports.end() || own->SerializeAsString() != report_.SerializeAsString()) {
    CO_RETURN_IF_ERROR(
        co_await store_.save_node_value(report_.name(), report_.SerializeAsString()));
    runtime_.reach_fault_point("checkpoint_reported");
    CO_ASSIGN_OR_RETURN(reports, co_await list_checkpoint_reports(store_, journal_id));
  }
  CO_ASSIGN_OR_RETURN(const journal::SnapshotInfo snapshot, co_await store_.describe_snapshot());
  if (std::exchange(snapshot_index_, snapshot.index) != snapshot.index) bytes_since_snapshot_ = 0;
  if (!report_.is_complete() || report_.header().journal_id() != journal_id) co_return {};

  const stored::CheckpointReport* target = select_trim_target(reports, snapshot.index);
  const journal::StoreUsage usage = store_.get_usage();
  const uint64_t state_bytes = state_.namespace_bytes;
  bool is_image_due = false;
  if (state_bytes <= max_image_bytes_) {
    is_image_due = snapshot.index <= previous_index_;
  } else if (target != nullptr && target->header().index() > snapshot.index) {
    CO_RETURN_IF_ERROR(co_await store_.save_snapshot(
        journal::encode_snapshot(get_position(target->header()), encode_marker(target->header()))));
    runtime_.reach_fault_point("marker_saved");
  } else if (state_bytes <= usage.get_state_limit() &&
             (target == nullptr || !is_tail_short(usage))) {
    is_image_due = snapshot.size < state_bytes / kMarkerSizeDivisor ||
                   bytes_since_snapshot_ >= std::min(state_bytes, usage.get_interval_limit());
  }
  if (is_image_due && report_.header().index() > snapshot.index) co_return co_await save_image();
  co_return {};
}

const stored::CheckpointReport* JournalTrimmer::select_trim_target(
    const std::vector<stored::CheckpointReport>& reports, uint64_t snapshot_index) {
  const bool waits_for_all = is_tail_short(store_.get_usage());
  const stored::CheckpointReport* target = nullptr;
  absl::btree_set<uint64_t> disk_ids;  // A renamed server has two reports.
  uint64_t capacity_bytes = UINT64_MAX;
  for (const stored::CheckpointReport& report : reports) {
    if (report.header().index() < snapshot_index || report.header().index() == 0) break;
    if (report.is_complete()) {
      disk_ids.insert(report.header().disk_id());
      capacity_bytes = std::min(capacity_bytes, report.capacity_bytes());
    }
    if (disk_ids.size() >= kRequiredDiskCount && (target == nullptr || waits_for_all))
      target = &report;
  }
  disk_limit_bytes_ = target != nullptr ? capacity_bytes / kUsableDiskDivisor : 0;
  return target;
}

Task<Status> JournalTrimmer::save_image() {
  auto encode_snapshot = [disk = disk_]() -> Result<journal::Snapshot> {
    const std::shared_ptr<KeyValueReader> view = disk->open_view();
    ASSIGN_OR_RETURN(const auto header, read_checkpoint_header(*view));
    if (!header) return make_error(ErrorCode::kRetryLater, "the checkpoint is being replaced");
    ASSIGN_OR_RETURN(std::string image, encode_image(*view));
    return journal::encode_snapshot(get_position(*header), std::move(image));
  };
  CO_ASSIGN_OR_RETURN(journal::Snapshot snapshot,
                      co_await compute_in_background(runtime_, std::move(encode_snapshot)));
  CO_RETURN_IF_ERROR(co_await journal::store_snapshot(runtime_, store_, std::move(snapshot)));
  co_return {};
}

}  // namespace leasefs::metadata
