"""A sparse file whose writes are all committed cannot be copied after SIGTERM of its writer's
mount."""
import os
from exits_support import IS_CONTROL, add_mount, run_script, start_cluster
from harness import BINARY, MIB, format_result, log_line, run_command


def check_copies():
    with start_cluster("--lease", "3s") as cluster:
        (first, daemon), (second, _) = add_mount(cluster, "first"), add_mount(cluster, "second")
        descriptor = os.open(f"{first}/new", os.O_RDWR | os.O_CREAT)
        os.posix_fallocate(descriptor, 0, 4 * MIB)
        os.pwrite(descriptor, b"D" * MIB, 0)
        os.pwrite(descriptor, b"E" * MIB, 2 * MIB)
        os.fsync(descriptor)
        if IS_CONTROL:
            os.close(descriptor)
        daemon.terminate()
        daemon.wait(30)
        expected, has_bug = open(f"{second}/new", "rb").read(), False
        for command in [
            "cp new copy",
            "cat new > copy",
            "install new copy",
            "tar -Scf - new | tar -xOf - > copy",
            "rsync -IS new copy",
            f"{BINARY} get --config {cluster.config} /new ../local && cp ../local copy",
        ]:
            open(f"{second}/copy", "w").write("old")
            result = run_command("sh", "-c", command, cwd=second)
            content = open(f"{second}/copy", "rb").read()
            log_line(
                command[-40:],
                format_result(result),
                f"target_size={len(content)} is_equal={content == expected}",
            )
            has_bug |= content != expected
        log_line("fsck", format_result(cluster.run_cli("fsck"), 600))
        return has_bug


run_script(check_copies)
