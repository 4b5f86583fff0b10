#include "client/migration/stripe_lister.h"

#include "client/read/replica_read.h"

namespace leasefs::client {

Task<Status> StripeLister::fetch_pages(uint64_t end) {
  while (!has_listed(end)) {
    CO_RETURN_IF_ERROR(layout_->check_storage());
    StripeRead read{.range = {listed_end_, kMaxFileSize}};
    read.request.set_stripe(stripe_);
    read.request.set_min_version(layout_->get_view().get_min_version(stripe_));
    read.request.set_map_offset(listed_end_);
    read.request.set_lists_extents(true);
    CorruptionHistory corruption;
    CO_ASSIGN_OR_RETURN(const auto result, co_await read_from_replicas(*layout_, read, corruption));
    CO_RETURN_IF_ERROR(layout_->check_storage());
    layout_->get_view().observe_version(stripe_, result.response.reply.version());
    CO_RETURN_IF_ERROR(add_page(result.response.reply.extent_list()));
  }
  co_return Status();
}

Status StripeLister::add_page(const pb::ExtentListing& page) {
  ASSIGN_OR_RETURN(const std::vector<LostWrite> extents, decode_lost_writes(page.extents()));
  if (page.end() <= listed_end_ || std::cmp_not_equal(extents.size(), page.layout_ids_size())) {
    return make_error(ErrorCode::kIo, "the extent list of stripe {} from offset {} is malformed",
                      stripe_, listed_end_);
  }
  for (int index = 0; const LostWrite& extent : extents) {
    extents_.push_back({extent.range, extent.stamp, page.layout_ids(index++)});
  }
  if (listed_end_ == 0) {
    ASSIGN_OR_RETURN(lost_writes_, decode_lost_writes(page.lost_writes()));
    loss_id_ = page.lost_writes().loss_id();
    uncommitted_end_ = page.uncommitted_end();
  }
  listed_end_ = std::min(page.end(), kMaxFileSize);
  return {};
}

std::vector<ListedExtent> StripeLister::take_extents(uint64_t end) {
  std::vector<ListedExtent> taken;
  while (!extents_.empty() && extents_.front().range.offset < end) {
    ByteRange& range = taken.emplace_back(extents_.front()).range;
    if (range.end <= end) {
      extents_.pop_front();
    } else {
      range.end = extents_.front().range.offset = end;
    }
  }
  return taken;
}

}  // namespace leasefs::client
