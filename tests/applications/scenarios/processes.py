"""Descriptors across dup, fork, exec and exit. `first` and `second` are two mounts."""

import errno
import os
import subprocess

from applications.system_calls import (expect_error, fork_function, open_descriptor, start_script,
                                       wait_for_children, wait_for_scripts)

WRITE_WITHOUT_CLOSE = """
descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT)
os.write(descriptor, b"data")
libc = ctypes.CDLL(None)
"""


def check_exit_and_exec_without_close(first, second):
    endings = ["", "os._exit(0)", "libc.exit(0)", "libc.quick_exit(0)",
               "os.execvp('true', ['true'])", "libc.execlp(b'true', b'true', None)",
               "libc.execle(b'/bin/sh', b'sh', b'-c', b'exit $STATUS', None,"
               " (ctypes.c_char_p * 2)(b'STATUS=0')); sys.exit(1)"]
    for index, ending in enumerate(endings):
        wait_for_scripts(start_script(WRITE_WITHOUT_CLOSE + ending, first / str(index)))
        assert (second / str(index)).read_bytes() == b"data", ending


def check_every_form_of_close_commits(first, second):
    closings = ["os.dup2(0, descriptor)", "os.closerange(3, 1024)", "libc.closefrom(3)",
                "libc.fdopen.restype = ctypes.c_void_p;"
                " libc.fclose(ctypes.c_void_p(libc.fdopen(descriptor, b'w')))",
                "[libc.close(number) for number in range(1023, 2, -1)]"]
    for index, closing in enumerate(closings):
        wait_for_scripts(start_script(
            f"{WRITE_WITHOUT_CLOSE}{closing}\nassert open(sys.argv[2]).read() == 'data'",
            first / str(index), second / str(index), stdin=subprocess.DEVNULL))


def check_program_may_use_every_descriptor_number(first, second):
    wait_for_scripts(start_script(WRITE_WITHOUT_CLOSE + """
for number in range(descriptor + 1, 400):
    os.write(os.dup2(descriptor, number), b".")
os.write(descriptor, b"%d" % descriptor)
""", first / "file"))
    assert (second / "file").read_bytes() == b"data" + b"." * 396 + b"3"


def check_offset_is_shared(first, second):
    with open_descriptor(first / "file") as descriptor:
        os.write(descriptor, b"parent,")
        duplicate = os.dup(descriptor)
        os.writev(duplicate, [b"dup", b"", b"licate,"])
        wait_for_children(fork_function(os.write, descriptor, b"child,"))
        subprocess.run(["printf", "stdio,"], stdout=descriptor, check=True)
        wait_for_scripts(start_script("os.write(1, b'script,')", stdout=descriptor))
        os.close(duplicate)
        os.write(descriptor, b"end")
        expected = b"parent,duplicate,child,stdio,script,end"
        os.lseek(descriptor, 2, os.SEEK_SET)
        buffers = [bytearray(4), bytearray(100)]
        assert os.readv(descriptor, buffers) == len(expected) - 2
        assert b"".join(buffers).rstrip(b"\0") == expected[2:]
        assert os.lseek(descriptor, 0, os.SEEK_CUR) == len(expected)
    assert (second / "file").read_bytes() == expected


def check_access_mode_is_enforced(first):
    with open_descriptor(first / "file", os.O_WRONLY | os.O_CREAT) as descriptor:
        os.write(descriptor, b"data")
        with expect_error(errno.EBADF):
            os.pread(descriptor, 4, 0)
        with expect_error(errno.EINVAL):
            os.pwrite(descriptor, b"data", -1)
    with open_descriptor(first / "file", os.O_RDONLY) as descriptor:
        assert os.read(descriptor, 4) == b"data"
        with expect_error(errno.EBADF):
            os.write(descriptor, b"data")


def check_reopen_refreshes_while_another_descriptor_is_open(first, second):
    (first / "file").write_bytes(b"old")
    with open_descriptor(second / "file", os.O_RDONLY) as descriptor:
        assert os.pread(descriptor, 10, 0) == b"old"
        with open_descriptor(first / "file") as writer:
            os.write(writer, b"newer")
        assert (second / "file").read_bytes() == b"newer"


def check_reader_sees_later_local_writer(first):
    (first / "file").write_bytes(b"old")
    with open_descriptor(first / "file", os.O_RDONLY) as descriptor:
        assert os.pread(descriptor, 10, 0) == b"old"
        writer = start_script(WRITE_WITHOUT_CLOSE + "print(flush=True); sys.stdin.read()",
                              first / "file", stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        with writer:
            writer.stdout.readline()
            assert os.pread(descriptor, 10, 0) == b"data"
