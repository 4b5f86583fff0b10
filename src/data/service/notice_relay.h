// Keeps the write notices of clients that reach no metadata server, and forwards them. See
// journal/bug-notice-lost-in-outage.md.
#pragma once

#include <absl/container/btree_map.h>

#include "data/server_context.h"
#include "protocol/write_notices.pb.h"

namespace leasefs::data {

class NoticeRelay {
 public:
  NoticeRelay(SharedContext& server, rpc::Dispatcher& dispatcher);

  // Sends all notices in the background, unless such a call is running.
  void start_forwarding(const rpc::ChannelPointer& channel);

 private:
  // The highest announced_end, by layout and announced_transaction.
  using Notices = absl::btree_map<std::pair<LayoutId, uint64_t>, uint64_t>;

  Task<Result<rpc::Response<pb::RelayNotice>>> handle_notice(rpc::Call<pb::RelayNotice> call);
  Task<> forward_notices(rpc::ChannelPointer channel);

  SharedContext& server_;
  Notices notices_;
  TaskScope scope_;
};

}  // namespace leasefs::data
