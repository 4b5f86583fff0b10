"""fcntl and flock locks. `first`, `second` and `third` are one directory on three mounts."""

import concurrent.futures
import errno
import fcntl
import os
import signal
import struct
import subprocess

from applications.system_calls import (expect_error, fork_function, open_descriptor, start_script,
                                       wait_for_children, wait_for_scripts)

TRY_EXCLUSIVE = fcntl.LOCK_EX | fcntl.LOCK_NB
FLOCK_LAYOUT = "hhqqi4x"
WRITE_LOCK_REQUEST = struct.pack(FLOCK_LAYOUT, fcntl.F_WRLCK, os.SEEK_SET, 0, 0, 0)


def set_description_lock(descriptor, _operation):
    fcntl.fcntl(descriptor, fcntl.F_OFD_SETLK, WRITE_LOCK_REQUEST)


def get_conflict(descriptor):
    return struct.unpack(FLOCK_LAYOUT, fcntl.fcntl(descriptor, fcntl.F_GETLK, WRITE_LOCK_REQUEST))


def check_record_lock_ranges(first, second):
    with open_descriptor(first / "file") as holder, open_descriptor(second / "file") as contender:
        fcntl.lockf(holder, TRY_EXCLUSIVE, 10, 100)
        fcntl.lockf(contender, TRY_EXCLUSIVE, 0, 110)
        with expect_error(errno.EAGAIN):
            fcntl.lockf(contender, fcntl.LOCK_SH | fcntl.LOCK_NB, 1, 109)
        assert get_conflict(contender)[:4] == (fcntl.F_WRLCK, os.SEEK_SET, 100, 10)
        fcntl.lockf(holder, fcntl.LOCK_UN, 1, 109)
        fcntl.lockf(contender, TRY_EXCLUSIVE, 1, 109)


def check_conflict_names_only_a_process_of_the_same_machine(first, second):
    def check_process_id(directory, expected_id):
        with open_descriptor(directory / "file") as contender:
            assert get_conflict(contender)[4] == expected_id

    with open_descriptor(first / "file") as holder:
        fcntl.lockf(holder, TRY_EXCLUSIVE)
        wait_for_children(fork_function(check_process_id, first, os.getpid()),
                          fork_function(check_process_id, second, 0))


def check_locks_are_free_when_close_returns(first, second):
    for set_lock in [fcntl.lockf, fcntl.flock, set_description_lock]:
        for directory in [first, second] * 30:
            with open_descriptor(directory / set_lock.__name__) as descriptor:
                set_lock(descriptor, TRY_EXCLUSIVE)


def check_flock_belongs_to_the_description(first, second):
    with open_descriptor(first / "file") as holder, open_descriptor(second / "file") as contender:
        subprocess.run(["flock", "--shared", str(holder)], pass_fds=[holder], check=True)
        os.close(os.dup(holder))
        with expect_error(errno.EAGAIN):
            fcntl.flock(contender, TRY_EXCLUSIVE)
        fcntl.flock(contender, fcntl.LOCK_SH | fcntl.LOCK_NB)
        fcntl.flock(holder, fcntl.LOCK_UN)
        fcntl.flock(contender, TRY_EXCLUSIVE)


def check_description_lock_ends_with_the_last_close(first, second):
    with open_descriptor(second / "file") as contender:
        with open_descriptor(first / "file") as holder:
            set_description_lock(holder, TRY_EXCLUSIVE)
            os.close(os.dup(holder))
            with expect_error(errno.EAGAIN):
                fcntl.lockf(contender, TRY_EXCLUSIVE)
        for _ in range(200):
            assert get_conflict(contender)[0] == fcntl.F_UNLCK
            with open_descriptor(first / "file") as holder:
                set_description_lock(holder, TRY_EXCLUSIVE)
            fcntl.lockf(contender, TRY_EXCLUSIVE)
            fcntl.lockf(contender, fcntl.LOCK_UN)
            with open_descriptor(first / "file") as holder:
                set_description_lock(holder, TRY_EXCLUSIVE)


def check_counter_under_lock(first, second, third):
    (first / "counter").write_bytes(b"%8d" % 0)
    wait_for_scripts(*[start_script("""
        descriptor = os.open(sys.argv[1], os.O_RDWR)
        for _ in range(20):
            fcntl.lockf(descriptor, fcntl.LOCK_EX)
            os.pwrite(descriptor, b"%8d" % (int(os.pread(descriptor, 8, 0)) + 1), 0)
            fcntl.lockf(descriptor, fcntl.LOCK_UN)
        """, directory / "counter") for directory in [first, second, third] * 2])
    assert int((first / "counter").read_bytes()) == 120


def check_unlock_commits_and_lock_refreshes(first, second):
    with open_descriptor(first / "file") as writer:
        with open_descriptor(second / "file", os.O_RDONLY) as reader:
            for value in [b"one", b"two", b"three"]:
                fcntl.lockf(writer, fcntl.LOCK_EX)
                os.pwrite(writer, value, 0)
                fcntl.lockf(writer, fcntl.LOCK_UN)
                fcntl.lockf(reader, fcntl.LOCK_SH)
                assert os.pread(reader, 10, 0) == value
                fcntl.lockf(reader, fcntl.LOCK_UN)


def check_signal_interrupts_a_wait(first, second):
    def raise_timeout(*_):
        raise TimeoutError(errno.ETIMEDOUT, "alarm")

    signal.signal(signal.SIGALRM, raise_timeout)
    with open_descriptor(first / "file") as holder, open_descriptor(second / "file") as contender:
        fcntl.lockf(holder, fcntl.LOCK_EX)
        with expect_error(errno.ETIMEDOUT):
            signal.setitimer(signal.ITIMER_REAL, 0.2)
            fcntl.lockf(contender, fcntl.LOCK_EX)


def check_waiters_do_not_starve_the_holder(first):
    def wait_for_lock(descriptor):
        fcntl.flock(descriptor, fcntl.LOCK_SH)
        content = os.pread(descriptor, 10, 0)
        os.close(descriptor)
        return content

    waiter_count = 200
    with concurrent.futures.ThreadPoolExecutor(waiter_count) as pool:
        with open_descriptor(first / "file") as holder:
            fcntl.flock(holder, fcntl.LOCK_EX)
            waiters = [pool.submit(wait_for_lock, os.open(first / "file", os.O_RDONLY))
                       for _ in range(waiter_count)]
            os.write(holder, b"done")
        assert [waiter.result() for waiter in waiters] == [b"done"] * waiter_count
