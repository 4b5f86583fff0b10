#include "client/links/isolation_probe.h"

namespace leasefs::client {
namespace {

constexpr size_t kMaxSampleSize = 16;
constexpr Duration kResultLifetime = 1s;

}  // namespace

Task<bool> IsolationProbe::detect_isolation() {
  if (scope_.get_task_count() == 0 && runtime_.get_time() >= next_start_time_) start_pings();
  while (2 * reply_count_ < sample_size_) {
    if (scope_.get_task_count() == 0) co_return true;
    co_await ping_finished_.wait();
  }
  co_return false;
}

// The sample is not random: one of the many probes of an isolated machine would then succeed.
void IsolationProbe::start_pings() {
  std::vector<DataServerLink*> up_links;
  for (auto& [server_id, link] : links_) {
    if (link.is_up()) up_links.push_back(&link);
  }
  sample_size_ = std::min(up_links.size(), kMaxSampleSize);
  reply_count_ = 0;
  for (size_t index = 0; index < sample_size_; ++index) {
    scope_.spawn(ping_server(*up_links[index * up_links.size() / sample_size_]));
  }
}

Task<> IsolationProbe::ping_server(DataServerLink& link) {
  if (co_await link.ping_server()) ++reply_count_;
  next_start_time_ = runtime_.get_time() + kResultLifetime;
  ping_finished_.notify_all();
}

}  // namespace leasefs::client
