"""Writes a stored cluster in the formats of the current build.

Usage: PYTHONPATH=tests python3 -m formats.generate_fixture tests/formats/version_N.tar.xz

The archive has the data servers' directories, the journal's keys in etcd, a metadata backup, and a
manifest of the same operations applied to a local directory. It has no key. Never regenerate the
fixture of a released version.
"""

import base64
import json
import os
import random
import shutil
import sys
import tarfile
import tempfile
from pathlib import Path

from formats.manifest import describe_tree
from support.cluster import Cluster
from support.processes import wait_until

KIB = 1 << 10
MODIFICATION_TIME_NS = 1_700_000_000_123_456_789
# Above the number of log entries at which a data server persists a replica's index.
COMMIT_COUNT = 80
# Longer than a compressed block, so that only the archive can compress its repetitions.
NOISE_SIZE = 40 * KIB
# Limits segments to 256 KiB, so that replicas have several, with indexes.
SERVER_CAPACITY = "32MiB"


def generate_noise(tag, size):
    return (random.Random(tag).randbytes(NOISE_SIZE) * (size // NOISE_SIZE + 1))[:size]


def has_noise_on_disk(cluster, tag):
    return any(cluster.has_bytes_on_disk(node, generate_noise(tag, 2 * NOISE_SIZE))
               for node in cluster.list_nodes("ds"))


def write_range(path, offset, length, tag):
    """Writes and commits compressible bytes that identify `tag` and their position."""
    data = b"".join(b"%-7s%8x\n" % (tag.encode(), offset + start) for start in range(0, length, 16))
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT, 0o644)
    assert os.pwrite(descriptor, data[:length], offset) == length
    os.close(descriptor)


def populate_directory(views):
    """`views` are the paths of one new directory, as two clients see it."""
    directory = views[0]
    directory.mkdir(exist_ok=True)
    for index in range(COMMIT_COUNT):
        write_range(views[index % 2] / "overlapping", index * 397, 501, f"rank{index}")
    write_range(directory / "striped", 0, 600 * KIB + 7, "striped")
    (directory / "segmented").write_bytes(generate_noise("segmented", 4000 * KIB))
    os.truncate(directory / "segmented", 1500 * KIB)
    write_range(directory / "sparse", 3000 * KIB + 1, 100, "sparse")
    (directory / "truncated").write_bytes(generate_noise("old", 5000 * KIB))
    write_range(directory / "truncated", 100, 9 * KIB, "old")
    os.truncate(directory / "truncated", 1234)
    write_range(views[1] / "truncated", 5000, 100, "new")
    write_range(directory / "removed", 0, 100, "removed")
    (directory / "removed").unlink()
    (directory / "subdirectory").mkdir(0o755)
    write_range(directory / "temporary", 0, 100, "renamed")
    (directory / "temporary").rename(directory / "subdirectory/größe")
    (directory / "hard_link").hardlink_to(directory / "striped")
    (directory / "symbolic_link").symlink_to("subdirectory/größe")
    (directory / "empty").touch(0o444)
    write_range(directory / "abandoned", 0, 100, "saved")
    os.setxattr(directory / "sparse", "user.step", b"\x00\xff42")
    for path in directory.rglob("*"):
        os.utime(path, ns=(MODIFICATION_TIME_NS, MODIFICATION_TIME_NS))


def start_uncommitted_write(cluster, path):
    """Leaves a lock, an exclusive layout and an uncommitted batch. Returns their client."""
    client = cluster.start_client()
    file = client.open_file(path, "w")
    file.lock()
    file.acquire_exclusive_layout()
    file.write(0, f"uncommitted in {path}\n".encode() * 4000 + generate_noise(path, 900 * KIB))
    wait_until(lambda: has_noise_on_disk(cluster, path), "a batch is stored")
    return client


def read_journal_keys(cluster):
    """Returns the values in base64."""
    reply = json.loads(cluster.run_etcdctl("get", "--prefix", "leasefs/", "-w", "json").stdout)
    return {base64.b64decode(pair["key"]).decode(): pair.get("value", "") for pair in reply["kvs"]}


def wait_for_new_snapshot(cluster):
    for _ in range(2):  # The first one may have been captured earlier.
        manifest = read_journal_keys(cluster).get("leasefs/manifest")
        wait_until(lambda: read_journal_keys(cluster).get("leasefs/manifest") != manifest,
                   "the journal has a new snapshot")


def record_cluster(cluster, model_directory, output_directory):
    """`settled` ends up in snapshots and compacted logs, `recent` in records and unsealed logs."""
    def populate_both(name):
        cluster.run_command("mkdir", f"/{name}", "--compression", "always")
        mounts = [cluster.mount(), cluster.mount()]
        populate_directory([mount.path / name for mount in mounts])
        populate_directory([model_directory / name] * 2)
        for mount in mounts:
            mount.unmount()
        return start_uncommitted_write(cluster, f"/{name}/abandoned")

    cluster.start_all_nodes()
    populate_both("settled").process.kill()
    wait_until(lambda: not has_noise_on_disk(cluster, "old"), "the logs are compacted")
    wait_until(lambda: cluster.get_status()["client_count"] == 0, "the killed client has expired")
    wait_for_new_snapshot(cluster)
    cluster.reconfigure_node("mds0", snapshot_entries=1_000_000)

    populate_both("recent")
    cluster.run_command("metadata", "backup", "--config", cluster.directory / "mds0/config.toml",
                        output_directory / "metadata.backup")
    cluster.kill_nodes("mds0", *cluster.list_nodes("ds"))
    for node in cluster.list_nodes("ds"):
        shutil.copytree(cluster.get_disk_path(node), output_directory / node)
    for name, content in [("journal.json", read_journal_keys(cluster)),
                          ("manifest.json", describe_tree(model_directory))]:
        (output_directory / name).write_text(json.dumps(content, indent=1))


def remove_ownership(member):
    member.uid = member.gid = member.mtime = 0
    member.uname = member.gname = ""
    return member


def main():
    os.umask(0o022)
    with tempfile.TemporaryDirectory() as temporary_directory:
        root = Path(temporary_directory)
        for name in ("model", "output"):
            (root / name).mkdir()
        cluster = Cluster(root / "cluster", data_servers=3, metadata_servers=1, lease="3s",
                          stripe_unit="256K", snapshot_entries=5, capacity=SERVER_CAPACITY)
        try:
            record_cluster(cluster, root / "model", root / "output")
        finally:
            cluster.shut_down()
        with tarfile.open(sys.argv[1], "w:xz", preset=9) as archive:
            archive.add(root / "output", ".", filter=remove_ownership)


if __name__ == "__main__":
    main()
