"""A process with an open file, in which a test executes one statement at a time."""

import subprocess

from applications.system_calls import start_script

# Executes each input line, and answers with "ok" or the name of the errno.
SOURCE = """
import errno, subprocess
descriptor = os.open(sys.argv[1], os.O_RDWR | os.O_CREAT)
libc = ctypes.CDLL(None, use_errno=True)
def call_libc(name, *arguments):
    "Unlike the os module, does not repeat a call that fails with EINTR."
    if getattr(libc, name)(*arguments) < 0:
        raise OSError(ctypes.get_errno(), name)
for line in sys.stdin:
    try:
        exec(line)
        print("ok", flush=True)
    except OSError as error:
        print(errno.errorcode[error.errno], flush=True)
"""


def start_interpreter(path, **options):
    """The variable `descriptor` of the new process has `path` open for reading and writing."""
    return start_script(SOURCE, path, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True,
                        **options)


def send_line(interpreter, line):
    print(line, file=interpreter.stdin, flush=True)


def read_result(interpreter):
    return interpreter.stdout.readline().strip()


def execute_line(interpreter, line):
    send_line(interpreter, line)
    return read_result(interpreter)


def execute_successfully(interpreter, *lines):
    for line in lines:
        result = execute_line(interpreter, line)
        assert result == "ok", f"{line} gave {result!r}"
