"""Compares files before and after restores. Needs PYTHONPATH=tests.

LEASEFS_OLD_BINARY selects the release that runs until the first upgrade.
"""

import os
import random
import time

import pytest

from cluster.restores import take_backup
from cluster.test_restore_evidence import restore_cluster
from conftest import start_cluster, work_directory  # noqa: F401
from support.build import BINARY
from support.client import ClientError

UNIT = 1 << 20
OPERATIONS = "write write crash abort accept empty shrink grow rewrite none none".split()


def read_state(client, path):
    attributes = client.get_attributes(path)
    try:
        content = client.read_file(path)
    except ClientError:
        content = None
    flags = [name for name in ("is_incomplete", "may_be_incomplete") if attributes.get(name)]
    return flags, attributes["size"], content


def run_round(cluster, generator, histories):
    client, crashing_client = cluster.start_client(), cluster.start_client()
    for path, history in histories.items():
        operation = generator.choice(OPERATIONS)
        offset = generator.choice([0, 100, UNIT, 2 * UNIT])
        data = generator.randbytes(generator.choice([100, 5000]))
        history.append(f"{operation}@{offset}")
        if operation == "crash":
            crashing_client.open_file(path, "w").write(offset, data)
        elif operation == "accept":
            cluster.run_command("accept-loss", path, check=False)
        elif operation != "none":
            file = client.open_file(path, "w")
            if operation in ("write", "abort"):
                file.write(offset, data)
            elif operation == "rewrite":
                file.write(0, generator.randbytes(file.size + 1))
            else:
                file.truncate({"empty": 0, "shrink": file.size // 2,
                               "grow": file.size + 9000}[operation])
            file.abort() if operation == "abort" else file.close()
    client.disconnect()
    crashing_client.process.kill()
    time.sleep(14)  # The lease expires, and the abort records are appended.


@pytest.mark.parametrize("seed", range(6))
def test_restore_preserves_file_states(start_cluster, seed, request):  # noqa: F811
    request.node.has_failed = False
    generator = random.Random(seed)
    cluster = start_cluster(data_servers=3, metadata_servers=1,
                            binary=os.environ.get("LEASEFS_OLD_BINARY", BINARY))
    histories = {f"/file{index}": [] for index in range(60)}
    client = cluster.start_client()
    for path in histories:
        client.write_file(path, b"x" * generator.choice([0, 50, UNIT + 5]),
                          striping={"stripe_count": generator.choice([1, 3]), "stripe_unit": UNIT})
    client.disconnect()
    second_backup = "backup" if seed % 2 else ""
    steps = f"backup round mds round ds round restore {second_backup} round round restore"
    restore_number, differences = 0, []
    for step in steps.split():
        if step == "round":
            run_round(cluster, generator, histories)
            continue
        for history in histories.values():
            history.append(step.upper())
        if step == "backup":
            backup_path = take_backup(cluster)
        elif step == "restore":
            client = cluster.start_client()
            expected_states = {path: read_state(client, path) for path in histories}
            client.disconnect()
            restore_number += 1
            restore_cluster(cluster, backup_path, restore_number)
            client = cluster.start_client()
            for path, expected in expected_states.items():
                actual = read_state(client, path)
                if actual != expected and not (expected[0] and actual[2] is None):
                    differences.append(path)
                    print(path, expected[:2], actual[:2], actual[2] == expected[2],
                          *histories[path], flush=True)
            client.disconnect()
            print("marked files:", sum(bool(state[0]) for state in expected_states.values()),
                  cluster.run_json_command("fsck", check=False)["problems"][:2], flush=True)
        else:
            cluster.binary = BINARY
            for node in cluster.list_nodes(step):
                cluster.stop_node(node)
                cluster.start_node(node)
            cluster.wait_until_healthy()
    assert not differences
