"""MT10, MT36, docs/posix.md: a write with hidden flags is refused only at the cached size, and
succeeds when it is repeated.
Trigger: one machine, no fault or race. A program replaces a file with O_TRUNC and keeps that
descriptor. It writes the file through a second one with io_uring, and then rewrites its header.
In the control, the first descriptor is closed before. Needs gcc and liburing.
Expected: the header is written. Got: EINTR from every attempt.
"""
import os
import subprocess

from mount_support import IS_CONTROL, run_check, save_bytes

SOURCE = r"""
#include <liburing.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static struct io_uring ring;

static int write_at_start(int descriptor, unsigned size) {
  static char bytes[4096];
  memset(bytes, 'a' + size % 26, size);
  io_uring_prep_write(io_uring_get_sqe(&ring), descriptor, bytes, size, 0);
  io_uring_submit_and_wait(&ring, 1);
  struct io_uring_cqe* completion;
  io_uring_wait_cqe(&ring, &completion);
  const int result = completion->res;
  io_uring_cqe_seen(&ring, completion);
  return result;
}

int main(int argument_count, char** arguments) {
  const int descriptor = open(arguments[1], O_RDWR);
  if (io_uring_queue_init(4, &ring, 0) != 0 || write_at_start(descriptor, 4096) != 4096) return 2;
  int result = -1;
  for (int attempt = 0; attempt < 50 && result < 0; ++attempt) {
    usleep(100000);
    result = write_at_start(descriptor, 8);
  }
  printf("%s", result < 0 ? strerror(-result) : "success");
}
"""


def check_overwrite(testbed):
    path, program = f"{testbed.add_mount()}/output", f"{testbed.directory}/writer"
    subprocess.run(["gcc", "-D_GNU_SOURCE", "-xc", "-", "-o", program, "-luring"], input=SOURCE,
                   text=True, check=True)
    save_bytes(path, b"previous run")
    # A child would close its copy of the descriptor, so the program starts first.
    writer = subprocess.Popen(["sh", "-c", 'read line; exec "$0" "$1"', program, path], text=True,
                              stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC)
    if IS_CONTROL:
        os.close(descriptor)
    result = writer.communicate("\n")[0]
    assert writer.returncode == 0
    return result == "success", "success within 50 attempts in 5 s", result


run_check(check_overwrite)
