"""Ranks of one mount that call fsync() at different times, so that their last writes may wait."""

import concurrent.futures
import os
import time

from applications.machines import Machines
from applications.record_writer import RECORD_SIZE, count_valid_records, make_record
from applications.system_calls import open_descriptor

RANK_COUNT = 8
RECORDS_PER_RANK = 100


def test_each_fsync_saves_its_writes_although_an_idle_descriptor_stays_open(start_cluster):
    machines = Machines(start_cluster(metadata_servers=1), 2)
    path, remote_path = (mount_path / "file" for mount_path in machines.paths)
    path.touch()
    os.truncate(path, RANK_COUNT * RECORDS_PER_RANK * RECORD_SIZE)

    def run_rank(rank):
        with open_descriptor(path, os.O_WRONLY) as descriptor:
            time.sleep(rank * 0.01)
            for index in range(rank, RANK_COUNT * RECORDS_PER_RANK, RANK_COUNT):
                os.pwrite(descriptor, make_record(index), index * RECORD_SIZE)
                time.sleep(0.001)
            os.fsync(descriptor)
            with open_descriptor(remote_path, os.O_RDONLY) as reader:
                assert os.pread(reader, RECORD_SIZE, index * RECORD_SIZE) == make_record(index)

    with open_descriptor(path, os.O_WRONLY):
        with concurrent.futures.ThreadPoolExecutor(RANK_COUNT) as executor:
            list(executor.map(run_rank, range(RANK_COUNT)))
    assert count_valid_records(remote_path) == RANK_COUNT * RECORDS_PER_RANK
