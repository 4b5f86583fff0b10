#include "client/read/atomic_read.h"

#include "client/read/read_plan.h"

namespace leasefs::client {
namespace {

// The hold for a repeated read is this long, plus a multiple of the duration of the last attempt.
constexpr Duration kMinHoldDuration = 100ms;
constexpr int kHoldToAttemptRatio = 4;
// A revocation can overtake the reply that grants a hold, so one conflict under a hold proves
// little.
constexpr int kMinHeldAttemptCount = 3;
// Each change of the appender is a new epoch, which can outdate every ticket before it arrives.
constexpr int kFencedEpochCount = 3;
constexpr Duration kMaxFencedHoldDuration = 2s;

// Runs beside one attempt. The hold delays the appender's commit, and with it the next epoch.
Task<> hold_view_while_fenced(Layout& layout) {
  Runtime& runtime = layout.get_runtime();
  while (true) {
    const LocalTime start_time = runtime.get_time();
    uint64_t epoch = layout.get_epoch();
    for (int epoch_count = 0; epoch_count < kFencedEpochCount;) {
      if (!layout.get_status()) co_return;
      co_await layout.wait_for_change();
      if (std::exchange(epoch, layout.get_epoch()) != layout.get_epoch()) ++epoch_count;
    }
    const Duration duration =
        std::min(kMinHoldDuration + (runtime.get_time() - start_time), kMaxFencedHoldDuration);
    if (!co_await layout.refresh(duration)) co_return;
    const Layout::ViewHold hold(layout);
    co_await sleep_for(runtime, duration);
  }
}

// True if one READ has supplied the result, which the file size has not shortened.
bool is_single_full_read(const Layout& layout, std::span<const ReadPiece> pieces,
                         uint64_t byte_count) {
  const ReadPiece& piece = pieces.front();
  return pieces.size() == 1 && byte_count == piece.destination.size() &&
         byte_count <= ReadPlan::kMaxRequestSize &&
         layout.get_placement()->get_striping().get_length_in_unit(piece.offset, byte_count) ==
             byte_count;
}

}  // namespace

Task<Result<uint64_t>> read_atomically(Layout& layout, std::span<const ReadPiece> pieces,
                                       absl::FunctionRef<Task<Result<uint64_t>>()> read) {
  const FileView& view = layout.get_view();
  Runtime& runtime = layout.get_runtime();
  std::optional<LocalTime> first_conflict_time;
  std::optional<Layout::ViewHold> hold;
  int held_attempt_count = 0;
  while (true) {
    const uint64_t change_count = view.get_change_count();
    const uint64_t epoch = layout.get_epoch();
    const LocalTime start_time = runtime.get_time();
    TaskScope fence_scope;
    if (!hold) fence_scope.spawn(hold_view_while_fenced(layout));
    CO_ASSIGN_OR_RETURN(const uint64_t byte_count, co_await read());
    fence_scope.cancel_all();
    if (hold) ++held_attempt_count;
    hold.reset();
    // A truncate changes the epoch. A READ after it finds zeros where the earlier view has data.
    if ((view.get_change_count() == change_count && !view.has_observed_later_version()) ||
        (layout.get_epoch() == epoch && is_single_full_read(layout, pieces, byte_count))) {
      co_return byte_count;
    }
    const LocalTime now = runtime.get_time();
    if (!first_conflict_time) {
      first_conflict_time = now;
      CO_RETURN_IF_ERROR(co_await layout.refresh());
    } else if (held_attempt_count < kMinHeldAttemptCount || layout.waits_through_outages() ||
               now - *first_conflict_time < layout.get_operation_timeout()) {
      CO_RETURN_IF_ERROR(
          co_await layout.refresh(kMinHoldDuration + kHoldToAttemptRatio * (now - start_time)));
      hold.emplace(layout);
    } else {
      co_return make_error(ErrorCode::kTimeout,
                           "commits kept changing file {} during a read of {} bytes that takes "
                           "{:.1f} s; read fewer bytes per call",
                           layout.get_file_id(), byte_count, convert_to_seconds(now - start_time));
    }
    // After a restore, a replica can be ahead of the metadata server without any commit.
    if (view.get_change_count() == change_count) co_return byte_count;
  }
}

}  // namespace leasefs::client
