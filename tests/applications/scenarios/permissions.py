"""Owners and modes. These scenarios need root, to act as other users."""

import errno
import os

from applications.system_calls import expect_error, fork_function, wait_for_children

OWNER_ID, OTHER_ID, GROUP_ID = 50001, 50002, 50003


def run_as_user(user_id, directory, function, group_ids=()):
    def run_child():
        os.chdir(directory)
        os.setgroups(group_ids)
        os.setgid(user_id)
        os.setuid(user_id)
        function()

    wait_for_children(fork_function(run_child))


def expect_refusal(function, *arguments):
    with expect_error(errno.EACCES, errno.EPERM):
        function(*arguments)


def check_file_modes(first, second):
    first.chmod(0o1777)
    run_as_user(OWNER_ID, first, lambda: os.write(os.open("file", os.O_CREAT | os.O_WRONLY, 0o440),
                                                  b"written through a read-only mode"))
    assert (second / "file").stat().st_uid == OWNER_ID
    assert (second / "file").read_bytes() == b"written through a read-only mode"
    os.chown(first / "file", -1, GROUP_ID)
    for call in [(os.open, "file", os.O_RDONLY), (os.chmod, "file", 0o777), (os.unlink, "file"),
                 (os.truncate, "file", 0), (os.chown, "file", OTHER_ID, -1)]:
        run_as_user(OTHER_ID, second, lambda: expect_refusal(*call))
    run_as_user(OTHER_ID, second, lambda: os.open("file", os.O_RDONLY), [GROUP_ID])


def check_directory_modes(first, second):
    (first / "private").mkdir()
    (first / "private/file").touch()
    run_as_user(OTHER_ID, second, lambda: os.stat("private/file"))
    (first / "private").chmod(0o700)
    for call in [(os.stat, "private/file"), (os.listdir, "private"), (os.mkdir, "new")]:
        run_as_user(OTHER_ID, second, lambda: expect_refusal(*call))


def check_fifo_mode(first, second):
    os.mkfifo(first / "fifo", 0o600)
    run_as_user(OTHER_ID, second, lambda: expect_refusal(os.open, "fifo", os.O_RDWR))


def check_write_clears_set_user_id(first, second):
    (first / "program").touch()
    (first / "program").chmod(0o6777)
    run_as_user(OTHER_ID, second, lambda: os.write(os.open("program", os.O_WRONLY), b"changed"))
    assert (first / "program").stat().st_mode & 0o7777 == 0o777
