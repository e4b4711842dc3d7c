import contextlib

from faults.value_history import ValueRecorder


def test_pipelined_value_changes_survive_instance_faults_and_a_failover(start_scenario, output_directory):
    with contextlib.ExitStack() as stack:
        recorders = []

        # The recorder forks, so it must start before the scenario's threads.
        def start_recorder(cluster):
            recorders.append(ValueRecorder(cluster, output_directory, writer_count=4, rate=400))
            stack.callback(recorders[0].stop_clients)

        scenario = start_scenario(prepare=start_recorder, instance_count=2)
        for fault, instance, recovery in [("kill", "a.1", "start"), ("pause", "a.2", "resume")]:
            scenario.run_dev(fault, instance)
            scenario.wait_for_commits(*{"a.1", "a.2"} - {instance})
            scenario.run_dev(recovery, instance)
            scenario.wait_for_commits("a")
        scenario.cut_power("a")
        scenario.wait_for_commits("b")
        scenario.run_dev("start", "a")
        scenario.check_recovery()
        counts = recorders[0].check_history(scenario.wait_for_primary())
    assert counts["operations acknowledged"] > 0 and counts["lookups read"] > 0
