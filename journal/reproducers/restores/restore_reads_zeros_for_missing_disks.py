"""After a restore, a stripe whose mirrors are on missing disks reads as zeros, and fsck passes.

The file was empty at the backup. Two data servers start with one of their two disks unmounted.
With --empty, they have one disk each, which is replaced. With --drain, they are dead and drained.
--control leaves both stopped, which gives an error.
"""
import os
import shutil
import sys
import time

from harness import MIB, log_line, run_command
from operator_support import IS_CONTROL, run_reproducer
from restore_support import require_success


def mount_disk(cluster, name):
    """Returns the mount point of a bind mount of a new tmpfs."""
    device_path, path = (f"{cluster.directory}/{name}/{entry}" for entry in ("device", "disk"))
    for directory in (device_path, path):
        os.mkdir(directory)
    require_success(run_command("mount", "-t", "tmpfs", "-o", "size=1G", "tmpfs", device_path))
    require_success(run_command("mount", "--bind", device_path, path))
    cluster.disk_paths += [path, device_path]
    return path


def set_disks(cluster, name, disks):
    cluster.stop_nodes(name)
    cluster.write_option(name, "data_dir", [f"{cluster.directory}/{name}/{d}" for d in disks])
    cluster.start_nodes(name)
    assert cluster.wait_until_redundant()


def check_missing_disks(cluster):
    cluster.set_operation_timeout("15s")
    has_two_disks = not IS_CONTROL and not {"--empty", "--drain"} & set(sys.argv)
    for name in cluster.list_nodes("ds") if has_two_disks else []:
        mount_disk(cluster, name)
        set_disks(cluster, name, ["disk"])
    cluster.put_file("/file", b"", "--stripe-count", 4)
    backup_path = cluster.take_backup()
    content = cluster.write_range("/file", 0, os.urandom(8 * MIB))
    time.sleep(2)
    names = cluster.get_layout("/file")["stripes"][0]["servers"]
    for name in names if has_two_disks else []:
        set_disks(cluster, name, ["disk", "second"])
    cluster.restore_backup(backup_path)
    for name in names:
        if has_two_disks:
            require_success(run_command("umount", f"{cluster.directory}/{name}/disk"))
        elif "--empty" in sys.argv:
            shutil.rmtree(f"{cluster.directory}/{name}/data")
    stopped_names = names if IS_CONTROL or "--drain" in sys.argv else []
    cluster.start_nodes("mds0", *(n for n in cluster.list_nodes("ds") if n not in stopped_names))
    for name in names if "--drain" in sys.argv else []:
        require_success(cluster.run_cli("drain", name))
    has_passed = cluster.wait_for_fsck(15)
    difference = cluster.compare_file("/file", content)
    log_line(cluster.format_status())
    return (difference is None or difference.startswith("error"), "the saved bytes or an error",
            f"{difference or 'the saved bytes'}; fsck {'passes' if has_passed else 'fails'}")


run_reproducer(check_missing_disks, "--data-servers", 5, "--metadata-servers", 1,
               "--repair-delay", "2s")
