"""A restore shows no user any byte that the backup did not show that user."""

import os
import struct
import time

import pytest

from cluster.restores import (StartCluster, get_file_id, get_lost_causes, list_lost_files,
                              restore_cluster, take_backup, wait_until_fsck_passes)
from cluster.test_archive import start_archiver, wait_until_archived
from support.users import KeyHolder, expect_command_error, needs_root, run_as_user

OWNER, OTHER_USER = 2000, 2001
ACL_ATTRIBUTE = "system.posix_acl_access"
# user::rw-, user:OTHER_USER:r--, group::r--, mask::r--, other::---
ACL = struct.pack("<I" + "HHi" * 5, 2, 1, 6, -1, 2, 4, OTHER_USER, 4, 4, -1, 16, 4, -1, 32, 0, -1)


@needs_root
def test_bytes_from_after_a_restriction_stay_private(start_cluster: StartCluster) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1)
    cluster.run_command("trash", "set", "/", "--retention", "1h")
    mount = cluster.mount()
    root = mount.path
    for name, mode, user_id in [("public", 0o755, OWNER), ("closed", 0o755, OWNER),
                                ("other", 0o700, OTHER_USER), ("private", 0o700, OWNER)]:
        (root / name).mkdir(mode)
        os.chown(root / name, user_id, user_id)
    names = ["public/chmod", "public/chown", "public/moved", "public/linked", "public/trashed",
             "public/program", "closed/file", "other/moved"]
    for name in [*names, "public/unchanged"]:
        (root / name).write_text("public")
        os.chown(root / name, OTHER_USER, OTHER_USER)
    for name in ("public/chown", "public/unchanged"):
        os.setxattr(root / name, ACL_ATTRIBUTE, ACL)
    (root / "public/program").chmod(0o6755)
    (root / "public/second_name").hardlink_to(root / "public/linked")
    (root / "public/trashed").unlink()
    backup_path = take_backup(cluster)

    cluster.run_command("undelete", "/public/trashed")
    (root / "public/chmod").chmod(0)
    os.chown(root / "public/chown", OWNER, OWNER)
    os.removexattr(root / "public/chown", ACL_ATTRIBUTE)
    (root / "closed").chmod(0o700)
    (root / "public/second_name").unlink()
    paths = [root / name for name in ("public/chmod", "public/chown", "public/program",
                                      "closed/file", "private/created")]
    for name in ("public/moved", "public/linked", "public/trashed", "other/moved"):
        paths.append((root / name).rename(root / "private" / name.replace("/", "_")))
    for path in paths:
        path.write_text("secret")
    mount.unmount()
    wait_until_fsck_passes(cluster)
    restore_cluster(cluster, backup_path)

    root = cluster.mount().path
    assert [path.name for path in root.rglob("*") if path.is_file()] == ["unchanged"]
    assert run_as_user(OTHER_USER, "cat", root / "public/unchanged").stdout == "public"
    assert os.getxattr(root / "public/unchanged", ACL_ATTRIBUTE) == ACL
    assert not cluster.run_json_command("trash", "list", "/")["entries"]
    assert sorted(get_lost_causes(cluster)) == sorted(f"/{name}" for name in names)
    lost_files = list_lost_files(cluster)
    assert {file["owner"] for file in lost_files.values()} == {"", f"{OTHER_USER}:{OTHER_USER}"}
    for key_name in ("client-1", f"user-{OTHER_USER}"):
        holder, file_id = KeyHolder(cluster, key_name), min(lost_files)
        for arguments in (["list"], ["recover", file_id, "/taken"], ["remove", file_id]):
            expect_command_error(holder, "operator key", "lost-found", *arguments)
    for file_id in lost_files:
        cluster.run_command("lost-found", "recover", file_id, f"/public/{file_id}")
        path = root / f"public/{file_id}"
        assert (path.stat().st_mode, path.stat().st_uid, path.stat().st_gid) == (0o100600, 0, 0)
        assert path.read_text() == "secret" and ACL_ATTRIBUTE not in os.listxattr(path)
        assert "Permission denied" in run_as_user(OTHER_USER, "cat", path).stderr


@needs_root
def test_restriction_of_an_unwritten_file_is_not_undone(start_cluster: StartCluster) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1)
    mount = cluster.mount()
    root, restricted_names = mount.path, ["acl", "chgrp", "chmod", "chown", "no_acl"]
    for name in [*restricted_names, "touched", "widened"]:
        (root / name).write_text("secret")
        (root / name).chmod(0o640)
    os.setxattr(root / "no_acl", ACL_ATTRIBUTE, ACL)
    backup_path = take_backup(cluster)
    os.setxattr(root / "acl", ACL_ATTRIBUTE, ACL)
    os.removexattr(root / "no_acl", ACL_ATTRIBUTE)
    os.chown(root / "chgrp", -1, OWNER)
    os.chown(root / "chown", OWNER, -1)
    (root / "chmod").chmod(0o600)
    (root / "widened").chmod(0o644)
    (root / "touched").touch()
    mount.unmount()
    later_backup_path = take_backup(cluster, "later.backup")
    wait_until_fsck_passes(cluster)

    restore_cluster(cluster, backup_path)
    assert get_lost_causes(cluster) == {f"/{name}": "changed" for name in restricted_names}
    restore_cluster(cluster, later_backup_path)
    assert not list_lost_files(cluster)
    path = cluster.mount().path / "chmod"
    assert (path.read_text(), path.stat().st_mode) == ("secret", 0o100600)


def test_lost_found_shows_the_mode_without_the_mask_of_an_acl(start_cluster: StartCluster) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1)
    mount = cluster.mount()
    (mount.path / "file").write_text("secret")
    # user::rw-, user:OTHER_USER:rw-, group::---, mask::rw-, other::---
    os.setxattr(mount.path / "file", ACL_ATTRIBUTE, struct.pack(
        "<I" + "HHi" * 5, 2, 1, 6, -1, 2, 6, OTHER_USER, 4, 0, -1, 16, 6, -1, 32, 0, -1))
    backup_path = take_backup(cluster)
    (mount.path / "file").write_text("changed")
    mount.unmount()
    wait_until_fsck_passes(cluster)
    restore_cluster(cluster, backup_path)
    assert [file["mode"] for file in list_lost_files(cluster).values()] == ["0600"]


@needs_root
@pytest.mark.parametrize("is_archived", [False, True])
def test_restriction_of_a_directory_protects_its_older_bytes_once_it_is_archived(
        start_cluster: StartCluster, is_archived: bool) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1)
    mount = cluster.mount()
    (mount.path / "closed").mkdir(0o755)
    for name in ("unchanged", "changed"):
        (mount.path / "closed" / name).write_text("public")
    backup_path = take_backup(cluster)
    (mount.path / "closed").chmod(0o700)
    if is_archived:
        backup_path = cluster.directory / "archive"
        archiver = start_archiver(cluster)
        wait_until_archived(cluster)
        archiver.kill()
    (mount.path / "closed/changed").write_text("secret")
    mount.unmount()
    wait_until_fsck_passes(cluster)
    restore_cluster(cluster, backup_path)
    root = cluster.mount().path
    result = run_as_user(OTHER_USER, "cat", root / "closed/unchanged", root / "closed/changed")
    assert result.stdout == ("" if is_archived else "public")


def test_trash_entry_gets_its_retention_anew_unless_it_was_purged(
        start_cluster: StartCluster) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1)
    retention_seconds = 10
    cluster.run_command("trash", "set", "/", "--retention", f"{retention_seconds}s")
    for path in ("/undeleted", "/purged"):
        cluster.run_command("put", "-", path, input="saved")
    purged_id = get_file_id(cluster, "/purged")
    cluster.run_command("rm", "/undeleted", "/purged")
    backup_path = take_backup(cluster)
    cluster.run_command("undelete", "/undeleted")
    time.sleep(retention_seconds)
    cluster.wait_for_status(lambda _: not list(cluster.directory.glob(f"ds*/data/{purged_id}-*")),
                            "the purged file has no replica")

    restore_cluster(cluster, backup_path)
    time.sleep(2)  # Expired entries would be purged by now.
    assert get_lost_causes(cluster) == {"/purged": "incomplete"}
    cluster.run_command("undelete", "/undeleted")
    assert cluster.run_command("get", "/undeleted", "-").stdout == "saved"


def test_lost_file_leaves_the_quota_of_its_directory(
        start_cluster: StartCluster) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1)
    cluster.run_command("mkdir", "/project")
    cluster.run_command("quota", "set", "--directory", "/project", "--bytes", "1G")
    cluster.run_command("put", "-", "/project/file", input="older")
    backup_path = take_backup(cluster)
    cluster.start_client().write_file("/project/file", b"newer")
    wait_until_fsck_passes(cluster)
    restore_cluster(cluster, backup_path)
    [quota] = cluster.run_json_command("quota", "show", "--directory", "/project")["quotas"]
    assert (quota["used_bytes"], quota["file_count"]) == (0, 0)
