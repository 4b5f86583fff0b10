"""The library with TLS across fork() and at exit, in a program that may use OpenSSL itself."""

import subprocess
import sys

import pytest

from support.build import LIBRARY_BUILD_DIRECTORY

SOURCE = """
import ctypes, os, sys, threading
if sys.argv[3] == "True":
    openssl = ctypes.CDLL("libssl.so.3", os.RTLD_GLOBAL)
    assert openssl.OPENSSL_init_ssl(ctypes.c_uint64(0), None) == 1
library = ctypes.CDLL(sys.argv[1])
data = ctypes.create_string_buffer(os.urandom(1 << 20), 1 << 20)

def open_and_write(path):
    client, file = ctypes.c_void_p(), ctypes.c_void_p()
    assert library.leasefs_connect(sys.argv[2].encode(), ctypes.byref(client)) == 0
    assert library.leasefs_open(client, path, os.O_RDWR | os.O_CREAT, 0o644, None,
                                ctypes.byref(file)) == 0
    assert library.leasefs_pwrite(file, data, ctypes.c_size_t(len(data)), ctypes.c_uint64(0)) > 0
    return client, file

def write_file(path):
    client, file = open_and_write(path)
    assert library.leasefs_close(file) == 0
    library.leasefs_disconnect(client)
"""
FORK_SOURCE = """
def write_repeatedly():
    while True:
        write_file(b"/background")

write_file(b"/first")
threading.Thread(target=write_repeatedly, daemon=True).start()
for _ in range(20):
    if (process_id := os.fork()) == 0:
        write_file(b"/child")
        os._exit(0)
    assert os.waitpid(process_id, 0)[1] == 0
os._exit(0)
"""
# The unclosed file keeps the I/O threads busy during the exit.
EXIT_SOURCE = """
client, file = open_and_write(b"/saved_at_exit")
ctypes.CDLL(None).__cxa_atexit(library.leasefs_close, file, None)
if sys.argv[3] == "True":
    openssl.OPENSSL_cleanup()
client, file = open_and_write(b"/unclosed")
for index in range(32):
    library.leasefs_pwrite(file, data, ctypes.c_size_t(len(data)), ctypes.c_uint64(index << 20))
"""


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(data_servers=2, metadata_servers=1, encryption="tls")


def run_program(cluster, source, has_initialized_openssl):
    subprocess.run([sys.executable, "-c", SOURCE + source,
                    LIBRARY_BUILD_DIRECTORY / "lib/libleasefs.so", cluster.config_path,
                    str(has_initialized_openssl)], timeout=300, check=True)


def test_child_connects_while_its_parent_uses_tls(cluster):
    run_program(cluster, FORK_SOURCE, has_initialized_openssl=False)


@pytest.mark.parametrize("has_initialized_openssl", [False, True])
def test_exit_handler_closes_a_file_while_io_threads_use_tls(cluster, has_initialized_openssl):
    run_program(cluster, EXIT_SOURCE, has_initialized_openssl)
    assert cluster.start_client().get_size("/saved_at_exit") == 1 << 20
