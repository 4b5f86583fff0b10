#include "metadata/disk/checkpoint_transfer.h"

#include <absl/strings/str_join.h>

#include "metadata/disk/image.h"

namespace leasefs::metadata {
namespace {

constexpr SizeLimit kCopiedPageBytes{"checkpoint_page_bytes", 2 * kMiB, 512};
constexpr Duration kViewTimeout = 1min;
constexpr Duration kOpenViewTimeout = 2s;
constexpr Duration kPageTimeout = 10s;
constexpr int kMaxPageAttemptCount = 3;
constexpr size_t kMaxViewCount = 64;

auto make_foreign_journal_error(const stored::CheckpointHeader& header) {
  return make_error(
      ErrorCode::kNotPermitted,
      "the checkpoint in data_dir is at entry {} of a journal that etcd does not "
      "have. If etcd has lost its data, run `leasefs metadata restore`; to discard the "
      "checkpoint, empty that directory",
      header.index());
}

}  // namespace

journal::LogPosition get_position(const stored::CheckpointHeader& header) {
  return {.index = header.index(),
          .term = header.term(),
          .leader_lease = Duration(header.leader_lease_ns()),
          .journal_id = header.journal_id(),
          .writer_id = header.writer_id()};
}

stored::CheckpointHeader make_header(const journal::LogPosition& position, uint64_t disk_id) {
  stored::CheckpointHeader header;
  header.set_format_version(kFormatVersion);
  header.set_journal_id(position.journal_id.value_or(0));
  header.set_index(position.index);
  header.set_term(position.term);
  header.set_writer_id(position.writer_id);
  header.set_leader_lease_ns(position.leader_lease.count());
  header.set_disk_id(disk_id);
  return header;
}

Task<Result<std::vector<stored::CheckpointReport>>> list_checkpoint_reports(journal::Store& store,
                                                                            uint64_t journal_id) {
  CO_ASSIGN_OR_RETURN(const std::vector<std::string> values, co_await store.list_node_values());
  std::vector<stored::CheckpointReport> reports;
  for (const std::string& value : values) {
    stored::CheckpointReport report;
    if (report.ParseFromString(value) && report.header().journal_id() == journal_id) {
      reports.push_back(std::move(report));
    }
  }
  std::ranges::sort(reports, std::greater(), [](const stored::CheckpointReport& report) {
    return std::pair(report.header().index(), report.name());
  });
  co_return reports;
}

Task<Result<bool>> is_checkpoint_current(journal::Store& store, stored::CheckpointHeader header,
                                         journal::LogPosition snapshot) {
  if (const uint64_t journal_id = snapshot.journal_id.value_or(0);
      header.journal_id() != journal_id) {
    const bool is_restored = journal_id != 0 && snapshot.index > 0;
    if (is_restored) co_return false;
    co_return make_foreign_journal_error(header);
  }
  if (header.index() == snapshot.index && header.term() == snapshot.term) co_return true;
  const Result<std::vector<std::string>> entries = co_await store.read_entries(header.index(), 0s);
  if (has_error(entries, ErrorCode::kTrimmed)) co_return false;
  CO_RETURN_IF_ERROR(entries);
  if (entries->empty()) co_return make_foreign_journal_error(header);
  const Result<journal::Entry> entry = journal::decode_entry(entries->front());
  if (!entry && header.index() < snapshot.index) co_return false;
  CO_RETURN_IF_ERROR(entry);
  if (entry->term() != header.term() ||
      (header.writer_id() != 0 && entry->writer_id() != header.writer_id())) {
    co_return make_foreign_journal_error(header);
  }
  co_return true;
}

Task<Result<pb::ReadCheckpoint::Reply>> CheckpointSource::open_view() {
  if (views_.size() >= kMaxViewCount) {
    co_return make_error(ErrorCode::kRetryLater, "{} copies of its checkpoint run", views_.size());
  }
  const std::shared_ptr<KeyValueReader> reader =
      co_await compute_in_background(runtime_, [disk = disk_] { return disk->open_view(); });
  auto header = co_await compute_in_background(
      runtime_, [reader] { return read_checkpoint_header(*reader); });
  CO_RETURN_IF_ERROR(header);
  if (!*header) co_return make_error(ErrorCode::kNotReady, "it has no checkpoint");
  pb::ReadCheckpoint::Reply reply;
  reply.set_view_id(runtime_.generate_random() | 1);
  *reply.mutable_header() = std::move(**header);
  reply.set_next_key(std::string(1, static_cast<char>(KeyKind::kResidentChunk)));
  views_[reply.view_id()] = {reader, runtime_.get_time()};
  co_return reply;
}

Task<Result<rpc::Response<pb::ReadCheckpoint>>> CheckpointSource::read_checkpoint(
    rpc::Call<pb::ReadCheckpoint> call) {
  const uint64_t view_id = call.request.view_id();
  if (view_id == 0) co_return co_await open_view();
  View* view = find_value(views_, view_id);
  if (view == nullptr) co_return make_error(ErrorCode::kNotFound, "the view {} has ended", view_id);
  view->use_time = runtime_.get_time();
  auto read_page = [reader = view->reader, first_key = call.request.first_key(),
                    max_bytes = runtime_.get_size_limit(kCopiedPageBytes)] {
    BatchEncoder batch;
    return read_checkpoint_page(*reader, first_key, max_bytes, batch)
        .map([&](std::string next_key) {
          pb::ReadCheckpoint::Reply reply;
          reply.set_batch(batch.take_bytes());
          reply.set_next_key(std::move(next_key));
          return reply;
        });
  };
  co_return co_await compute_in_background(runtime_, std::move(read_page));
}

void CheckpointSource::close_idle_views() {
  std::erase_if(views_, [this](const auto& entry) {
    return runtime_.get_time() - entry.second.use_time > kViewTimeout;
  });
}

Task<Result<stored::CheckpointHeader>> CheckpointFetcher::open_source(journal::Store& store,
                                                                      journal::LogPosition snapshot,
                                                                      std::string own_name) {
  CO_ASSIGN_OR_RETURN(const auto reports,
                      co_await list_checkpoint_reports(store, snapshot.journal_id.value_or(0)));
  std::vector<std::string> failures;
  for (const stored::CheckpointReport& report : reports) {
    if (!report.is_complete() || report.name() == own_name) continue;
    address_ = report.address();
    channel_ = rpc::Channel::create(runtime_, network_.connect(address_), nullptr);
    auto response = co_await channel_->call<pb::ReadCheckpoint>({}, kOpenViewTimeout);
    Result<bool> is_current = response.map([](const auto& /*response*/) { return true; });
    if (response)
      is_current = co_await is_checkpoint_current(store, response->reply.header(), snapshot);
    if (is_current.value_or(false)) {
      request_.set_view_id(response->reply.view_id());
      request_.set_first_key(response->reply.next_key());
      co_return response->reply.header();
    }
    failures.push_back(fmt::format("{}: {}", report.name(),
                                   is_current ? "it is out of date" : is_current.error().message));
  }
  co_return make_error(ErrorCode::kNotReady,
                       "the metadata up to entry {} is only on the disks of metadata servers, and "
                       "none of them serves it ({})",
                       snapshot.index, absl::StrJoin(failures, "; "));
}

void CheckpointFetcher::request_page() {
  if (!channel_->is_open()) {
    channel_ = rpc::Channel::create(runtime_, network_.connect(address_), nullptr);
  }
  response_ = channel_->call<pb::ReadCheckpoint>(request_, kPageTimeout);
}

// The source reads the next page while the caller writes this one.
Task<Result<std::optional<std::string>>> CheckpointFetcher::fetch_page() {
  if (request_.first_key().empty()) co_return std::nullopt;
  for (int attempt_count = 1;; ++attempt_count) {
    if (!response_) request_page();
    auto pending_response = std::move(*std::exchange(response_, std::nullopt));
    auto response = co_await pending_response;
    if (response) {
      request_.set_first_key(response->reply.next_key());
      if (!request_.first_key().empty()) request_page();
      co_return std::move(*response->reply.mutable_batch());
    }
    channel_->close();
    if (attempt_count < kMaxPageAttemptCount) continue;
    co_return make_error(ErrorCode::kNotReady, "cannot copy the checkpoint of {}: {}", address_,
                         response.error().message);
  }
}

}  // namespace leasefs::metadata
