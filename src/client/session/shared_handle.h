// The Handle that descriptors of one file share, and its replacement after its layout has ended.
// See journal/shared-writer.md.
#pragma once

#include "client/session/handle.h"

namespace leasefs::client {

class SessionState;

// The descriptors stay together for life. The layout is closed with the last Use.
class SharedHandle {
 public:
  class Descriptor {
   public:
    // True if its uncommitted writes have ended with their layout.
    [[nodiscard]] virtual bool has_lost_writes() const = 0;
    [[nodiscard]] virtual bool has_lost_locks() const = 0;

   protected:
    ~Descriptor() = default;
  };

  // Keeps the layout open, for a descriptor or for an open in progress.
  class Use {
   public:
    Use() = default;
    explicit Use(std::shared_ptr<SharedHandle> shared) : shared_(std::move(shared)) {
      if (shared_) ++shared_->use_count_;
    }
    Use(const Use& other) : Use(other.shared_) {}
    Use(Use&& other) noexcept = default;
    Use& operator=(Use other) noexcept {
      std::swap(shared_, other.shared_);
      return *this;
    }
    ~Use() {
      if (release()) shared_->close_in_background(shared_);
    }

    // Null for an empty Use.
    [[nodiscard]] const std::shared_ptr<SharedHandle>& get_shared() const { return shared_; }
    // Ends this Use. Returns true if it was the last, and the caller must then call close() or
    // abandon().
    [[nodiscard]] bool hand_over_close() {
      const bool is_last = release();
      shared_ = nullptr;
      return is_last;
    }

   private:
    bool release() { return shared_ && --shared_->use_count_ == 0; }

    std::shared_ptr<SharedHandle> shared_;
  };

  // `handle` is the result of `request`.
  SharedHandle(SessionState& session, pb::Open::Request request, OpenOptions options,
               std::shared_ptr<Handle> handle);
  SharedHandle(const SharedHandle&) = delete;
  SharedHandle& operator=(const SharedHandle&) = delete;
  ~SharedHandle();

  [[nodiscard]] const std::shared_ptr<Handle>& get_handle() const { return handle_; }
  // That which get_handle() has replaced, or null.
  [[nodiscard]] const std::shared_ptr<Handle>& get_previous_handle() const {
    return previous_handle_;
  }
  // From the last reopen; without a mode if there was none.
  [[nodiscard]] const pb::Attributes& get_reopen_attributes() const { return reopen_attributes_; }
  // True if the metadata server may answer `request` with this layout; see pb::Open.
  [[nodiscard]] bool may_join(const pb::Open::Request& request, const OpenOptions& options) const;
  void add_descriptor(const Descriptor& descriptor) { descriptors_.push_back(&descriptor); }
  void remove_descriptor(const Descriptor& descriptor) { std::erase(descriptors_, &descriptor); }

  [[nodiscard]] bool is_append() const { return reopen_request_.append(); }
  // Call it once the metadata server has confirmed pb::LayoutGet::ends_append.
  void end_append();
  // True once another client has changed the file after an eviction or revocation of the layout.
  // That may be a requeued job, so the descriptors only read and append from then on.
  [[nodiscard]] bool is_outdated() const { return is_outdated_; }
  // Makes close() count as the end of a killed program; see File::close_unfinished().
  void mark_unfinished() { is_unfinished_ = true; }

  // Replaces the handle if its layout has ended.
  Task<Status> reopen();
  // Commits and closes a writable layout. Each descriptor's stream shows whether it lost writes.
  Task<> close();
  // Aborts the uncommitted writes in the background.
  void abandon();
  [[nodiscard]] size_t get_descriptor_count() const { return descriptors_.size(); }

 private:
  [[nodiscard]] bool has_usable_descriptor() const;
  Task<Status> replace_handle();
  void register_reopen_callback();
  void remove_reopen_callback();
  Task<> reopen_in_background();
  void close_superseded_layout();
  Task<> abort_unfinished_layout();
  void close_in_background(std::shared_ptr<SharedHandle> self);

  SessionState& session_;
  pb::Open::Request reopen_request_;
  OpenOptions options_;
  std::shared_ptr<Handle> handle_;
  std::shared_ptr<Handle> previous_handle_;
  std::vector<std::shared_ptr<Handle>> unreported_handles_;  // Earlier ones, with deferred reports.
  std::shared_ptr<Handle> ended_handle_;  // Its empty report waits for a new layout.
  // Its layout stays open at the metadata server until it has a replacement.
  std::shared_ptr<Handle> superseded_handle_;
  pb::Attributes reopen_attributes_;
  std::vector<const Descriptor*> descriptors_;
  size_t use_count_ = 0;
  bool is_unfinished_ = false;
  bool is_outdated_ = false;
  uint64_t reopen_timeout_count_ = 0;
  Status reopen_timeout_;  // The last one.
  Semaphore reopen_mutex_;
  TaskScope reopen_scope_;
};

// The result of an open.
struct OpenResult {
  SharedHandle::Use use;
  pb::Attributes attributes;

  [[nodiscard]] Layout& get_layout() const { return use.get_shared()->get_handle()->get_layout(); }
};

}  // namespace leasefs::client
