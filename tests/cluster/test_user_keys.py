"""A per-user key confines its holder to that user's groups and to the paths that it can search."""

import os
import pwd
import stat
import subprocess
import sys

import pytest

from cluster.workloads import expect_error
from support.client import ErrorCode, encode_bytes, make_location
from support.protocol import ManualSession, Protocol

USER = pwd.getpwnam("daemon")  # Every Debian machine has this user, with a group of its own.
UNKNOWN_USER_ID = 54321
FOREIGN_GROUP_ID = 5000


def write_user_config(cluster, user_id, **overrides):
    cluster.run_command("keygen", "--dir", cluster.directory, "--user", user_id)
    return cluster.write_client_config(key_file=f"user-{user_id}.key", **overrides)


class Caller:
    """A client that sends each request with the given credentials."""

    def __init__(self, cluster, user_id, has_user_key=True):
        self.client = cluster.start_client(
            config_path=write_user_config(cluster, user_id) if has_user_key else None)
        self.user_id = user_id
        self.group_ids = [user_id]

    def get_context(self):
        return {"credentials": {"user_id": self.user_id, "group_ids": self.group_ids}}

    def call_method(self, method, location=None, **fields):
        if location is not None:
            fields["location"] = make_location(location) if isinstance(location, str) else location
        return self.client.call_library(method, request={"context": self.get_context(), **fields})

    def open_file(self, path, access="r", **fields):
        return self.client.open_file(path, access, context=self.get_context(), **fields)

    def create_node(self, path, mode, **attributes):
        """Returns the location that names the new inode by its id."""
        file_id = self.call_method("MakeNode", path, mode=mode)["attributes"]["file_id"]
        if attributes:
            self.call_method("SetAttributes", path, **attributes)
        return {"base_id": file_id}


@pytest.fixture
def root(cluster):
    return Caller(cluster, 0, has_user_key=False)


@pytest.fixture
def user(cluster):
    return Caller(cluster, USER.pw_uid)


def test_groups_come_from_the_server(cluster, root, user):
    for path, group_id in (("/foreign", FOREIGN_GROUP_ID), ("/own", USER.pw_gid)):
        root.create_node(path, stat.S_IFDIR | 0o2770, group_id=group_id)
        root.create_node(f"{path}/file", stat.S_IFREG | 0o660)
    for caller in (Caller(cluster, UNKNOWN_USER_ID), user):
        caller.group_ids = [FOREIGN_GROUP_ID]
        with expect_error(ErrorCode.ACCESS_DENIED):
            caller.open_file("/foreign/file")
        with expect_error(ErrorCode.ACCESS_DENIED):
            caller.call_method("Remove", "/foreign/file")
        path = f"/file{caller.user_id}"
        attributes = caller.call_method("MakeNode", path, mode=stat.S_IFREG | 0o2755)["attributes"]
        assert attributes["group_id"] != FOREIGN_GROUP_ID
        with expect_error(ErrorCode.NOT_PERMITTED):
            caller.call_method("SetAttributes", path, group_id=FOREIGN_GROUP_ID)
    assert attributes["group_id"] == USER.pw_gid
    user.open_file("/own/file", "rw").close()

    # Nor can a user leave a group that the permission bits exclude.
    root.create_node("/excluded", stat.S_IFREG | 0o606, group_id=USER.pw_gid)
    with expect_error(ErrorCode.ACCESS_DENIED):
        user.open_file("/excluded")


def test_path_that_starts_at_an_inode_needs_search_permission(root, user):
    root.create_node("/private", stat.S_IFDIR | 0o700)
    directory = root.create_node("/private/directory", stat.S_IFDIR | 0o777)
    file = root.create_node("/private/directory/file", stat.S_IFREG | 0o666)
    user.create_node("/own", stat.S_IFREG | 0o666)
    entry = {**directory, "path": encode_bytes("file")}
    name = encode_bytes("user.name")
    requests = [
        ("Stat", {"location": file}), ("Stat", {"location": entry}),
        ("Stat", {"location": {**file, "access_proof": encode_bytes(bytes(16))}}),
        ("ReadDirectory", {"location": directory}),
        ("SetAttributes", {"location": file, "size": 0}),
        ("SetExtendedAttribute", {"location": file, "name": name, "value": name}),
        ("GetExtendedAttributes", {"location": file}),
        ("MakeNode", {"location": {**directory, "path": name}, "mode": stat.S_IFIFO}),
        ("Link", {"source": file, "target": make_location("/link")}),
        ("Rename", {"source": make_location("/own"), "target": {
            **directory, "path": encode_bytes("moved")}}),
        ("Remove", {"location": entry})]
    for method, fields in requests:
        with expect_error(ErrorCode.ACCESS_DENIED):
            user.call_method(method, **fields)
    with expect_error(ErrorCode.ACCESS_DENIED):
        user.open_file("", location=file)
    with expect_error(ErrorCode.ACCESS_DENIED):
        Protocol(user.client).call_metadata_server("DescribeLayout", {"location": file})

    root.call_method("SetAttributes", "/private", mode=0o711)
    user.open_file("", location=file).close()
    for method, fields in requests:
        user.call_method(method, **fields)


def test_hard_link_and_open_handle_give_access_until_they_end(cluster, root, user):
    root.create_node("/private", stat.S_IFDIR | 0o700)
    file = root.create_node("/private/file", stat.S_IFREG | 0o666)
    root.call_method("Link", source=file, target=make_location("/link"))
    with user.open_file("", "rw", location=file):
        root.call_method("Remove", "/link")
        user.call_method("Stat", file)
    cluster.wait_for_status(lambda status: status["layout_count"] == 0, "the file is closed")
    with expect_error(ErrorCode.ACCESS_DENIED):
        user.call_method("Stat", file)


def test_access_proof_is_valid_for_one_inode_and_client(cluster, root, user):
    root.create_node("/parent", stat.S_IFDIR | 0o755)
    first, second = (root.create_node(f"/parent/{name}", stat.S_IFDIR | 0o755) for name in "ab")
    proof = {"access_proof": user.call_method("Stat", first)["attributes"]["access_proof"]}
    root.call_method("SetAttributes", "/parent", mode=0o700)
    user.call_method("Stat", {**first, **proof})
    for caller, location in ((user, second), (Caller(cluster, USER.pw_uid), first)):
        with expect_error(ErrorCode.ACCESS_DENIED):
            caller.call_method("Stat", {**location, **proof})


def test_other_requests_reveal_and_block_nothing(root, user):
    root.create_node("/listed", stat.S_IFDIR | 0o744)
    root.open_file("/listed/file", "w").close()
    attributes = user.call_method("ReadDirectory", "/listed")["entries"][0]["attributes"]
    assert (attributes["mode"], int(attributes["modify_time_ns"])) == (stat.S_IFREG, 0)

    file_id = root.create_node("/program", stat.S_IFREG | 0o711, size=1234)["base_id"]
    with expect_error(ErrorCode.ACCESS_DENIED):
        user.open_file("/program", execute=True)

    protocol = Protocol(user.client)
    ManualSession(protocol)
    protocol.call_metadata_server("Open", {"location": make_location("/program")})
    request = {"file_id": file_id, "lock": {"range": {"end": 1}}}
    assert not protocol.call_metadata_server("SetLock", request).get("view")
    request["lock"]["type"] = "LOCK_TYPE_EXCLUSIVE"
    with expect_error():
        protocol.call_metadata_server("SetLock", request)


MOUNT_USER_SCRIPT = """
import os, sys
os.chdir(sys.argv[1] + "/parent/directory")
directory = os.open("subdirectory", os.O_RDONLY)
unlinked = os.open("unlinked", os.O_CREAT | os.O_RDWR)
os.unlink("unlinked")
print("ready", flush=True)
input()
assert not os.access(sys.argv[1] + "/parent/directory", os.F_OK)
with open("new", "w") as file:
    file.write("data")
os.rename("new", "moved", dst_dir_fd=directory)
assert os.listdir(directory) == ["moved"] and open("subdirectory/moved").read() == "data"
os.write(unlinked, b"data")
os.fchmod(unlinked, 0o600)
assert os.fstat(unlinked).st_size == 4
"""


@pytest.mark.skipif(os.geteuid() != 0, reason="acting as another user needs root")
def test_working_directory_and_descriptors_outlive_search_permission(cluster, root, work_directory):
    for path in ("/parent", "/parent/directory", "/parent/directory/subdirectory"):
        root.create_node(path, stat.S_IFDIR | 0o777)
    mount_path = work_directory / "mount"
    mount_path.mkdir()
    cluster.run_command("mount", "--config", write_user_config(cluster, USER.pw_uid), mount_path)
    try:
        script = f"import os; os.setgid({USER.pw_gid}); os.setuid({USER.pw_uid})\n"
        with subprocess.Popen([sys.executable, "-c", script + MOUNT_USER_SCRIPT, mount_path],
                              stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as process:
            assert process.stdout.readline() == "ready\n"
            root.call_method("SetAttributes", "/parent", mode=0o700)
            cluster.kill_nodes(cluster.get_active_metadata_server())
            process.communicate("\n", timeout=120)
        assert process.returncode == 0
    finally:
        subprocess.run(["fusermount3", "-u", "-z", mount_path], check=True)
