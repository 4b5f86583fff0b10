"""One disk fault beside an open file with uncommitted writes: FAULT MIRRORS SERVERS [--full]."""
import contextlib
import errno
import os
import sys
import time
from pathlib import Path

from ledger_support import MIB, Cluster, Disk, attach_disks, run_check, run_program, start_cluster


def inject_fault(cluster: Cluster, disks: dict[str, list[Disk]], fault: str,
                 stack: contextlib.ExitStack) -> None:
    first, second = disks["ds0"]
    if fault == "read_only":
        cluster.kill_nodes("ds0")
        run_program("mount", "-o", "remount,ro", first.path)
        cluster.start_node("ds0")
    elif fault == "swap":
        for disk in first, second:
            run_program("umount", "--lazy", disk.path)
        images = first.image, second.image
        second.attach_image(images[0])
        first.attach_image(images[1])
    elif fault == "freeze":
        stack.enter_context(first.freeze_writes())
    elif fault in ("fail", "fail_two"):
        first.cut_power()
        if fault == "fail_two":
            disks["ds1"][0].cut_power()
    elif fault in ("kill", "kill_two"):
        cluster.kill_nodes("ds0", *["ds1"] * (fault == "kill_two"))
    else:
        assert fault == "power", f"invalid FAULT {fault}"
        servers = cluster.list_nodes("ds")
        for node in servers:
            cluster.pause_node(node)
        for node in servers:
            for disk in disks[node]:
                disk.cut_power()
            cluster.kill_nodes(node)
            for disk in disks[node]:
                disk.restore_power()
        cluster.start_nodes(servers)


def write_blocks(descriptor: int, content: bytearray, block_count: int) -> None:
    try:
        for _ in range(block_count):
            data = os.urandom(MIB)
            content += data[:os.write(descriptor, data)]
    except OSError as error:
        if error.errno != errno.ENOSPC or "--full" not in sys.argv:
            raise


def find_violations() -> list[str]:
    fault, mirrors, server_count = sys.argv[1:4]
    with start_cluster(data_servers=int(server_count), metadata_servers=1, mirrors=mirrors,
                       io_threads=1) as cluster, attach_disks(cluster, 2, 100 * MIB) as disks, \
            contextlib.ExitStack() as stack:
        config_path = cluster.write_client_config(operation_timeout="60s")
        mount = cluster.mount(config_path=config_path)
        descriptor, content = os.open(mount.path / "file", os.O_WRONLY | os.O_CREAT), bytearray()
        space = os.statvfs(mount.path)
        write_blocks(descriptor, content, 1000 if "--full" in sys.argv else 20)
        print(f"wrote {len(content) // MIB} MiB of {space.f_bavail * space.f_frsize // MIB}")
        inject_fault(cluster, disks, fault, stack)
        start = time.monotonic()
        try:
            write_blocks(descriptor, content, 20)
            os.close(descriptor)
            actual = Path(cluster.mount(config_path=config_path).path, "file").read_bytes()
            print(f"saved and read after {time.monotonic() - start:.1f} s", flush=True)
        except OSError as error:
            return [f"{error}: {cluster.get_client_log_path('mount0').read_text()[-700:]}"]
        cluster.wait_for_status(lambda status: status["degraded_stripe_count"] == 0,
                                "no stripe is degraded", 90)
        return ["the content differs"] * (actual != content)


if __name__ == "__main__":
    run_check(find_violations)
