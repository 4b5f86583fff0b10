// The error of a call that a loss state forbids.
#pragma once

#include "metadata/state/state.h"

namespace leasefs::metadata {

// `name` is a path or the id of `file`.
inline auto make_loss_refusal(const File& file, std::string_view name,
                              std::string_view consequence) {
  return make_error(
      ErrorCode::kDataLost,
      "file {} {}, so {}; write all of it again, or run `leasefs accept-loss` on it", name,
      is_incomplete(file) ? "is incomplete, because writes to it were lost or refused"
                          : "may be incomplete, because a write to it was refused or a writer has "
                            "not closed it",
      consequence);
}

}  // namespace leasefs::metadata
