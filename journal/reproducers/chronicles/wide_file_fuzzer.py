"""Fills a cluster with one wide file, kills a server and closes the file: FIRST_SEED SEED_COUNT.

Every write that returned must be saved. The seed selects the disks, the striping, the number of
writers and the distribution of the writes. --control kills no server. With --restart, a second
server is down for 3 s. --rolling restarts each server in turn instead.
"""
import concurrent.futures
import contextlib
import errno
import os
import random
import sys
import time
from typing import Any

from chronicle_support import IS_CONTROL, MIB, run_check, start_cluster
from histories_support import get_outcome
from ledger_support import run_program


def run_round(seed: int) -> list[str]:
    generator = random.Random(seed)
    server_count, writer_count = generator.choice([3, 4, 4, 5]), generator.choice([1, 1, 4])
    disk_sizes = generator.choice([[64, 64], [32] * 4, [28, 92], [20, 27, 73], [43] * 3])
    stripe_count, unit = generator.choice([16, 32, 64, 256]), generator.choice([65536, MIB])
    pattern = generator.choice(["sequential", "sequential", "half", "late_skew", "random"])
    victim = f"ds{generator.randrange(server_count)}"
    description = (f"seed {seed}: {server_count} x {disk_sizes} MiB, {stripe_count} x {unit}, "
                   f"{writer_count} writers, {pattern}")
    stripes = generator.sample(range(stripe_count), stripe_count)
    with start_cluster(data_servers=server_count, metadata_servers=1, io_threads=1) as cluster, \
            contextlib.ExitStack() as stack:
        for node in cluster.list_nodes("ds"):
            paths = [f"{cluster.directory}/{node}/data{index}" for index in range(len(disk_sizes))]
            for path, size in zip(paths, disk_sizes):
                os.mkdir(path)
                run_program("mount", "-t", "tmpfs", "-o", f"size={size}M,mode=700", "tmpfs", path)
                stack.callback(run_program, "umount", "--lazy", path)
            cluster.reconfigure_node(node, data_dir=paths)
        time.sleep(1.5)
        config_path = cluster.write_client_config(operation_timeout="30s")
        files = [cluster.start_client(config_path=config_path).open_file(
            "/file", "w", striping={"stripe_count": stripe_count, "stripe_unit": unit})
            for _ in range(writer_count)]
        block, row_counts, writes = os.urandom(2 * MIB), [0] * stripe_count, []
        for index in range(1 << 20):
            is_skewed = pattern == "late_skew" and index * unit > 20 * server_count * MIB
            stripe = (stripes[index % 4] if is_skewed
                      else stripes[index % (stripe_count // 2)] if pattern == "half"
                      else generator.choice(stripes) if pattern == "random"
                      else index % stripe_count)
            offset, start = (row_counts[stripe] * stripe_count + stripe) * unit, index * 61 % MIB
            row_counts[stripe] += 1
            try:
                files[index % writer_count].write(offset, block[start:start + unit])
            except OSError as error:
                if error.errno != errno.ENOSPC:
                    return [f"{description}: write: {error}"]
                break
            writes.append((offset, start))
        description += f", {len(writes) * unit // MIB} MiB"
        if "--rolling" in sys.argv:
            for node in cluster.list_nodes("ds"):
                cluster.stop_node(node)
                time.sleep(2)
                cluster.start_node(node)
                cluster.wait_until_healthy()
        elif not IS_CONTROL:
            cluster.kill_nodes(victim)
        if "--restart" in sys.argv:
            other = generator.choice([node for node in cluster.list_nodes("ds") if node != victim])
            cluster.kill_nodes(other)
            time.sleep(3)
            cluster.start_node(other)
        with concurrent.futures.ThreadPoolExecutor(writer_count) as pool:
            outcomes = set(pool.map(lambda file: get_outcome(file.close), files))
        print(description, outcomes, flush=True)
        if outcomes != {"ok"}:
            return [f"{description}: {outcomes}\n{cluster.run_command('status').stdout}"]
        reader: Any = cluster.start_client().open_file("/file")
        return [f"{description}: wrong bytes at {offset}" for offset, start in writes
                if reader.read(offset, unit) != block[start:start + unit]]


if __name__ == "__main__":
    first_seed, seed_count = map(int, sys.argv[1:3])
    run_check(lambda: [violation for seed in range(first_seed, first_seed + seed_count)
                       for violation in run_round(seed)])
