from faults.random_mix import run_fault_mix


def test_one_round_of_random_faults_keeps_every_promise(output_directory):
    counts = run_fault_mix(output_directory, seed=1, duration=0)
    assert counts["payments"] > 0 and counts["reads"] > 0
