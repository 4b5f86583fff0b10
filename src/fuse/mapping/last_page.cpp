#include "fuse/mapping/last_page.h"

#include <linux/fuse.h>
#include <spdlog/spdlog.h>

#include "fuse/operations/operations.h"
#include "fuse/size/size_update.h"

namespace leasefs::fuse {
namespace {

using PinState = client::SizePin::State;

// A page stays cached this long after its read, so that the faulting thread gets to use it.
constexpr Duration kMinCacheDuration = 2ms;

// A process serves one mount.
const std::shared_ptr<const int>& get_store_token() {
  static const auto kToken = std::make_shared<const int>();
  return kToken;
}

template <typename Function>
void run_on_runtime(const Request& request, Function function) {
  request.get_file_system().context.get_runtime().run_locked(function);
}

bool is_size_changing(OpenInode& inode) {
  return inode.last_page.hold_count > 0 || inode.size_replies.has_probe_reply();
}

// Writes the protected page back and removes it from the kernel's cache.
Task<> drop_last_page(FileSystem& file_system, FileId file_id, std::shared_ptr<OpenInode> inode,
                      Duration timeout) {
  if (!inode) co_return;
  RealRuntime& runtime = file_system.context.get_runtime();
  LastPage& page = inode->last_page;
  const LocalTime deadline = runtime.get_time() + timeout;
  // A change of the size writes other pages back, which may have to wait for this recall.
  const LocalTime size_change_deadline = deadline - timeout / 2;
  const auto must_wait = [&](LocalTime now) {
    return page.read_count > 0 || now < page.read_end_time + kMinCacheDuration ||
           (now < size_change_deadline && is_size_changing(*inode));
  };
  page.is_recall_waiting = true;
  while (runtime.get_time() < deadline && must_wait(runtime.get_time())) {
    co_await sleep_for(runtime, kMinCacheDuration / 2);
  }
  page.is_recall_waiting = false;
  if (runtime.get_time() >= deadline) co_return;
  if (!page.offset || file_system.request_loop == nullptr) co_return;
  const Promise<bool> drop = page.drop.emplace(runtime);
  const auto invalidate = [&file_system, &runtime, file_id, offset = *page.offset, drop] {
    invalidate_page(file_system, file_id, offset);
    runtime.run_locked([&] { drop.set_value(true); });
  };
  if (!file_system.request_loop->start_job(invalidate)) co_return;
  Future<bool> result = drop.get_future();
  if (!co_await result.wait_until_ready(runtime, deadline - runtime.get_time())) {
    spdlog::info("the last page of file {} stays cached after the recall of its pin", file_id);
  }
}

// Keeps the pin on the handle that has it, because another one would recall it. Returns null after
// a failure. Otherwise increments `use_count`, which may be null.
Task<std::shared_ptr<const client::SizePin>> pin_file_size(FileSystem& file_system,
                                                           std::shared_ptr<FuseHandle> handle,
                                                           size_t* use_count,
                                                           bool is_optional = false) {
  LastPage& page = handle->inode->last_page;
  // The read or the change of the size for which the recall waits may be waiting for this request.
  if (page.is_recall_waiting && page.pinned_size.pin &&
      page.pinned_size.pin->state == PinState::kRecalled &&
      (page.read_count > 0 || is_size_changing(*handle->inode))) {
    if (use_count != nullptr) ++*use_count;
    co_return page.pinned_size.pin;
  }
  if (auto holder = page.pinned_size.holder.lock();
      holder && holder->file && page.pinned_size.pin->state == PinState::kHeld) {
    handle = std::move(holder);
  }
  const std::shared_ptr<client::File> file = handle->file;
  if (!file) co_return nullptr;
  client::SizePin::RecallHandler on_recall =
      [&file_system, file_id = handle->file_id, inode = std::weak_ptr(handle->inode)](
          Duration timeout) { return drop_last_page(file_system, file_id, inode.lock(), timeout); };
  const auto pin = co_await file->pin_size(std::move(on_recall), is_optional);
  if (!pin) {
    spdlog::info("cannot pin the size of file {}: {}", handle->file_id, pin.error().message);
    co_return nullptr;
  }
  page.pinned_size = {*pin, handle};
  if (use_count != nullptr) ++*use_count;
  co_return *pin;
}

// A pin ends with its handle, so this prefers one that a mapping keeps open. May return null.
std::shared_ptr<FuseHandle> select_pin_holder(const Request& request, FileId file_id,
                                              OpenInode& inode) {
  std::shared_ptr<FuseHandle> reader;
  run_on_runtime(request, [&] { reader = inode.last_page.reader.lock(); });
  if (reader && !reader->is_released) return reader;
  for (const auto& handle : list_mappable_handles(request, file_id)) {
    if (!handle->is_released && handle->inode.get() == &inode) return handle;
  }
  return nullptr;
}

// The recall of the pin then no longer waits for the kernel to drop the page.
void forget_cached_page(LastPage& page) {
  page.offset.reset();
  if (page.drop) std::exchange(page.drop, std::nullopt)->set_value(true);
}

Task<bool> confirm_pin(PinnedSize pinned_size) {
  const std::shared_ptr<FuseHandle> holder = pinned_size.holder.lock();
  const std::shared_ptr<client::File> file = holder ? holder->file : nullptr;
  if (!file || !co_await file->sync()) co_return false;
  co_return pinned_size.pin->state != PinState::kLost;
}

}  // namespace

LastPageRead::LastPageRead(const Request& request, FuseHandle& handle, ByteRange range)
    : request_(request), handle_(handle), range_(range) {
  run_on_runtime(request, [&] {
    LastPage& page = handle.inode->last_page;
    previous_pin_ = page.pinned_size.pin;
    page.store_token = get_store_token();
    if (handle.allows_stores) page.reader = handle.weak_from_this();
    // The invalidation may be waiting for this read, which would wait for the recall.
    if (page.offset && range.overlaps({*page.offset, *page.offset + 1})) forget_cached_page(page);
  });
}

LastPageRead::~LastPageRead() {
  if (!pin_) return;
  run_on_runtime(request_, [&] {
    --handle_.inode->last_page.read_count;
    handle_.inode->last_page.read_end_time =
        request_.get_file_system().context.get_runtime().get_time();
  });
}

bool LastPageRead::pin_size(uint64_t byte_count) {
  if (byte_count % get_page_size() == 0) return false;
  std::shared_ptr<FuseHandle> handle = handle_.shared_from_this();
  if (!handle->allows_stores) handle = select_pin_holder(request_, handle_.file_id, *handle_.inode);
  if (!handle) return false;
  pin_ = request_.run_task(pin_file_size(request_.get_file_system(), std::move(handle),
                                         &handle_.inode->last_page.read_count,
                                         /*is_optional=*/!handle_.allows_stores));
  return pin_ && pin_ != previous_pin_;
}

void LastPageRead::finish_read(uint64_t byte_count) {
  if (byte_count == 0) return;
  OpenInode& inode = *handle_.inode;
  const uint64_t end = range_.offset + byte_count;
  if (pin_) {
    run_on_runtime(request_,
                   [&] { inode.last_page.offset = end - 1 - (end - 1) % get_page_size(); });
  }
  const InodeBarrier& barrier = request_.get_file_system().inode_barrier;
  const auto find_pending_offset = [&] {
    return inode.size_replies.find_pending_offset({range_.offset, end},
                                                  find_pinned_size(request_, inode).pin.get(),
                                                  [&] { barrier.start_barrier(handle_.file_id); });
  };
  std::optional<uint64_t> offset = find_pending_offset();
  // Past the pinned size, only this machine's own calls have yet to raise the kernel's size.
  const ByteRange range{range_.offset, pin_ ? std::min(end, pin_->size) : end};
  if (!offset && !range.is_empty()) {
    raise_size_for_page_read(request_, handle_, range);
    // Until then the kernel could accept an older size.
    offset = find_pending_offset();
  }
  if (!offset) return;
  inode.page_digests.record_unprotected_tails({*offset, end});
  // After fallocate() the kernel would keep the zeroed page.
  std::ignore = barrier.start_invalidation(handle_.file_id, /*may_have_stores=*/true);
}

SizeHold::SizeHold(const Request& request, FileId file_id, OpenInode& inode)
    : request_(request), inode_(inode) {
  if (!inode.may_have_stores()) return;
  const auto handle = select_pin_holder(request, file_id, inode);
  is_counted_ =
      handle && request.run_task(pin_file_size(request.get_file_system(), handle,
                                               &inode.last_page.hold_count, /*is_optional=*/true));
}

SizeHold::~SizeHold() {
  if (is_counted_) run_on_runtime(request_, [&] { --inode_.last_page.hold_count; });
}

bool has_file_with_stores() {
  return get_store_token().use_count() > 1;
}

PinnedSize find_pinned_size(const Request& request, OpenInode& inode, uint64_t size) {
  PinnedSize pinned_size;
  run_on_runtime(request, [&] {
    const auto& pin = inode.last_page.pinned_size.pin;
    if (pin && (pin->state == PinState::kHeld || pin->state == PinState::kRecalled) &&
        pin->size <= size) {
      pinned_size = inode.last_page.pinned_size;
    }
  });
  return pinned_size;
}

bool confirm_pinned_size(const Request& request, const PinnedSize& pinned_size) {
  return pinned_size.pin && request.run_task(confirm_pin(pinned_size));
}

// Without a pin, a read of the page during the growth would be unprotected. A shared file without
// cached pages takes that risk, so that its writers are not recalled.
void pin_size_for_growth(const Request& request, FileId file_id, OpenInode& inode) {
  const auto handle = select_pin_holder(request, file_id, inode);
  if (!handle || find_pinned_size(request, inode).pin) return;
  bool is_only_writer = false;
  run_on_runtime(request, [&] { is_only_writer = handle->file && handle->file->is_only_writer(); });
  if (!is_only_writer && !inode.has_cached_pages) return;
  request.run_task(pin_file_size(request.get_file_system(), handle, /*use_count=*/nullptr));
}

void record_size_change(const Request& request, FileId file_id, OpenInode& inode,
                        ByteRange old_sizes, uint64_t new_size) {
  if (!inode.may_allow_stores()) return;
  const uint64_t lowest_size = std::min(old_sizes.offset, new_size);
  const auto pin = find_pinned_size(request, inode, lowest_size).pin;
  inode.size_replies.add_locked_reply(old_sizes, new_size, pin);
  // The page reads from now on find that reply. The rest is for the earlier ones.
  if (!inode.size_replies.has_checked_read()) return;
  const ByteRange raised_sizes = old_sizes.intersect({0, new_size});
  if (!pin && !raised_sizes.is_empty()) {
    spdlog::debug("a growth may zero a cached page from offset {}", raised_sizes.offset);
    inode.page_digests.record_unprotected_tails(raised_sizes);
  }
  if (ActiveRequest::get_current().opcode != FUSE_FALLOCATE &&
      find_known_size(request, file_id) > new_size) {
    spdlog::debug("an outdated size may zero a cached page from offset {}", new_size);
    inode.page_digests.record_unprotected_tails({new_size, new_size + 1});
  }
}

uint64_t find_known_size(const Request& request, FileId file_id) {
  const HandleList handles = request.get_file_system().open_files.list_handles(file_id);
  uint64_t size = 0;
  run_on_runtime(request, [&] {
    const auto open_handle =
        std::ranges::find_if(handles, [](const auto& handle) { return handle->file != nullptr; });
    if (open_handle != handles.end()) size = (*open_handle)->file->get_attributes().size();
  });
  return size;
}

void abandon_last_page(const Request& request, OpenInode& inode) {
  run_on_runtime(request, [&] { forget_cached_page(inode.last_page); });
}

void release_last_page(const Request& request, const FuseHandle& handle) {
  if (!handle.allows_stores || !handle.inode->has_cached_pages || handle.inode->writer_count == 1 ||
      find_pinned_size(request, *handle.inode).holder.lock().get() != &handle) {
    return;
  }
  std::ignore = request.run_task(handle.file->return_layout(kWholeFile));
}

}  // namespace leasefs::fuse
