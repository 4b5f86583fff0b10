#include "metadata/layout/placement_announcer.h"

namespace leasefs::metadata {
namespace {

// About a millisecond of work, after which requests get as much.
constexpr SizeLimit kNoticesPerStep{"placement_notices_per_step", 128};
constexpr Duration kNoticeStepPause = 1ms;

}  // namespace

PlacementAnnouncer::PlacementAnnouncer(Term& term, const Sessions& sessions, LayoutEncoder& encoder)
    : term_(term), sessions_(sessions), encoder_(encoder) {
  term.add_observer([this](const Effects& effects) {
    for (const Effects::NewEpoch& change : effects.new_epochs) {
      if (change.has_new_placement) queue_holders(change.file_id);
    }
  });
  scope_.spawn(announce_placements());
}

void PlacementAnnouncer::queue_holders(FileId file_id) {
  const File* file = term_.state.find_file(file_id);
  if (file == nullptr || file->layout_ids.empty()) return;
  for (const LayoutId layout_id : file->layout_ids) {
    if (queued_ids_.insert(layout_id).second) queue_.push_back(layout_id);
  }
  queued_.notify_all();
}

Task<> PlacementAnnouncer::announce_placements() {
  while (true) {
    while (queue_.empty()) co_await queued_.wait();
    scope_.spawn(send_notices(take_notices()));
    co_await sleep_for(term_.runtime, kNoticeStepPause);
  }
}

std::vector<PlacementAnnouncer::Notice> PlacementAnnouncer::take_notices() {
  std::vector<Notice> notices;
  for (size_t count = term_.runtime.get_size_limit(kNoticesPerStep); count > 0 && !queue_.empty();
       --count, queue_.pop_front()) {
    queued_ids_.erase(queue_.front());
    const Layout* layout = term_.state.find_layout(queue_.front());
    if (layout == nullptr) continue;
    rpc::ChannelPointer channel = sessions_.find_channel(layout->client_id);
    if (!channel) continue;
    pb::LayoutChanged::Request& request = notices.emplace_back(std::move(channel)).request;
    request.set_layout_id(layout->id);
    encoder_.encode_unleased_layout(*layout, /*known_epoch=*/0, *request.mutable_layout());
    request.set_epoch(request.layout().epoch());
  }
  return notices;
}

Task<> PlacementAnnouncer::send_notices(std::vector<Notice> notices) {
  co_await term_.wait_until_durable();
  for (const auto& [channel, request] : notices) {
    channel->send_notification<pb::LayoutChanged>(request);
  }
}

}  // namespace leasefs::metadata
