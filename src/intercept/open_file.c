#include "intercept/open_file.h"

#include <errno.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "common/machine_time.h"

// STATX_MNT_ID_UNIQUE, which Linux has since 6.8. A new mount may reuse the other identifiers.
enum { kUniqueMountIdField = 0x4000 };

bool identify_file(int descriptor, struct OpenFile* file) {
  const unsigned fields =
      STATX_TYPE | STATX_MODE | STATX_INO | STATX_SIZE | STATX_MNT_ID | kUniqueMountIdField;
  struct statx status;
  if (descriptor < 0 || syscall(SYS_statx, descriptor, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC,
                                fields, &status) != 0) {
    return false;
  }
  *file = (struct OpenFile){.descriptor = descriptor,
                            .has_set_id_bits = (status.stx_mode & (S_ISUID | S_ISGID)) != 0,
                            .mount_id = status.stx_mnt_id,
                            .device = status.stx_dev_minor,
                            .inode_number = status.stx_ino,
                            .cached_size = status.stx_size};
  return S_ISREG(status.stx_mode) && status.stx_dev_major == 0;  // FUSE has no block device.
}

int send_request(int descriptor, struct leasefs_intercept_request* request) {
  request->version = LEASEFS_INTERCEPT_VERSION;
  request->time = -1;
  const int64_t start_time = read_clock();
  if (syscall(SYS_ioctl, descriptor, LEASEFS_INTERCEPT_IOCTL, request) != 0) return errno;
  return start_time <= request->time && request->time <= read_clock() ? 0 : ENOTTY;
}

static int send_size_request(int descriptor, enum leasefs_intercept_operation operation) {
  const int saved_errno = errno;
  struct OpenFile file;
  struct leasefs_intercept_request request = {.operation = operation};
  const int error_number =
      identify_file(descriptor, &file) ? send_request(descriptor, &request) : ENOTTY;
  errno = saved_errno;
  return error_number;
}

int update_cached_size(int descriptor) {
  return send_size_request(descriptor, LEASEFS_INTERCEPT_UPDATE_SIZE);
}

void update_cached_size_uninterruptibly(int descriptor) {
  while (update_cached_size(descriptor) == EINTR) {
  }
}

void prepare_mapping(int descriptor) {
  while (send_size_request(descriptor, LEASEFS_INTERCEPT_PREPARE_MAPPING) == EINTR) {
  }
}

int64_t read_clock(void) {
  return leasefs_read_machine_time();
}
