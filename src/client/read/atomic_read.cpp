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
    CO_ASSIGN_OR_RETURN(const uint64_t byte_count, co_await read());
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
