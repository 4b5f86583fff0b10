// The asynchronous client: one lease, and its open files. Application threads run these tasks with
// Context::run_task(). No call may be in progress on an object when it is destroyed.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <span>

#include "client/migration/migration.h"
#include "common/async.h"
#include "common/buffer.h"
#include "common/cluster_clock.h"
#include "protocol/open_path.pb.h"
#include "protocol/range_set.h"
#include "protocol/segments.h"
#include "rpc/network.h"

namespace leasefs::client {

class NameLeases;
class OriginClock;
class StagingBuffer;
class StagingLanes;

struct WritePiece {
  uint64_t offset = 0;
  std::string_view bytes;
  // If set, it contains `bytes` and is never changed again, so that they need not be copied.
  const Buffer* owner = nullptr;
};

// Returns memory that is aligned to 64 bytes and may be released on any thread, or an empty Buffer.
using StagingAllocator = std::function<Buffer(size_t size)>;

// See File::authorize_buffer().
struct StagingRequest {
  size_t lane_index = 0;  // Names a buffer of the File. StagingLanes uses those below kLaneCount.
  ByteRange range;        // Of the next write. It is not empty, and ends at or below kMaxFileSize.
  // These two are for a buffer that another process fills. They apply if the lane needs a new one.
  StagingAllocator allocate_memory;           // For its header, ring and credits.
  std::function<void()> on_malformed_buffer;  // Records were dropped. It must not use the File.
};

struct ReadPiece {
  uint64_t offset = 0;
  std::span<char> destination;
  // For a single piece whose caller does not take a short count for the end of the file.
  bool may_stop_at_lost_byte = false;
  // For a single piece that others will see, as in the page cache. Without it, a file's only writer
  // may read its own writes without committing them.
  bool must_be_committed = false;
};

// For a record that is appended in several calls.
struct AppendOptions {
  // While this returns true, for at most half a lease, recalls wait for the next part. May be
  // empty.
  std::function<bool()> may_continue;
  // The end of the previous part. Nothing is written if the file ends elsewhere.
  std::optional<uint64_t> required_offset;
};

// The stamps for one later write call, which then loses to every write that has started since.
struct ReservedStamps {
  LayoutId layout_id = 0;
  uint64_t term = 0;
  ClusterTime first_time = 0;
  size_t count = 0;
  uint64_t clock_violation_count = 0;
  bool depends_on_clock = false;
  // Counts as a pending write of the layout while a copy of this pointer exists.
  std::shared_ptr<const ByteRange> range;
};

// Keeps other handles from raising the size of a file, by a write or a resize.
struct SizePin {
  // Runs before another handle gets to do so, and must return within `timeout`.
  using RecallHandler = std::function<Task<>(Duration timeout)>;
  enum class State {
    kHeld,
    kRecalled,  // Still in effect, until its RecallHandler returns.
    kReleased,
    kLost,  // Its layout has ended, possibly some time ago. File::sync() detects that.
  };

  uint64_t size = 0;  // Of the file when it was pinned.
  State state = State::kHeld;
};

enum class SeekTarget { kData, kHole };

enum class CommitTiming {
  kImmediate,
  // May first wait for the file's other descriptors to stop writing, so that they share the commit.
  kWithOtherDescriptors,
  // Immediate, for an fsync on a mount, during which the kernel blocks the file's write calls.
  kBlockingWrites,
  // As kWithOtherDescriptors, and includes their writes. Fails with kWouldBlock if the file has
  // another writable layout in this Session.
  kAllDescriptors,
};

// One descriptor. The writable ones of a file normally share a layout and its transactions. Calls
// may overlap. Once a transaction with its writes is lost, every later write, sync and close fails.
// Releasing the last one of a layout without close() aborts the uncommitted writes.
class File {
 public:
  virtual ~File() = default;

  [[nodiscard]] virtual FileId get_file_id() const = 0;
  // The attributes at open, with the size that this handle knows, its own writes included.
  [[nodiscard]] virtual pb::Attributes get_attributes() const = 0;
  // The same, after a commit of the writes by which the Session's other handles extend the file.
  virtual Task<pb::Attributes> commit_and_get_attributes() = 0;
  // An upper bound of the end of this handle's uncommitted writes; 0 if there are none.
  [[nodiscard]] virtual uint64_t get_uncommitted_end() const = 0;
  // True while no other layout can write, so that writes need no ordering wait.
  [[nodiscard]] virtual bool is_only_writer() const = 0;
  // The epoch that this handle knows. Each truncate that shrinks the file raises it.
  [[nodiscard]] virtual uint64_t get_epoch() const = 0;
  // The current signed ticket, for tools that check fencing.
  [[nodiscard]] virtual std::string get_ticket() const = 0;

  // Copies `pieces`, of which later ones win, and returns once any later write outranks them.
  // With `return_time`, returns before that and stores there the time until which to wait.
  virtual Task<Status> write(std::span<const WritePiece> pieces,
                             LocalTime* return_time = nullptr) = 0;
  // Lets a caller write without the Runtime; see staging_format.h. Waits until the lane's buffer
  // has room, and returns it with an authorization that covers the request. Returns null, and has
  // no effect, if that write needs write(). A buffer is replaced once it has been detached: after
  // 100 ms without a record, at the end of the layout, and by the next function or close().
  virtual Task<std::shared_ptr<StagingBuffer>> authorize_buffer(const StagingRequest& request) = 0;
  // The buffer's published records then count as writes of this File, and no more are accepted.
  virtual void release_buffer(size_t lane_index) = 0;
  // Null if the File is read-only. Thread-safe.
  virtual StagingLanes* get_staging_lanes() = 0;
  // For a write that depends on a read of `range`. A read after this call sees the writes that the
  // stamps outrank, except for calls that are still running; see is_range_idle().
  virtual Task<Result<ReservedStamps>> reserve_stamps(ByteRange range, size_t piece_count) = 0;
  // Call it between reserve_stamps() and that read. True if no other layout has a write in `range`
  // that has stamps and is uncommitted or lost. Only then may unchanged bytes be written too.
  virtual Task<Result<bool>> is_range_idle(ByteRange range) = 0;
  // Fails with kWouldBlock, and writes nothing, if the layout of `stamps` has ended.
  virtual Task<Status> write_with_stamps(std::span<const WritePiece> pieces,
                                         ReservedStamps stamps) = 0;
  // Writes `bytes` at the end of the file, atomically across clients. Returns the previous end.
  virtual Task<Result<uint64_t>> append(std::string_view bytes, AppendOptions options = {}) = 0;
  // Fills the part of each piece that lies below the file size. Returns the total of those parts.
  // In an incomplete file it fails at a lost byte, or stops there; see count_readable_bytes().
  virtual Task<Result<uint64_t>> read(std::span<const ReadPiece> pieces) = 0;
  // As read(), for a range that is prefetched whole and needs no further check. Otherwise returns
  // nothing. Any thread may call it without the Runtime's mutex.
  virtual std::optional<BufferList> try_read(uint64_t offset, size_t length) = 0;
  // As lseek(): returns the first offset of `target` from `offset`, or nullopt for ENXIO. It sees
  // the writes that read() sees. Holes are whole blocks, and the end of the file counts as one.
  virtual Task<Result<std::optional<uint64_t>>> seek(uint64_t offset, SeekTarget target) = 0;
  // Commits every write that has returned, and refreshes the size and versions.
  virtual Task<Status> sync() = 0;
  // Commits every write that has returned. Sends no request if there is none.
  virtual Task<Status> flush(CommitTiming timing = CommitTiming::kImmediate) = 0;
  // Fails once after any handle of the file in this Session has lost writes, unless the file has
  // been repaired. As in Linux, a loss from before the open counts only if nobody has seen it.
  virtual Status take_write_loss() = 0;
  // Records that the caller may hold unsaved changes of the file outside the Session.
  virtual void record_mapping() = 0;
  // Returns this handle's pin, which is new unless it has one at or below the size. Needs write
  // access, and waits for at most one lease. With `is_optional` it evicts nobody, and waits for
  // a small part of that.
  virtual Task<Result<std::shared_ptr<const SizePin>>> pin_size(SizePin::RecallHandler on_recall,
                                                                bool is_optional = false) = 0;
  // With `grow_only`, never lowers the size. `context` replaces that of the open.
  virtual Task<Status> truncate(uint64_t size, bool grow_only,
                                const pb::RequestContext* context = nullptr) = 0;
  // Fails with kNoSpace or kQuotaExceeded unless `range` fits now. Then raises the size to its end,
  // unless `keeps_size` is set. It reserves nothing.
  virtual Task<Status> allocate_range(ByteRange range, bool keeps_size) = 0;
  // Commits and closes. The handle is closed even if the result is an error.
  virtual Task<Status> close() = 0;
  // As close(), for a program that was killed: the handle counts in lost_transaction_count.
  virtual Task<Status> close_unfinished() = 0;

  // Marks the file as incomplete, for bytes that the caller has accepted and cannot write.
  // With `may_be_outdated`, others may have written since the caller changed `pieces`, so only the
  // bytes from before the open count as overwritten.
  virtual Task<Status> report_lost_writes(std::span<const WritePiece> pieces,
                                          bool may_be_outdated) = 0;
  // Records that a write to `range` was refused. The file becomes incomplete if the caller
  // `ignores_errors`, and otherwise may be incomplete. With `follows_loss`, the cause is a lost
  // lock or write, and the refusal counts as part of that loss. Without
  // SessionOptions::marks_lost_writes, write() calls it by itself.
  virtual Task<> report_refused_write(ByteRange range, bool ignores_errors, bool follows_loss) = 0;

  // Obtains `iomode` on `range` now. The metadata server may recall it at any time.
  virtual Task<Status> acquire_layout(ByteRange range, pb::Iomode iomode) = 0;
  // Commits, then returns `range`.
  virtual Task<Status> return_layout(ByteRange range) = 0;

  // Unlocking commits first; locking refreshes the size and versions. With `wait`, blocks until the
  // lock is free, or fails with kInterrupted once `is_interrupted` (may be empty) returns true.
  // Locks belong to (session, owner), not to the handle: close() does not release them. Unlocking
  // for an owner that holds no lock on the file only commits.
  virtual Task<Status> set_lock(pb::FileLock lock, bool wait,
                                std::function<bool()> is_interrupted) = 0;
  virtual Task<Result<std::optional<pb::FileLock>>> test_lock(pb::FileLock lock) = 0;
};

struct OpenOptions {
  // Skips the ordering wait of each write and waits once before the commit. Saves about one probe
  // round trip per call. Off by default because it is wrong for programs that overwrite another
  // handle's uncommitted bytes; turn it on for those that never do. See journal/write-ordering.md.
  bool relaxed_ordering = false;
  // From the reply to an OPENPATH, or a STATPATH with `opens_last_step`, during the same call of
  // the application. The open may then take effect at the time of that request.
  LayoutId prefetched_layout_id = 0;
  // If set, the owner of this File's locks, and only their loss fails it. Otherwise the loss of any
  // lock on the file does, because a process may lock one descriptor and use another.
  std::optional<uint64_t> lock_owner;
};

struct SessionOptions {
  std::vector<std::string> metadata_addresses;
  std::string name;
  pb::Credentials credentials;  // For requests whose context has none.
  std::string job;              // Of the same requests; see ActivityRecorder.
  uint64_t write_buffer_bytes = 128 * kMiB;
  // For repeated reads on read-only handles. Only mounts have it, where processes share it.
  uint64_t data_cache_bytes = 0;
  // Keeps the names and attributes of unchanged inodes under directory leases. Only mounts do,
  // because programs there look up the same files many times; see journal/cache-leases.md.
  bool caches_names = false;
  // An operation that makes no progress for this long fails with an error that names the cause.
  Duration operation_timeout = 120s;
  // Calls outlast `operation_timeout` while servers are absent, as on a hard NFS mount. Mounts set
  // it, because programs there ignore errors; see journal/hard-mount.md.
  bool waits_through_outages = false;
  // The following two are for programs that never sync or ignore the result of close. Mounts set
  // them. The library does not, because its callers choose the commit points and get each error.
  // Commits in the background; see CommitScheduler and journal/commit-by-age.md.
  bool commits_by_age = false;
  // Marks a file as incomplete when writes to it are lost; see journal/two-loss-states.md.
  bool marks_lost_writes = false;
};

// Connections to data servers. Sessions of one Runtime may share a pool, which must outlive them.
class DataServerPool;
std::shared_ptr<DataServerPool> create_data_server_pool(Runtime& runtime, rpc::Network& network);

// After its lease expires, a Session fails the handles that lost writes or locks and continues with
// a new lease. Destroying it without disconnect() is equivalent to a crash. Release its Files
// first.
class Session {
 public:
  // Fails if no metadata server accepts the client within `timeout`. With a null `pool`, the
  // Session has its own.
  static Task<Result<std::unique_ptr<Session>>> connect(Runtime& runtime, rpc::Network& network,
                                                        std::shared_ptr<DataServerPool> pool,
                                                        SessionOptions options, Duration timeout);
  virtual ~Session() = default;

  [[nodiscard]] virtual ClientId get_client_id() const = 0;
  // Increases whenever exclusive locks end with a lease.
  [[nodiscard]] virtual uint64_t get_lock_loss_count() = 0;
  // Returns the files with such locks that their owners have not released, each with
  // get_lock_loss_count() after its latest loss.
  [[nodiscard]] virtual std::map<FileId, uint64_t> list_lost_locks() = 0;
  // Increases with each read from a data server and each batch that ends.
  [[nodiscard]] virtual uint64_t count_transfers() = 0;
  virtual NameLeases& get_name_leases() = 0;
  // For the Precondition of a call that has several steps. Thread-safe.
  virtual OriginClock& get_origin_clock() = 0;
  // Clears SessionOptions::waits_through_outages, also for running calls, so that a shutdown ends.
  virtual void enable_timeouts() = 0;
  virtual Task<Status> disconnect() = 0;
  // Connects to every data server that is up, so that the first I/O does not have to.
  virtual Task<> connect_to_data_servers() = 0;

  // The Session fills in each request's context, except for credentials that the caller has set.
  // An unset iomode means the highest that `read` and `write` allow.
  virtual Task<Result<std::shared_ptr<File>>> open(pb::Open::Request request,
                                                   OpenOptions options = {}) = 0;
  // See client/migration/migration.h.
  virtual Task<Result<bool>> migrate_file(MigrationRequest request) = 0;
  // Sizes in replies include this Session's writes. Without `commits_by_age`, STAT and READDIR
  // commit those that extend a file; a mount does that itself.
  virtual Task<Result<pb::Stat::Reply>> call(pb::Stat::Request request) = 0;
  // Like a STAT through call(), but the size excludes uncommitted writes.
  virtual Task<Result<pb::Stat::Reply>> stat_committed(pb::Stat::Request request) = 0;
  // Leaves out a last step to which this Session has uncommitted writes. With `needs_leases`, a
  // reply that ends at a regular file may have outdated times and link counts for the directories.
  virtual Task<Result<pb::StatPath::Reply>> call(pb::StatPath::Request request) = 0;
  // The same for the lookup of an open for writing. The reply's layout has only its id.
  virtual Task<Result<pb::StatPath::Reply>> call(pb::OpenPath::Request request) = 0;
  virtual Task<Result<pb::MakeNode::Reply>> call(pb::MakeNode::Request request) = 0;
  virtual Task<Result<pb::Link::Reply>> call(pb::Link::Request request) = 0;
  virtual Task<Result<pb::Remove::Reply>> call(pb::Remove::Request request) = 0;
  // The source's writers commit first, in this Session too.
  virtual Task<Result<pb::Rename::Reply>> call(pb::Rename::Request request) = 0;
  virtual Task<Result<pb::ReadDirectory::Reply>> call(pb::ReadDirectory::Request request) = 0;
  // If the location is a file id or the size is set, first commits this Session's writes to that
  // file.
  virtual Task<Result<pb::SetAttributes::Reply>> call(pb::SetAttributes::Request request) = 0;
  virtual Task<Result<pb::GetExtendedAttributes::Reply>> call(
      pb::GetExtendedAttributes::Request request) = 0;
  virtual Task<Result<pb::SetExtendedAttribute::Reply>> call(
      pb::SetExtendedAttribute::Request request) = 0;
  virtual Task<Result<pb::StatFileSystem::Reply>> call(pb::StatFileSystem::Request request) = 0;
};

// Returns the location of `path` from the root, following a final symbolic link.
inline pb::Location make_location(std::string_view path) {
  pb::Location location;
  location.set_path(std::string(path));
  location.set_follow_symlink(true);
  return location;
}

}  // namespace leasefs::client
