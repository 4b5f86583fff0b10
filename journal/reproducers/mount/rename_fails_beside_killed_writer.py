"""MT25, MT16: a rename fails with EIO only if a writer loses its lease or its writes.
Trigger: processes that write logs are killed while another machine renames their directory. Their
mount saves the writes. In the control, the processes exit by themselves.
Expected: each rename succeeds. Got: EIO, although no write was lost.
"""
import os
import signal

from mount_support import IS_CONTROL, read_file, repeat_for, run_check, start_thread


def write_log(directory_descriptor, name):
    descriptor = os.open(name, os.O_WRONLY | os.O_CREAT, 0o644, dir_fd=directory_descriptor)
    os.write(descriptor, b"line\n")
    if not IS_CONTROL:
        os.kill(os.getpid(), signal.SIGKILL)


def run_writers(testbed, directory_descriptor):
    for iteration in repeat_for(30, 300):
        testbed.wait_for_child(
            testbed.fork_function(write_log, directory_descriptor, f"log{iteration}"))


def check_renames(testbed):
    first, second = testbed.add_mount(), testbed.add_mount()
    os.mkdir(f"{first}/run0")
    thread = start_thread(run_writers, testbed, os.open(f"{first}/run0", os.O_RDONLY))
    rename_count, errors = 0, []
    while thread.is_alive():
        try:
            os.rename(f"{second}/run{rename_count}", f"{second}/run{rename_count + 1}")
            rename_count += 1
        except OSError as error:
            errors.append(error.strerror)
    for entry in os.scandir(f"{second}/run{rename_count}"):
        assert read_file(entry.path) == b"line\n"
    return not errors, "no error", f"{len(errors)} {set(errors)} and {rename_count} successes"


run_check(check_renames)
