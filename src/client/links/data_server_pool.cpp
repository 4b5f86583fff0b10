#include "client/links/data_server_pool.h"

#include "client/session/session.h"

namespace leasefs::client {
namespace {

constexpr Duration kMinServerMapAge = 250ms;
constexpr Duration kMinHedgeDelay = 5ms;
constexpr Duration kMaxHedgeDelay = 10s;
constexpr int kReadsPerHedge = 8;
constexpr int kMaxHedgeBurst = 8;

size_t get_size_class(uint64_t byte_count) {
  return byte_count <= 128 * kKiB ? 0 : 1;
}

}  // namespace

std::shared_ptr<DataServerPool> create_data_server_pool(Runtime& runtime, rpc::Network& network) {
  return std::make_shared<DataServerPool>(runtime, network);
}

DataServerLink& DataServerPool::get_link(ServerId server_id) {
  return links_
      .try_emplace(server_id, runtime_, network_, server_id, allowance_, throttle_, link_monitor_,
                   queue_offset_)
      .first->second;
}

Task<> DataServerPool::connect_to_servers() {
  std::vector<Task<Status>> tasks;
  for (auto& [server_id, link] : links_) {
    if (link.is_up()) tasks.push_back(link.connect());
  }
  // A server that cannot be reached now is tried again by the first I/O.
  std::ignore = co_await wait_for_all(runtime_, std::move(tasks));
}

std::vector<DataServerLink*> DataServerPool::list_links_by_availability() {
  std::vector<DataServerLink*> links;
  links.reserve(links_.size());
  for (auto& [server_id, link] : links_) links.push_back(&link);
  if (links.empty()) return links;
  std::ranges::rotate(links, links.begin() + static_cast<ptrdiff_t>(queue_offset_ % links.size()));
  std::ranges::partition(
      links, [](const DataServerLink* link) { return link->is_up() && !link->is_failing(); });
  return links;
}

void DataServerPool::expedite_writes(LayoutId layout_id) {
  throttle_.end_pause();
  for (auto& [server_id, link] : links_) link.expedite_writes(layout_id);
}

void DataServerPool::set_server_map(const pb::GetServers::Reply& server_map) {
  server_map_version_ = server_map.server_map_version();
  for (const pb::ServerAddress& server : server_map.servers()) {
    get_link(server.server_id()).set_address(server);
  }
}

bool DataServerPool::claim_server_map_fetch() {
  const LocalTime now = runtime_.get_time();
  if (last_fetch_time_ && now - *last_fetch_time_ < kMinServerMapAge) return false;
  last_fetch_time_ = now;
  return true;
}

Result<std::shared_ptr<const Placement>> DataServerPool::share_placement(
    FileId file_id, const pb::Placement& message) {
  if (placements_.size() >= prune_threshold_) {
    std::erase_if(placements_, [](const auto& entry) { return entry.second.expired(); });
    prune_threshold_ = 2 * placements_.size() + 64;
  }
  std::weak_ptr<const Placement>& cached = placements_[file_id];
  std::shared_ptr<const Placement> placement = cached.lock();
  if (placement && placement->epoch == message.epoch()) return placement;
  ASSIGN_OR_RETURN(Placement decoded, decode_placement(message));
  placement = std::make_shared<const Placement>(std::move(decoded));
  cached = placement;
  return placement;
}

Duration DataServerPool::get_hedge_delay(uint64_t byte_count) const {
  return std::clamp(4 * mean_read_latencies_[get_size_class(byte_count)], kMinHedgeDelay,
                    kMaxHedgeDelay);
}

bool DataServerPool::claim_early_hedge() {
  if (used_hedge_tokens_ >= kMaxHedgeBurst * kReadsPerHedge) return false;
  used_hedge_tokens_ += kReadsPerHedge;
  return true;
}

void DataServerPool::record_read_latency(uint64_t byte_count, Duration latency) {
  used_hedge_tokens_ = std::max(0, used_hedge_tokens_ - 1);
  Duration& mean = mean_read_latencies_[get_size_class(byte_count)];
  mean += (latency - mean) / 8;
}

}  // namespace leasefs::client
