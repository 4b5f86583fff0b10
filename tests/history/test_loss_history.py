"""Compares the loss states of real mounts with loss_model.py. A failure prints its history."""

import random

import pytest

from history.loss_history import LossHistory

STEP_COUNT = 40


@pytest.mark.parametrize("seed", range(8))
def test_loss_states_follow_the_model(start_cluster, is_soak, seed):
    cluster = start_cluster(data_servers=3, lease="60s", eviction_timeout="600s")
    observer = cluster.mount()
    for index in range(25 if is_soak else 1):
        print(f"history {index}")
        LossHistory(cluster, observer, f"history{index}",
                    random.Random(f"{seed}.{index}")).run_steps(STEP_COUNT)
