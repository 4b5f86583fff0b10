"""Makes random system calls on a few names from several threads, until it is killed.

Usage: python3 -m applications.random_calls DIRECTORY SEED
"""

import contextlib
import ctypes
import fcntl
import mmap
import os
import random
import signal
import sys
import threading
import time

THREAD_COUNT = 3
FILE_NAMES = ["a", "b", "x/y/z/c", "x/y/z/d"]
MAX_OFFSET = 64 << 10
OPEN_FLAGS = [os.O_RDONLY, os.O_RDWR, os.O_RDWR | os.O_TRUNC, os.O_WRONLY | os.O_APPEND,
              os.O_RDWR | os.O_SYNC, os.O_RDWR | os.O_DIRECT]
LOCK_OPERATIONS = [fcntl.LOCK_SH, fcntl.LOCK_EX, fcntl.LOCK_EX | fcntl.LOCK_NB, fcntl.LOCK_UN]
LIBC = ctypes.CDLL(None)


def store_through_mapping(descriptor):
    """The kernel does the store, so a concurrent truncate causes EFAULT instead of SIGBUS."""
    with mmap.mmap(descriptor, 0) as mapping, open("/dev/urandom", "rb", buffering=0) as source:
        source.readinto(mapping)


def use_descriptor(generator, descriptor, other_descriptor):
    offset, size = generator.randrange(MAX_OFFSET), generator.choice([1, 4096, 40000])
    generator.choice([
        lambda: os.pwrite(descriptor, generator.randbytes(size), offset),
        lambda: os.write(descriptor, generator.randbytes(size)),
        lambda: os.pread(descriptor, size, offset),
        lambda: os.copy_file_range(descriptor, other_descriptor, size, 0, 0),
        lambda: os.sendfile(other_descriptor, descriptor, 0, size),
        lambda: os.fstat(descriptor),
        lambda: os.fsync(descriptor),
        lambda: os.ftruncate(descriptor, offset),
        lambda: os.posix_fallocate(descriptor, offset, size),
        lambda: os.lseek(descriptor, 0, generator.choice([os.SEEK_END, os.SEEK_HOLE])),
        lambda: os.close(os.dup(descriptor)),
        lambda: LIBC.flock(descriptor, generator.choice(LOCK_OPERATIONS)),  # A signal ends it.
        lambda: fcntl.lockf(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB, size, offset),
        lambda: store_through_mapping(descriptor),
    ])()


def use_name(generator):
    name, other_name = generator.sample(FILE_NAMES, 2)
    generator.choice([
        lambda: os.stat(name),
        lambda: os.chmod(name, generator.choice([0o644, 0o4755])),
        lambda: os.utime(name),
        lambda: os.truncate(name, generator.randrange(MAX_OFFSET)),
        lambda: os.rename(name, other_name),
        lambda: os.link(name, other_name),
        lambda: os.unlink(name),
        lambda: os.setxattr(name, "user.key", b"value"),
        lambda: os.listxattr(name),
        lambda: os.listdir(os.path.dirname(name) or "."),
        lambda: os.statvfs(name),
    ])()


def make_calls(generator, descriptors):
    while True:
        with contextlib.suppress(OSError, ValueError):
            descriptor, other_descriptor = generator.sample(descriptors, 2)
            fraction = generator.random()
            if fraction < 0.6:
                use_descriptor(generator, descriptor, other_descriptor)
            elif fraction < 0.8:
                use_name(generator)
            else:
                new_descriptor = os.open(generator.choice(FILE_NAMES),
                                         os.O_CREAT | generator.choice(OPEN_FLAGS))
                os.dup2(new_descriptor, descriptor)
                os.close(new_descriptor)


def main():
    os.chdir(sys.argv[1])
    signal.signal(signal.SIGUSR1, lambda *_: None)
    descriptors = [os.memfd_create("unused") for _ in range(2)]
    threads = [threading.Thread(target=make_calls,
                                args=(random.Random(f"{sys.argv[2]}/{index}"), descriptors))
               for index in range(THREAD_COUNT)]
    for thread in threads:
        thread.start()
    while True:
        for thread in threads:
            time.sleep(0.1)
            signal.pthread_kill(thread.ident, signal.SIGUSR1)


if __name__ == "__main__":
    main()
