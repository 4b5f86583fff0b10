#include "metadata/layout/sync_read_service.h"

namespace leasefs::metadata {

Task<Result<pb::SyncRead::Reply>> SyncReadService::synchronize_read(
    const Caller& caller, const pb::SyncRead::Request& request) {
  CO_ASSIGN_OR_RETURN(const Layout* layout, sessions_.get_own_layout(caller, request.layout_id()));
  const File& file = term_.state.files.at(layout->file_id);
  const FileId file_id = file.id;
  if (file.count_active_writers() > (layout->may_write && !layout->is_idle ? 1 : 0)) {
    // Writes beyond the range decide whether its tail is a hole or past the end of the file.
    ByteRange range = decode_range(request.range());
    if (range.end > file.size) range.end = kMaxFileSize;

    auto [position, is_idle] = next_rounds_.try_emplace(file.id);
    std::unique_ptr<Round>& round = position->second;
    if (!round) {
      round = std::make_unique<Round>(term_.runtime);
      round->only_reader_id = layout->id;
    }
    if (round->only_reader_id != layout->id) round->only_reader_id = 0;
    round->range = round->range.get_hull(range);
    round->callers.push_back(&caller);
    auto finished = round->finished.wait();
    if (is_idle) scope_.spawn(run_rounds(file.id));
    co_await finished;
  }
  if (request.is_for_read()) {
    CO_RETURN_IF_ERROR(co_await read_guard_.check_range(file_id, decode_range(request.range())));
  }
  co_return encoder_.make_layout_reply<pb::SyncRead::Reply>(caller, request.layout_id(),
                                                            request.known_epoch());
}

std::optional<std::string> SyncReadService::describe_waiting_reader(FileId file_id,
                                                                    const Round& round) const {
  for (const Round* waiting : {&round, static_cast<const Round*>(next_rounds_.at(file_id).get())}) {
    if (waiting == nullptr) continue;
    for (const Caller* caller : waiting->callers) {
      if (auto request = sessions_.describe_waiting_request(*caller)) return request;
    }
  }
  return std::nullopt;
}

Task<> SyncReadService::run_rounds(FileId file_id) {
  while (const std::unique_ptr<Round> round = std::move(next_rounds_.at(file_id))) {
    std::vector<Recalls::RecallPointer> flushes;
    if (const File* file = term_.state.find_file(file_id)) {
      // With require_complete, the crash of a writer of other bytes fails the read too.
      const bool is_guarded = needs_read_check(term_.state, *file);
      for (LayoutId layout_id : is_guarded ? file->layout_ids : file->writer_ids) {
        const Layout& layout = term_.state.layouts.at(layout_id);
        if (layout_id != round->only_reader_id && !layout.is_idle &&
            (layout.segments.overlaps(round->range, pb::IOMODE_WRITE) ||
             (is_guarded && layout.sets_loss_state()))) {
          flushes.push_back(
              recalls_.start_recall(layout, {.range = round->range, .is_flush = true}));
        }
      }
    }
    co_await recalls_.wait_until_finished(std::move(flushes), {[&](ClientId /*holder_id*/) {
                                            return describe_waiting_reader(file_id, *round);
                                          }});
    round->finished.notify_all();
  }
  next_rounds_.erase(file_id);
}

}  // namespace leasefs::metadata
