// What one Session knows about the committed state of a file.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <optional>
#include <utility>

#include "protocol/types.pb.h"

namespace leasefs::client {

// Shared by the Session's handles of the file. The versions of one storage never decrease.
class FileView {
 public:
  // `close_count` is shared by the views of one Session.
  explicit FileView(uint64_t& close_count) : close_count_(close_count) {}

  [[nodiscard]] uint64_t get_size() const { return view_.size(); }
  [[nodiscard]] uint64_t get_change_count() const { return view_.change_count(); }
  [[nodiscard]] uint64_t get_storage_id() const { return view_.storage_id(); }
  [[nodiscard]] bool is_incomplete() const { return view_.has_loss(); }
  [[nodiscard]] const pb::FileLoss& get_loss() const { return view_.loss(); }
  // Changes whenever data that was read earlier may have become outdated for this Session.
  [[nodiscard]] uint64_t get_generation() const { return generation_; }

  // Ends the authorizations of the file's ReadStreams. A new generation does so too.
  void revoke_stream_reads() { ++revocation_count_; }
  // Thread-safe.
  [[nodiscard]] uint64_t get_revocation_count() const { return revocation_count_; }

  // Takes the contents of `view` if it is newer.
  void merge_view(pb::FileView& view) {
    if (generation_ > 0 && view.change_count() <= view_.change_count()) return;
    if (view.storage_id() != view_.storage_id()) {
      observed_versions_.clear();
      is_scattered_.reset();
    }
    view_.Swap(&view);
    absl::erase_if(observed_versions_, [&](const auto& entry) {
      return entry.second <= get_view_version(entry.first);
    });
    advance_generation();
  }

  // Records a commit, of writes up to `end_offset`, whose reply had no view because the layout is
  // closed or revoked. This view lacks that commit until a later request fetches a new one.
  void add_unseen_commit(uint64_t end_offset) {
    revoke_stream_reads();
    unseen_close_number_ = ++close_count_;
    unseen_end_ = std::max(unseen_end_, end_offset);
  }
  // Counts the calls of add_unseen_commit() on all views of the Session. Read it before sending a
  // request that returns a view, and pass the value to clear_unseen() after the reply.
  [[nodiscard]] uint64_t get_close_count() const { return close_count_; }
  // Has no effect if a commit was recorded after the request was sent: the reply may lack it.
  void clear_unseen(uint64_t close_count) {
    if (close_count >= unseen_close_number_) unseen_end_ = 0;
  }
  // The highest end offset of the commits that this view lacks; 0 if there are none.
  [[nodiscard]] uint64_t get_unseen_end() const { return unseen_end_; }

  // Returns the lowest version of `stripe` that a read may accept.
  [[nodiscard]] uint64_t get_min_version(uint32_t stripe) const {
    const auto observed = observed_versions_.find(stripe);
    return std::max(get_view_version(stripe),
                    observed == observed_versions_.end() ? 0 : observed->second);
  }

  // True if a read has returned a version of some stripe that this view does not include.
  [[nodiscard]] bool has_observed_later_version() const { return !observed_versions_.empty(); }
  // Records that a read has returned `version` of `stripe`.
  void observe_version(uint32_t stripe, uint64_t version) {
    if (version <= get_min_version(stripe)) return;
    observed_versions_[stripe] = version;
    advance_generation();
  }

  // True once a READ of the file was scattered in a data server's log. Unknown until a READ that is
  // large enough to be scattered has been answered.
  [[nodiscard]] std::optional<bool> is_scattered() const { return is_scattered_; }
  void record_large_read(bool is_scattered) {
    is_scattered_ = is_scattered || is_scattered_.value_or(false);
  }

 private:
  void advance_generation() {
    ++generation_;
    revoke_stream_reads();
  }
  [[nodiscard]] uint64_t get_view_version(uint32_t stripe) const {
    const bool is_listed = std::cmp_less(stripe, view_.stripe_versions_size());
    return is_listed ? view_.stripe_versions(static_cast<int>(stripe)) : 0;
  }

  uint64_t& close_count_;
  pb::FileView view_;
  // By stripe, the versions from READ replies that are above those in `view_`.
  absl::flat_hash_map<uint32_t, uint64_t> observed_versions_;
  uint64_t generation_ = 0;
  std::atomic<uint64_t> revocation_count_ = 0;
  uint64_t unseen_close_number_ = 0;
  uint64_t unseen_end_ = 0;
  std::optional<bool> is_scattered_;
};

}  // namespace leasefs::client
