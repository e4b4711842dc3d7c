import pytest

from faults.random_mix import run_fault_mix


@pytest.mark.parametrize("seed", [1, 2], ids=["one-ledger", "four-ledgers"])
def test_one_round_of_random_faults_keeps_every_promise(output_directory, seed):
    counts = run_fault_mix(output_directory, seed=seed, duration=0)
    assert counts["payments"] > 0 and counts["reads"] > 0
