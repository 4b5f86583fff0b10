"""The library logs only through the handler that the application sets."""

import errno
import subprocess

import pytest

from applications.interpreter import execute_successfully, start_interpreter
from support.build import LIBRARY_BUILD_DIRECTORY
from support.processes import pause_process

LIBRARY = LIBRARY_BUILD_DIRECTORY / "lib/libleasefs.so"
LOG_WARNING, LOG_ERROR = 3, 4


@pytest.mark.parametrize("min_level", [None, LOG_WARNING, LOG_ERROR])
def test_expired_lease_is_logged_only_through_the_handler(start_cluster, work_directory, min_level):
    cluster = start_cluster(lease="2s")
    with start_interpreter(work_directory / "unused", env=cluster.environment,
                           stderr=subprocess.PIPE) as interpreter:
        execute_successfully(
            interpreter, f"library = ctypes.CDLL('{LIBRARY}'); messages = []",
            "handler = ctypes.CFUNCTYPE(None, ctypes.c_long, ctypes.c_int, ctypes.c_char_p)("
            "lambda *arguments: messages.append(arguments))",
            f"assert library.leasefs_set_log_handler(handler, None, 9) == -{errno.EINVAL}",
            "client = ctypes.c_void_p()",
            "assert library.leasefs_connect(None, ctypes.byref(client)) == 0")
        if min_level:
            execute_successfully(interpreter, "assert library.leasefs_set_log_handler("
                                 f"handler, ctypes.c_long(7), {min_level}) == 0")
        with pause_process(interpreter.pid):
            cluster.wait_for_status(lambda status: status["client_count"] == 0, "the lease expires")
        expected = [(7, LOG_WARNING)] if min_level == LOG_WARNING else []
        execute_successfully(
            interpreter, "assert library.leasefs_mkdir(client, b'/directory', 0o755) == 0",
            f"assert [entry[:2] for entry in messages if b'has expired' in entry[2]] == {expected}",
            "assert library.leasefs_disconnect(client) == 0")
        assert interpreter.communicate() == ("", "")


def test_library_does_not_use_the_global_state_of_spdlog():
    symbols = subprocess.check_output(["nm", "--dynamic", "--demangle", LIBRARY], text=True)
    assert "spdlog::logger" in symbols
    for name in ["spdlog::default_logger", "spdlog::details::registry", "spdlog::set_",
                 "spdlog::get"]:
        assert name not in symbols
