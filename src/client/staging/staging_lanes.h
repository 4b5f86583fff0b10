// The callers' side of staging within the client's process: gives each thread that writes to one
// descriptor its own buffer.
#pragma once

#include <array>
#include <atomic>

#include "client/session/session.h"
#include "client/staging/staging_buffer.h"

namespace leasefs::client {

// Thread-safe.
class StagingLanes {
  struct alignas(64) LaneState {
    std::atomic<bool> is_busy = false;
    // The rest is guarded by `is_busy`.
    uint64_t caller_id = 0;
    std::weak_ptr<StagingBuffer> buffer;
    uint64_t small_call_count = 0;  // Of consecutive calls of write_piece() that could be staged.
    LocalTime call_time;
  };

 public:
  static constexpr size_t kLaneCount = 32;

  explicit StagingLanes(Runtime& runtime) : runtime_(runtime) {}

  [[nodiscard]] Runtime& get_runtime() const { return runtime_; }

  // One write call, which has a lane to itself.
  class Call {
   public:
    Call(File& file, uint64_t caller_id, WritePiece piece);
    Call(const Call&) = delete;
    Call& operator=(const Call&) = delete;
    ~Call();

    // These two run on any thread, and neither blocks. The first copies the bytes, and the second
    // makes the write take effect. If one returns false, the caller goes on with write_piece().
    bool prepare_record();
    bool publish_record();
    // Obtains an authorization and stages the write, or else passes it to File::write().
    Task<Status> write_piece();

    // After a success: the call must not return earlier. LocalTime() if it need not wait.
    [[nodiscard]] LocalTime get_return_time() const { return return_time_; }
    // After publish_record(): if not empty, the caller must have it run on the Runtime.
    Callback take_drain_request();

   private:
    File& file_;
    Runtime* runtime_ = nullptr;  // Set with `lane_`.
    WritePiece piece_;
    size_t lane_index_ = 0;
    LaneState* lane_ = nullptr;  // Null if it is busy, or the file is read-only.
    std::shared_ptr<StagingBuffer> buffer_;
    leasefs_staging_call record_{};
    LocalTime return_time_;
  };

 private:
  size_t select_lane(uint64_t caller_id);

  Runtime& runtime_;
  std::array<std::atomic<uint64_t>, kLaneCount> caller_ids_{};  // 0 for an unused lane.
  std::array<LaneState, kLaneCount> lanes_;
};

}  // namespace leasefs::client
