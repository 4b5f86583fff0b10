#include "metadata/servers/listing_checker.h"

#include "metadata/disk/prefetch.h"

namespace leasefs::metadata {
namespace {

// After a failover all servers list their replicas at once. This many files per round of heartbeats
// take about a tenth of a core; the second number if they are on disk.
constexpr size_t kListedFilesPerRound = 32'768;
constexpr size_t kListedStoredFilesPerRound = 4096;
constexpr size_t kReplicasPerCheck = 256;
constexpr Duration kListingCheckPause = 1ms;

bool matches_placement(const State& state, ServerId server_id, const pb::StoredReplica& stored) {
  const File* file = state.find_file(stored.file_id());
  if (file == nullptr || stored.epoch() != file->placement.epoch ||
      stored.stripe() >= file->stripes.size()) {
    return false;
  }
  const StripePlacement stripe = file->placement.stripes[stored.stripe()];
  const auto* replica = find_replica(stripe, server_id);
  return replica != nullptr && replica->state == stored.state() &&
         replica->shard_index == stored.shard_index();
}

}  // namespace

ListingChecker::ListingChecker(Term& term, UpdateStream& updates)
    : term_(term), updates_(updates), queue_filled_(term.runtime) {
  if (term.state.pager != nullptr) scope_.spawn(check_queued_listings());
}

void ListingChecker::check_listing(ServerId server_id, const pb::Heartbeat::Request& request) {
  // Any other id comes from a journal that this one has replaced; its data is not ours to delete.
  const auto is_issued = [this](FileId file_id) { return file_id < term_.state.next_id; };
  for (FileId file_id : request.stored_file_ids()) {
    if (is_issued(file_id)) updates_.queue_file(server_id, file_id);
  }
  for (const pb::StoredReplica& replica : request.stored_replicas()) {
    if (!is_issued(replica.file_id())) continue;
    if (term_.state.pager == nullptr ||
        term_.state.files.find_cached_object(replica.file_id()) != nullptr) {
      check_replica(server_id, replica);
    } else {
      queue_.emplace_back(server_id, replica);
    }
  }
  if (!queue_.empty()) queue_filled_.notify_all();
}

uint32_t ListingChecker::get_page_size(size_t server_count) const {
  const IdMap<File>& files = term_.state.files;
  if (files.size() <= files.get_cached_count()) return kListedFilesPerRound / server_count;
  if (queue_.size() > kListedFilesPerRound) return 1;
  return std::max<size_t>(kListedStoredFilesPerRound / server_count, 1);
}

void ListingChecker::check_replica(ServerId server_id, const pb::StoredReplica& replica) {
  if (!matches_placement(term_.state, server_id, replica)) {
    updates_.queue_file(server_id, replica.file_id());
  }
}

Task<> ListingChecker::check_queued_listings() {
  while (true) {
    while (queue_.empty()) co_await queue_filled_.wait();
    size_t count = std::min(queue_.size(), kReplicasPerCheck);
    co_await prefetch_state(term_.runtime, term_.state, [&] {
      for (size_t index = 0; index < count; ++index) {
        std::ignore = term_.state.find_file(queue_[index].second.file_id());
      }
    });
    for (; count > 0; --count, queue_.pop_front()) {
      check_replica(queue_.front().first, queue_.front().second);
    }
    co_await sleep_for(term_.runtime, kListingCheckPause);
  }
}

}  // namespace leasefs::metadata
