/* The leasefs client library. See library.md for the guarantees and examples.
 *
 * Errors: a function that returns int or int64_t returns a negative errno value on failure, and
 * leasefs_get_error_message() then names the cause. It does not set errno.
 *
 * Threads: every function may be called from any thread, also concurrently on one client or file,
 * except that leasefs_close() and leasefs_disconnect() must be the last call on their object.
 * A client cannot be used in a child process after fork().
 *
 * Paths are resolved from the root of the file system; the leading slash is optional.
 */
#ifndef LEASEFS_LEASEFS_H_
#define LEASEFS_LEASEFS_H_

#include <fcntl.h>
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

#define LEASEFS_API __attribute__((visibility("default")))
#define LEASEFS_MAX_PATH_LENGTH 4095

/* One lease at the metadata server, with its connections, threads and write buffer. */
typedef struct leasefs_client leasefs_client;
/* One open handle, with its own layout and write transaction. */
typedef struct leasefs_file leasefs_file;

/* Returns the cause of the calling thread's last failure. Valid until its next failure. */
LEASEFS_API const char* leasefs_get_error_message(void);
/* Returns the version of the library, such as "0.1.0". */
LEASEFS_API const char* leasefs_get_version(void);

/* Logging */

enum {
  LEASEFS_LOG_DEBUG = 1,
  LEASEFS_LOG_INFO = 2,
  LEASEFS_LOG_WARNING = 3,
  LEASEFS_LOG_ERROR = 4
};

/* Runs on any thread, for one message at a time, and delays the clients until it returns. It must
 * not call the library. `message` has no trailing newline and is valid only during the call. */
typedef void (*leasefs_log_handler)(void* context, int level, const char* message);

/* Passes the messages of `min_level` and above, of all clients of the process, to `handler`. With a
 * null `handler`, the default, they are discarded. On return, the previous handler is not running.
 */
LEASEFS_API int leasefs_set_log_handler(leasefs_log_handler handler, void* context, int min_level);

/* Clients */

/* A null or empty `config_path` selects the file that LEASEFS_CONFIG names. */
LEASEFS_API int leasefs_connect(const char* config_path, leasefs_client** client);
/* Ends the lease and frees `client`, even on failure. The one exception is -EBUSY, which leaves a
 * client that has open files unchanged. */
LEASEFS_API int leasefs_disconnect(leasefs_client* client);
/* The id that operators see. It changes when the client replaces an expired lease. */
LEASEFS_API uint64_t leasefs_get_client_id(leasefs_client* client);

/* Files */

/* Zero selects the default of each field. The striping fields apply when the file is created. */
typedef struct leasefs_open_options {
  uint64_t size_hint; /* The expected size in bytes; a small file gets fewer stripes. */
  uint32_t stripe_unit;
  uint32_t stripe_count;
  uint32_t mirror_count;
  /* Nonzero: writes skip the ordering wait. Only for programs that never overwrite bytes that
   * another handle has written and not yet committed. */
  uint32_t relaxed_ordering;
} leasefs_open_options;

/* `flags` is O_RDONLY, O_WRONLY or O_RDWR, with any of O_CREAT, O_EXCL, O_TRUNC and O_NOFOLLOW.
 * O_CLOEXEC is ignored; other flags give -EINVAL. No umask applies to `mode`. `options` may be
 * null. */
LEASEFS_API int leasefs_open(leasefs_client* client, const char* path, int flags, uint32_t mode,
                             const leasefs_open_options* options, leasefs_file** file);
/* Commits, closes and frees `file`, even on failure. Success means that its writes are saved. */
LEASEFS_API int leasefs_close(leasefs_file* file);
/* Commits the writes that have returned, and updates the size that leasefs_fstat() reports. Reads
 * see other clients' commits without it. */
LEASEFS_API int leasefs_fsync(leasefs_file* file);

typedef struct leasefs_write_piece {
  uint64_t offset;
  const void* data;
  size_t size;
} leasefs_write_piece;

typedef struct leasefs_read_piece {
  uint64_t offset;
  void* data;
  size_t size;
} leasefs_read_piece;

/* Each write function copies all of its data or fails, and returns the number of bytes. The bytes
 * are saved by the next leasefs_fsync() or leasefs_close(). Once writes are lost, all later I/O
 * on the handle fails, and so does its close. An unlock fails too, but releases the lock. */
LEASEFS_API int64_t leasefs_pwrite(leasefs_file* file, const void* data, size_t size,
                                   uint64_t offset);
/* Where pieces overlap, the later one wins. */
LEASEFS_API int64_t leasefs_pwritev(leasefs_file* file, const leasefs_write_piece* pieces,
                                    size_t piece_count);
/* Writes at the end of the file, atomically across clients. `offset` may be null. */
LEASEFS_API int64_t leasefs_append(leasefs_file* file, const void* data, size_t size,
                                   uint64_t* offset);

/* Each read function fills the part of each buffer that lies below the file size, and returns the
 * total size of those parts. */
LEASEFS_API int64_t leasefs_pread(leasefs_file* file, void* data, size_t size, uint64_t offset);
LEASEFS_API int64_t leasefs_preadv(leasefs_file* file, const leasefs_read_piece* pieces,
                                   size_t piece_count);

LEASEFS_API int leasefs_ftruncate(leasefs_file* file, uint64_t size);
/* Raises the size to at least `size`. Reserves no space. */
LEASEFS_API int leasefs_extend_file(leasefs_file* file, uint64_t size);

/* Layouts and locks. A `length` of 0 means "to the end of any file". */

enum { LEASEFS_IOMODE_READ = 1, LEASEFS_IOMODE_WRITE = 2, LEASEFS_IOMODE_EXCLUSIVE = 3 };

/* Obtains a layout now. An exclusive one makes other writers of the range commit. It is not a lock:
 * the library returns it as soon as another client needs the range. */
LEASEFS_API int leasefs_acquire_layout(leasefs_file* file, uint64_t offset, uint64_t length,
                                       int iomode);
/* Commits, then returns the layout of the range. Later I/O obtains it again. */
LEASEFS_API int leasefs_return_layout(leasefs_file* file, uint64_t offset, uint64_t length);

enum { LEASEFS_LOCK_SHARED = 1, LEASEFS_LOCK_EXCLUSIVE = 2 };

/* Cluster-wide advisory locks that belong to the handle and conflict with fcntl locks on a mount.
 * Unlocking and closing commit first. */
LEASEFS_API int leasefs_lock_range(leasefs_file* file, uint64_t offset, uint64_t length, int type);
/* Fails with -EAGAIN rather than wait. */
LEASEFS_API int leasefs_try_lock_range(leasefs_file* file, uint64_t offset, uint64_t length,
                                       int type);
LEASEFS_API int leasefs_unlock_range(leasefs_file* file, uint64_t offset, uint64_t length);

/* Namespace */

typedef struct leasefs_attributes {
  uint64_t file_id;
  uint64_t size;
  int64_t access_time_ns; /* Times count from the Unix epoch. */
  int64_t modify_time_ns;
  int64_t change_time_ns;
  uint32_t mode; /* Type and permission bits, as in st_mode. */
  uint32_t user_id;
  uint32_t group_id;
  uint32_t link_count;
  uint32_t open_transaction_count; /* Handles that are open for writing. */
  /* Such handles that ended without a successful close since the size was last 0, including those
   * of killed processes on a mount, whose writes are saved. */
  uint32_t lost_transaction_count;
} leasefs_attributes;

LEASEFS_API int leasefs_stat(leasefs_client* client, const char* path,
                             leasefs_attributes* attributes);
LEASEFS_API int leasefs_lstat(leasefs_client* client, const char* path,
                              leasefs_attributes* attributes);
/* Returns the attributes at open, with the size that the handle knows. Its only requests commit
 * the writes by which the client's other handles extend the file. */
LEASEFS_API int leasefs_fstat(leasefs_file* file, leasefs_attributes* attributes);

/* Returns 1 if a mount has lost writes to the file, so that reads of those bytes and renames fail,
 * and otherwise 0. Follows symbolic links. */
LEASEFS_API int leasefs_is_incomplete(leasefs_client* client, const char* path);
/* As `leasefs accept-loss`: lets the owner's file be read and renamed after lost or refused writes.
 * Call it after repeating those writes. Follows symbolic links. */
LEASEFS_API int leasefs_accept_loss(leasefs_client* client, const char* path);

LEASEFS_API int leasefs_mkdir(leasefs_client* client, const char* path, uint32_t mode);
LEASEFS_API int leasefs_rmdir(leasefs_client* client, const char* path);
LEASEFS_API int leasefs_unlink(leasefs_client* client, const char* path);
/* Replaces `target_path` atomically if it exists. */
LEASEFS_API int leasefs_rename(leasefs_client* client, const char* source_path,
                               const char* target_path);
LEASEFS_API int leasefs_link(leasefs_client* client, const char* source_path,
                             const char* target_path);
LEASEFS_API int leasefs_symlink(leasefs_client* client, const char* contents, const char* path);
/* Stores a null-terminated string and returns its length; -ERANGE if `capacity` is too small. */
LEASEFS_API int64_t leasefs_readlink(leasefs_client* client, const char* path, char* contents,
                                     size_t capacity);
LEASEFS_API int leasefs_chmod(leasefs_client* client, const char* path, uint32_t mode);
LEASEFS_API int leasefs_truncate(leasefs_client* client, const char* path, uint64_t size);

/* May call the library. A nonzero result ends the listing. */
typedef int (*leasefs_entry_callback)(void* user_data, const char* name,
                                      const leasefs_attributes* attributes);
/* Invokes `callback` for each entry in name order, without "." and "..". */
LEASEFS_API int leasefs_list_directory(leasefs_client* client, const char* path,
                                       leasefs_entry_callback callback, void* user_data);

typedef struct leasefs_usage {
  uint64_t capacity_bytes; /* Of user data, after mirroring. */
  uint64_t free_bytes;
  uint64_t inode_count;
} leasefs_usage;

LEASEFS_API int leasefs_get_usage(leasefs_client* client, leasefs_usage* usage);

#ifdef __cplusplus
}
#endif

#endif /* LEASEFS_LEASEFS_H_ */
