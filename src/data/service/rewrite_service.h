// Tells the metadata server whether a stripe has been rewritten since a loss.
#pragma once

#include "data/service/disk_router.h"
#include "protocol/losses.pb.h"
#include "rpc/channel.h"

namespace leasefs::data {

// Answers pb::CheckRewrite for the visible extents in `index`, and the `lost` writes of its
// loss_id.
bool is_stripe_rewritten(const ExtentIndex& index, const pb::CheckRewrite::Request& request,
                         const LostExtents* lost = nullptr);

class RewriteService {
 public:
  RewriteService(DiskRouter& router, rpc::Dispatcher& dispatcher);

 private:
  Task<Result<rpc::Response<pb::CheckRewrite>>> handle_check_rewrite(
      rpc::Call<pb::CheckRewrite> call);

  DiskRouter& router_;
};

}  // namespace leasefs::data
