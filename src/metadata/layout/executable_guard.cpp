#include "metadata/layout/executable_guard.h"

namespace leasefs::metadata {
namespace {

// A mount learns of the last close() or of a program's exit only after that call has returned.
constexpr Duration kReleaseTimeout = 2s;
constexpr Duration kExecutablePollInterval = 10ms;

}  // namespace

Task<Result<bool>> ExecutableGuard::try_admit(const File& file, Access access) {
  const Layout* conflict = find_conflict(file, access);
  if (conflict == nullptr) co_return true;
  // An execution only reads, and so evicts nobody.
  if (access == Access::kWrite) sessions_.record_conflict(conflict->client_id, caller_);
  const LocalTime now = term_.runtime.get_time();
  if (!deadline_) deadline_ = now + kReleaseTimeout;
  if (now >= *deadline_) {
    co_return make_error(ErrorCode::kTextBusy, "client {} has file {} open for {}",
                         conflict->client_id, file.id,
                         access == Access::kWrite ? "execution" : "writing");
  }
  co_await sleep_for(term_.runtime, kExecutablePollInterval);
  co_return false;
}

const Layout* ExecutableGuard::find_conflict(const File& file, Access access) const {
  const bool is_write = access == Access::kWrite;
  if ((is_write ? file.execution_count : file.open_transaction_count) == 0) return nullptr;
  for (const LayoutId layout_id : file.layout_ids) {
    const Layout& layout = term_.state.layouts.at(layout_id);
    if (layout.client_id != caller_.client_id &&
        (is_write ? layout.is_executing : layout.may_write)) {
      return &layout;
    }
  }
  return nullptr;
}

}  // namespace leasefs::metadata
