"""Settings as people mistype them, restricted kernels, and the links of the manual."""

import contextlib
import os
import re
import socket
import urllib.request
from pathlib import Path

import pytest
import seccomp

SOURCE_DIRECTORY = Path(__file__).parents[2]


@pytest.mark.parametrize("node, key, value, cause", [
    ("ds0", "capacity", 500, "add a unit"),
    ("ds0", "data_dir", "", "the path is empty"),
    ("mds0", "lease", "1ms", "lease is 0.001 s"),
    ("mds0", "failure_timeout", "0", "failure_timeout is 0 s"),
])
def test_unusable_setting_is_refused_with_its_cause(cluster, node, key, value, cause):
    with pytest.raises(AssertionError, match=cause):
        cluster.reconfigure_node(node, **{key: value})
    cluster.expect_exit(node)


def test_idle_connections_do_not_block_the_metrics(cluster):
    address = cluster.read_node_config("ds0")["metrics_address"]
    host, port = address.split(":")
    with contextlib.ExitStack() as stack:
        for _ in range(16):
            stack.enter_context(socket.create_connection((host, int(port))))
        with urllib.request.urlopen(f"http://{address}/metrics", timeout=20) as reply:
            assert b"leasefs_data_used_bytes" in reply.read()


def test_usage_that_exceeds_64_bits_is_an_error(cluster):
    mount = cluster.mount()
    for index in range(6):
        with open(mount.path / f"sparse{index}", "wb") as file:
            file.truncate(3 << 60)
        result = cluster.run_command("du", "--json", check=False)
        if index < 5:
            assert f'"size_bytes":{(index + 1) * (3 << 60)}' in result.stdout
    assert result.returncode != 0 and "16 EiB" in result.stderr


def disable_io_uring():
    """Has the effect of the sysctl kernel.io_uring_disabled on this process and its children."""
    system_call_filter = seccomp.SyscallFilter(seccomp.ALLOW)
    system_call_filter.add_rule(seccomp.ERRNO(1), "io_uring_setup")
    system_call_filter.load()


def test_data_servers_run_without_io_uring(cluster, work_directory):
    nodes = cluster.list_nodes("ds")
    content = os.urandom(9_000_001)
    (work_directory / "source").write_bytes(content)
    for arguments in (["put", work_directory / "source", "/file"],
                      ["get", "/file", work_directory / "copy"]):
        cluster.kill_nodes(*nodes)
        cluster.start_all_nodes(preexec_fn=disable_io_uring)
        cluster.run_command(*arguments)
    assert (work_directory / "copy").read_bytes() == content
    assert all("disk I/O runs on threads" in cluster.read_log(node) for node in nodes)


def list_anchors(path):
    headings = re.findall(r"^#+ (.*)$", path.read_text(), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def test_links_of_the_manual_stay_within_the_packaged_files():
    pages = [*SOURCE_DIRECTORY.glob("*.md"), *SOURCE_DIRECTORY.glob("docs/**/*.md"),
             *SOURCE_DIRECTORY.glob("journal/**/*.md")]
    packaged_paths = {*pages, *SOURCE_DIRECTORY.glob("*/figures/*"),
                      SOURCE_DIRECTORY / "docs", SOURCE_DIRECTORY / "journal"}
    links = [(page, target, anchor) for page in pages
             for target, anchor in re.findall(r"\]\((?!http)([^)#]*)#?([^)]*)\)", page.read_text())]
    dead_links = []
    for page, target, anchor in links:
        path = (page.parent / target).resolve() if target else page
        if path not in packaged_paths or (anchor and anchor not in list_anchors(path)):
            dead_links.append(f"{page.name}: {target}#{anchor}")
    assert links and not dead_links


@pytest.mark.parametrize("pattern, max_word_count", [("README.md", 1000), ("docs/*.md", 12000)])
def test_manual_stays_within_its_word_limit(pattern, max_word_count):
    word_count = sum(len(page.read_text().split()) for page in SOURCE_DIRECTORY.glob(pattern))
    assert 0 < word_count <= max_word_count


@pytest.mark.parametrize("version, prefix", [("3.5.30", "--experimental-"), ("3.6.0", "--"),
                                             ("3.10.1", "--")])
def test_etcd_flag_follows_the_version(cluster, work_directory, version, prefix):
    program = work_directory / "etcd-mock"
    program.write_text(f'#!/bin/sh\necho "etcd Version: {version}"\nprintf "%s\\n" "$@"\n')
    program.chmod(0o755)
    directory_option = f"--data-dir={work_directory / 'member'}"
    cluster.run_command("etcd", "init", directory_option)
    result = cluster.run_command("etcd", "run", directory_option, "--program", program,
                                 "--name=a", "--members=a=127.0.0.1:1:2",
                                 "--key-file", cluster.directory / "server.key")
    flags = [flag for flag in result.stdout.split() if "san-verification" in flag]
    assert flags == [prefix + "peer-skip-client-san-verification"]
