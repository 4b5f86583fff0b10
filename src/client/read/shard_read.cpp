#include "client/read/shard_read.h"

#include "client/copy_limits.h"
#include "client/read/byte_scatterer.h"
#include "client/read/lost_bytes.h"
#include "client/read/replica_read.h"
#include "protocol/erasure/fragment_map.h"

namespace leasefs::client {
namespace {

// Commits are delayed after this many attempts in which they have changed the requested bytes.
constexpr int kMaxUnheldConflictCount = 2;
constexpr Duration kMinShardHoldDuration = 100ms;
constexpr int kShardHoldToAttemptRatio = 4;
// A larger fragment map is not worth parsing for each reply.
constexpr size_t kMaxEarlyMapSize = 256;

struct ShardReply {
  ServerId server_id = 0;
  uint32_t shard_index = 0;
  rpc::Response<pb::Read> response;

  [[nodiscard]] uint64_t get_version() const { return response.reply.version(); }
  [[nodiscard]] const std::string& get_map() const { return response.reply.fragment_map(); }
};
using ShardReplies = std::vector<ShardReply>;

// The concurrent calls of one READ under one placement. A call belongs to a set of missing shards,
// and the first set whose calls have all been answered wins.
class ShardQuery {
 public:
  ShardQuery(Layout& layout, const StripeRead& read, const pb::Read::Request& request,
             std::set<ServerId>& corrupt_servers)
      : layout_(layout),
        read_(read),
        request_(request),
        corrupt_servers_(corrupt_servers),
        placement_(layout.get_placement()),
        changed_(layout.get_runtime()) {}

  // Returns no replies if the placement has changed, or too many shards are corrupt.
  Task<Result<ShardReplies>> collect_replies() {
    const uint64_t epoch = layout_.get_epoch();
    LocalTime hedge_start_time = layout_.get_runtime().get_time();
    while (!outcome_ && layout_.get_status() && layout_.get_epoch() == epoch) {
      const Selection selection = select_replicas();
      if (selection.replicas.size() < get_data_count()) break;
      // A server that has failed has a running call, whose success makes it eligible again.
      if (!selection.has_failed_server && start_calls(selection)) {
        hedge_start_time = layout_.get_runtime().get_time();
        continue;
      }
      if (!co_await changed_.wait(std::min(get_hedge_delay(), kReadProbeInterval)) &&
          !selection.has_failed_server) {
        avoid_slow_servers(selection, layout_.get_runtime().get_time() - hedge_start_time);
      }
    }
    if (!outcome_) co_return ShardReplies();
    co_return std::move(*outcome_);
  }

  [[nodiscard]] bool has_enough_intact_shards() const {
    return select_replicas().replicas.size() >= get_data_count();
  }

 private:
  struct Selection {
    absl::InlinedVector<ReplicaPlacement, 16> replicas;
    ShardMask missing_shards = 0;
    bool has_failed_server = false;
    size_t spare_count = 0;  // Further replicas that have not failed.
  };
  struct CallSet {
    std::set<ServerId> asked_servers;
    ShardMask answered_shards = 0;
    ShardReplies replies;
  };

  [[nodiscard]] uint32_t get_data_count() const { return placement_->scheme.data_shard_count; }
  [[nodiscard]] Duration get_hedge_delay() const {
    return layout_.get_pool().get_hedge_delay(read_.byte_count);
  }

  [[nodiscard]] Selection select_replicas() const {
    auto replicas = placement_->stripes[request_.stripe()].replicas;
    std::ranges::sort(replicas, {}, [this](const ReplicaPlacement& replica) {
      return std::tuple(failed_servers_.contains(replica.server_id), replica.state,
                        is_suspect(layout_.get_pool().get_link(replica.server_id)),
                        replica.shard_index, replica.server_id);
    });
    Selection selection;
    ShardMask selected_shards = 0;
    for (const ReplicaPlacement& replica : replicas) {
      if (corrupt_servers_.contains(replica.server_id)) continue;
      if (selection.replicas.size() < get_data_count() &&
          (selected_shards & get_shard_bit(replica.shard_index)) == 0) {
        selected_shards |= get_shard_bit(replica.shard_index);
        selection.replicas.push_back(replica);
        selection.has_failed_server |= failed_servers_.contains(replica.server_id);
      } else if (!failed_servers_.contains(replica.server_id)) {
        ++selection.spare_count;
      }
    }
    selection.missing_shards = ~selected_shards & (get_shard_bit(get_data_count()) - 1);
    return selection;
  }

  // Returns true if any call is new.
  bool start_calls(const Selection& selection) {
    bool has_started = false;
    for (const ReplicaPlacement& replica : selection.replicas) {
      CallSet& calls = call_sets_[selection.missing_shards];
      if (has_answered(calls, replica) || !calls.asked_servers.insert(replica.server_id).second) {
        continue;
      }
      has_started = true;
      scope_.spawn(run_call(replica, selection.missing_shards));
    }
    return has_started;
  }

  static bool has_answered(const CallSet& calls, const ReplicaPlacement& replica) {
    return (calls.answered_shards & get_shard_bit(replica.shard_index)) != 0;
  }

  // The servers that have not answered after `waited` count as failed, if they are the exception.
  // Under overload all are slow, and asking again would double the load.
  void avoid_slow_servers(const Selection& selection, Duration waited) {
    if (waited < get_hedge_delay()) return;
    absl::InlinedVector<ServerId, 4> slow_servers;
    absl::InlinedVector<ServerId, 4> silent_servers;
    const bool is_large = read_.byte_count >= kMinScatteredReadSize;
    for (const ReplicaPlacement& replica : selection.replicas) {
      if (has_answered(call_sets_[selection.missing_shards], replica)) continue;
      slow_servers.push_back(replica.server_id);
      DataServerLink& link = layout_.get_pool().get_link(replica.server_id);
      if (is_large) link.probe_read_channel(kReadProbeInterval);
      if (link.has_missed_probe()) silent_servers.push_back(replica.server_id);
    }
    const bool is_late = waited >= kLateHedgeDelay;
    // A large READ may be waiting for a prefetch, and a silent server need not be the only slow
    // one.
    if ((is_large && !is_late) || slow_servers.size() > selection.spare_count) {
      slow_servers = std::move(silent_servers);
    }
    if (!slow_servers.empty() && slow_servers.size() <= selection.spare_count &&
        (is_late || layout_.get_pool().claim_early_hedge())) {
      failed_servers_.insert(slow_servers.begin(), slow_servers.end());
    }
  }

  // A small READ need not wait for the shards that have none of its bytes. Returns the replies with
  // the map of the last one, if they hold all bytes that it describes.
  [[nodiscard]] ShardReplies select_sufficient_replies(const ShardReplies& replies,
                                                       ShardMask missing_shards) const {
    const std::string& serialized_map = replies.back().get_map();
    pb::FragmentMap map;
    if (read_.byte_count >= FragmentGeometry{placement_->scheme}.get_row_size() ||
        serialized_map.size() > kMaxEarlyMapSize || !map.ParseFromString(serialized_map)) {
      return {};
    }
    std::optional<ShardMask> awaited_shards = find_span_shards(map, placement_->scheme);
    if (!awaited_shards || (*awaited_shards & missing_shards) != 0) return {};
    const auto has_equal_map = [&](const ShardReply& reply) {
      return reply.get_map() == serialized_map;
    };
    for (const ShardReply& reply : replies) {
      if (has_equal_map(reply)) *awaited_shards &= ~get_shard_bit(reply.shard_index);
    }
    ShardReplies selected;
    if (*awaited_shards == 0)
      std::ranges::copy_if(replies, std::back_inserter(selected), has_equal_map);
    return selected;
  }

  Task<> run_call(ReplicaPlacement replica, ShardMask missing_shards) {
    pb::Read::Request request = request_;
    request.set_missing_shard_mask(missing_shards);
    request.set_may_prefetch(true);
    const auto record_failure = [&] {
      failed_servers_.insert(replica.server_id);
      changed_.notify_all();
    };
    auto response = co_await read_from_server(layout_, replica, read_, request, record_failure);
    while (has_error(response, ErrorCode::kCorrupt)) {
      corrupt_servers_.insert(replica.server_id);
      co_await sleep_for(layout_.get_runtime(), kReadRepairDelay);
      response = co_await read_from_server(layout_, replica, read_, request, record_failure);
    }
    if (outcome_) co_return;
    CallSet& calls = call_sets_[missing_shards];
    if (!response) {
      outcome_ = tl::unexpected(std::move(response.error()));
    } else if (!has_answered(calls, replica)) {
      corrupt_servers_.erase(replica.server_id);
      calls.answered_shards |= get_shard_bit(replica.shard_index);
      calls.replies.push_back({replica.server_id, replica.shard_index, std::move(*response)});
      const ShardMask data_shards = get_shard_bit(get_data_count()) - 1;
      if (calls.replies.size() >= get_data_count() &&
          ((calls.answered_shards | missing_shards) & data_shards) == data_shards) {
        outcome_ = std::move(calls.replies);
      } else if (ShardReplies replies = select_sufficient_replies(calls.replies, missing_shards);
                 !replies.empty()) {
        outcome_ = std::move(replies);
      }
    }
    if (failed_servers_.erase(replica.server_id) > 0 || outcome_) changed_.notify_all();
  }

  Layout& layout_;
  const StripeRead& read_;
  const pb::Read::Request& request_;
  std::set<ServerId>& corrupt_servers_;
  std::shared_ptr<const Placement> placement_;
  std::set<ServerId> failed_servers_;       // Their last call has failed, or is slow.
  std::map<ShardMask, CallSet> call_sets_;  // By missing shards.
  std::optional<Result<ShardReplies>> outcome_;
  Condition changed_;
  TaskScope scope_;
};

// Owns everything that join_replies() touches, apart from the caller's destinations.
struct ReplyJoin {
  RedundancyScheme scheme;
  ShardReplies replies;
  std::vector<std::span<char>> destinations;
  Buffer payload;
  uint64_t max_size = 0;
  uint64_t joined_size = 0;
  std::optional<ServerId> suspect_id;  // Set on a failure.

  void join_replies() {
    RowCells payloads;
    ShardMask answering_shards = 0;
    for (const ShardReply& reply : replies) {
      const auto& checksums = reply.response.reply.chunk_checksums();
      if (reply.response.payload.size() == 1) {
        payloads[reply.shard_index] = reply.response.payload.front().get_view();
      }
      answering_shards |= get_shard_bit(reply.shard_index);
      if (verify_chunk_checksums(payloads[reply.shard_index],
                                 std::span(checksums.data(), checksums.size())))
        continue;
      suspect_id = reply.server_id;
      return;
    }
    pb::FragmentMap map;
    ByteScatterer scatterer(destinations);
    if (map.ParseFromString(replies.front().get_map()) && map.original_size() > 0 &&
        map.original_size() <= max_size &&
        join_shard_payloads(map, scheme, answering_shards, payloads,
                            [&](std::string_view bytes) { scatterer.write_bytes(bytes); })) {
      joined_size = map.original_size();
      return;
    }
    // No checksum names the shard. Without this one, the next attempt decodes from other parity.
    suspect_id = std::ranges::max_element(replies, {}, &ShardReply::shard_index)->server_id;
  }
};

void remove_leading_bytes(uint64_t byte_count, pb::Read::Request& request,
                          std::vector<std::span<char>>& destinations) {
  int range_count = 0;
  uint64_t remainder = byte_count;
  for (; remainder >= request.lengths(range_count); ++range_count) {
    remainder -= request.lengths(range_count);
  }
  request.mutable_offsets()->ExtractSubrange(0, range_count, nullptr);
  request.mutable_lengths()->ExtractSubrange(0, range_count, nullptr);
  request.set_offsets(0, request.offsets(0) + remainder);
  request.set_lengths(0, request.lengths(0) - remainder);
  auto first = destinations.begin();
  for (; byte_count >= first->size(); ++first) byte_count -= first->size();
  *first = first->subspan(byte_count);
  destinations.erase(destinations.begin(), first);
}

class ShardRead {
 public:
  ShardRead(Layout& layout, StripeRead& read) : layout_(layout), read_(read) {}

  Task<Result<uint64_t>> read_bytes() {
    if (read_.destinations.empty()) read_.payload = Buffer::allocate(read_.byte_count);
    Runtime& runtime = layout_.get_runtime();
    Backoff backoff = layout_.create_backoff();
    std::optional<Layout::ViewHold> hold;
    for (int conflict_count = 1;; ++conflict_count) {
      const LocalTime start_time = runtime.get_time();
      CO_ASSIGN_OR_RETURN(const std::optional<uint64_t> version, co_await read_one_version());
      if (version) co_return *version;
      hold.reset();
      if (conflict_count < kMaxUnheldConflictCount) continue;
      const std::string reason = "commits keep changing the requested bytes";
      if (!layout_.may_keep_waiting(backoff, "the shards", reason)) {
        co_return make_error(ErrorCode::kTimeout, "{}", reason);
      }
      const Duration duration = runtime.get_time() - start_time;
      co_await sleep_for(runtime, backoff.get_next_delay());
      CO_RETURN_IF_ERROR(
          co_await layout_.refresh(kMinShardHoldDuration + kShardHoldToAttemptRatio * duration));
      hold.emplace(layout_);
      require_version(layout_.get_view().get_min_version(read_.request.stripe()));
    }
  }

 private:
  void require_version(uint64_t version) {
    read_.request.set_min_version(std::max(read_.request.min_version(), version));
  }

  // Returns nullopt if the shards have answered from different versions of the bytes.
  Task<Result<std::optional<uint64_t>>> read_one_version() {
    pb::Read::Request request = read_.request;
    auto destinations = read_.destinations;
    if (destinations.empty()) destinations.emplace_back(read_.payload.data(), read_.byte_count);
    std::optional<uint64_t> version;
    for (uint64_t remaining_size = read_.byte_count;;) {
      CO_ASSIGN_OR_RETURN(ShardReplies replies, co_await query_shards(request));
      const auto [oldest, newest] =
          std::ranges::minmax_element(replies, {}, &ShardReply::get_version);
      require_version(newest->get_version());
      if (!have_equal_maps(replies) ||
          version.value_or(oldest->get_version()) != oldest->get_version()) {
        co_return std::nullopt;
      }
      if (!std::exchange(version, oldest->get_version())) {
        read_.first_lost_offset = find_first_lost_offset(read_, &oldest->response.reply);
      }
      const auto join =
          std::make_shared<ReplyJoin>(layout_.get_placement()->scheme, std::move(replies),
                                      destinations, read_.payload, remaining_size);
      if (remaining_size < kMinParallelBytes) {
        join->join_replies();
      } else {
        co_await run_in_parallel(layout_.get_runtime(), [join] { join->join_replies(); });
      }
      if (join->suspect_id) corruption_.server_ids.insert(*join->suspect_id);
      remaining_size -= join->joined_size;
      if (remaining_size == 0) co_return version;
      remove_leading_bytes(join->joined_size, request, destinations);
      request.set_min_version(*version);
    }
  }

  // At one version, a shard whose map differs from that of most others is corrupt.
  bool have_equal_maps(const ShardReplies& replies) {
    const auto count_equal_maps = [&replies](const ShardReply& reply) {
      return std::ranges::count(replies, reply.get_map(), &ShardReply::get_map);
    };
    if (count_equal_maps(replies.front()) == std::ssize(replies)) return true;
    if (std::ranges::count(replies, replies.front().get_version(), &ShardReply::get_version) ==
        std::ssize(replies)) {
      corruption_.server_ids.insert(
          std::ranges::min_element(replies, {}, count_equal_maps)->server_id);
    }
    return false;
  }

  Task<Result<ShardReplies>> query_shards(const pb::Read::Request& request) {
    while (layout_.get_status()) {
      {
        ShardQuery query(layout_, read_, request, corruption_.server_ids);
        Result<ShardReplies> replies = co_await query.collect_replies();
        if (!replies || !replies->empty()) co_return replies;
        if (query.has_enough_intact_shards()) continue;
      }
      CO_RETURN_IF_ERROR(co_await corruption_.start_next_pass(
          layout_.get_runtime(), "too many shards are corrupt or lack committed data"));
    }
    co_return tl::unexpected(layout_.get_status().error());
  }

  Layout& layout_;
  StripeRead& read_;
  CorruptionHistory corruption_;
};

}  // namespace

Task<Result<uint64_t>> read_from_shards(Layout& layout, StripeRead& read) {
  co_return co_await ShardRead(layout, read).read_bytes();
}

}  // namespace leasefs::client
