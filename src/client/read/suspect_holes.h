// Holes that may be the lost writes of a crashed client. See journal/bugs/unreported-loss.md.
#pragma once

#include "client/session/session.h"

namespace leasefs::client {

// True if `file` has holes, and a writer that was aborted without a report may have filled them.
inline Task<Result<bool>> has_holes_and_unreported_loss(File& file, pb::Attributes attributes) {
  if (!attributes.may_be_incomplete()) co_return false;
  if (attributes.hole_bytes() > 0) co_return true;
  // hole_bytes is a lower bound, which overwrites reduce.
  CO_ASSIGN_OR_RETURN(const auto hole_offset, co_await file.seek(0, SeekTarget::kHole));
  co_return hole_offset.value_or(kMaxFileSize) <
      std::min(attributes.size(), file.get_attributes().size());
}

}  // namespace leasefs::client
