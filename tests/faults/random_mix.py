"""Injects a seeded random sequence of faults into a one-machine cluster and checks the history of
every round.
"""

import argparse
import collections
import functools
import random
import shutil
import time
from pathlib import Path
from typing import Callable, Mapping

from faults.scenario import Scenario, run_faulty_cluster, run_load
from harness.bench import MAX_DURATION
from harness.cluster import SITES
from history.recorder import Recorder

# Injects a fault and returns the function that ends it.
Fault = Callable[[Scenario, random.Random], Callable[[], object]]
EPISODES_PER_ROUND = 8
# Rounds alternate between one executing instance and all four.
LEDGER_COUNTS = (1, 4)
# Limits the data files of a site to about 9 GB, because each round drops the benchmark's previous table.
MAX_ROUND_PAYMENT_COUNT = 2_000_000


def select_target(scenario: Scenario, generator: random.Random) -> str:
    site = generator.choice(SITES)
    instance = generator.choice(scenario.get_instances(site))
    return generator.choice([site, instance, instance, f"{site}.storage", f"{site}.etcd"])


def select_link(scenario: Scenario, generator: random.Random) -> tuple[str, str]:
    source, destination = generator.sample(SITES, 2)
    return generator.choice([source, generator.choice(scenario.get_instances(source))]), destination


def kill_process(scenario: Scenario, generator: random.Random) -> Callable[[], object]:
    target = select_target(scenario, generator)
    scenario.run_dev("kill", target)
    return functools.partial(scenario.run_dev, "start", target)


def pause_process(scenario: Scenario, generator: random.Random) -> Callable[[], object]:
    target = select_target(scenario, generator)
    scenario.run_dev("pause", target)
    return functools.partial(scenario.run_dev, "resume", target)


def degrade_link(scenario: Scenario, generator: random.Random) -> Callable[[], object]:
    link = select_link(scenario, generator)
    conditions = [
        ["--cut"],
        ["--cut", "--one-way"],
        ["--rtt", "300ms"],
        ["--rtt", "3s"],
        ["--bandwidth", "100KB"],
    ]
    scenario.run_dev("link", *link, *generator.choice(conditions))
    return functools.partial(scenario.run_dev, "link", *link, "--reset")


def isolate_site(scenario: Scenario, generator: random.Random) -> Callable[[], object]:
    site, *other_sites = generator.sample(SITES, len(SITES))

    def set_links(option: str) -> None:
        for other_site in other_sites:
            scenario.run_dev("link", site, other_site, option)

    set_links("--cut")
    return functools.partial(set_links, "--reset")


def fail_disk(scenario: Scenario, generator: random.Random) -> Callable[[], object]:
    site = generator.choice(SITES)
    scenario.set_disk_faults(site, generator.choice(["hang", "io-error", "sync-error", "power-loss", "full"]))
    return functools.partial(scenario.set_disk_faults, site)


def switch_primary(scenario: Scenario, generator: random.Random) -> Callable[[], object]:
    scenario.run_command("switchover", "--to", generator.choice(SITES), "--timeout", "5s", check=False)
    return lambda: None


def destroy_disk(scenario: Scenario, generator: random.Random) -> Callable[[], object]:
    site = generator.choice(SITES)
    scenario.run_dev("destroy", generator.choice([site, f"{site}.storage", f"{site}.etcd"]))
    return functools.partial(scenario.run_dev, "start", site)


OVERLAPPING_FAULTS: list[Fault] = [
    kill_process,
    kill_process,
    pause_process,
    degrade_link,
    isolate_site,
    fail_disk,
    switch_primary,
]


def restart_stopped_services(scenario: Scenario) -> None:
    """A storage service exits some time after a disk error. No fault makes an instance exit by itself."""
    for name, entry in scenario.cluster.list_processes().items():
        if entry["state"] == "stopped":
            log = scenario.cluster.read_log(name)
            has_crashed = name in scenario.cluster.endpoints or "check failed:" in log
            assert not has_crashed, f"{name} has crashed: {log[-2000:]}"
            scenario.run_dev("start", name)


def run_episode(scenario: Scenario, generator: random.Random) -> list[str]:
    """Up to three overlapping faults, or one destroyed disk: with a second fault, that may need a
    forced promotion.
    """
    faults = generator.choices(OVERLAPPING_FAULTS, k=generator.randint(1, 3))
    if generator.random() < 0.1:
        faults = [destroy_disk]
    repairs = []
    for fault in faults:
        repairs.append(fault(scenario, generator))
        scenario.keep_fault(generator.choice([0.05, 0.3, 0.8, 1.5, 3]))
    generator.shuffle(repairs)
    for repair in repairs:
        repair()
        scenario.keep_fault(generator.uniform(0, 0.5))
    primary = scenario.recover_sites(functools.partial(restart_stopped_services, scenario))
    scenario.wait_for_commits(primary, count=1)
    return [fault.__name__ for fault in faults]


def check_and_drop_tables(recorder: Recorder) -> None:
    """Checks that the final state of an earlier round has survived the faults since."""
    expected_state = (recorder.history.final_payments, recorder.history.final_balances)
    history = recorder.finish_history()
    assert (
        history.final_payments,
        history.final_balances,
    ) == expected_state, "an earlier round's rows changed"
    tables = f"{recorder.workload.payments_table}, {recorder.workload.accounts_table}"
    recorder.run_on_primary(lambda session: session.execute_query(f"DROP TABLE IF EXISTS {tables}"))


def run_round(scenario: Scenario, generator: random.Random, max_bench_duration: int) -> list[str]:
    """Starts no episode in the second half of `max_bench_duration`, so that the last one ends under load."""
    deadline = time.monotonic() + max_bench_duration / 2
    scenario.expectations.allowed_sqlstates = {"53100"}
    fault_names = []
    for _ in range(EPISODES_PER_ROUND):
        fault_names += run_episode(scenario, generator)
        if time.monotonic() >= deadline:
            break
    scenario.check_recovery()
    return fault_names


def run_fault_mix(
    directory: Path,
    seed: int,
    duration: float,
    rate: int = 300,
    cache_size: str = "64MiB",
    settings: Mapping[str, object] | None = None,
) -> collections.Counter[str]:
    """Runs rounds until `duration` seconds have passed, and returns the counts of faults and operations."""
    generator = random.Random(seed)
    counts: collections.Counter[str] = collections.Counter()
    previous_recorder = None
    max_bench_duration = min(MAX_DURATION, MAX_ROUND_PAYMENT_COUNT // rate)
    all_settings: dict[str, object] = {"checkpoint_interval": "2s", **(settings or {})}
    with run_faulty_cluster(directory / "cluster", cache_size=cache_size, settings=all_settings) as cluster:
        deadline = time.monotonic() + duration
        while not counts or time.monotonic() < deadline:
            counts["rounds"] += 1
            round_directory = directory / f"round{counts['rounds']}"
            round_directory.mkdir()
            round_seed = seed + counts["rounds"]
            with run_load(
                cluster,
                round_directory,
                rate,
                round_seed,
                max_bench_duration=max_bench_duration,
                ledger_count=LEDGER_COUNTS[round_seed % len(LEDGER_COUNTS)],
            ) as scenario:
                counts.update(run_round(scenario, generator, max_bench_duration))
            counts.update(
                {
                    "payments": len(scenario.history.payments),
                    "reads": len(scenario.history.reads),
                    "bench payments": len(scenario.bench.read_record()),
                    "promotions": scenario.expectations.promotion_count,
                }
            )
            if previous_recorder:
                check_and_drop_tables(previous_recorder)
            previous_recorder = scenario.recorder
            shutil.rmtree(round_directory)
            cluster.log_event(f"no violation with seed={seed}: {dict(counts)}")
    return counts


def main() -> None:
    parser = argparse.ArgumentParser(prog="scripts/fault-mix", description=__doc__)
    parser.add_argument(
        "directory", type=Path, help="a new directory for the cluster, its logs and the histories"
    )
    parser.add_argument(
        "--seed", type=int, default=random.randrange(10**6), help="selects the faults; default random"
    )
    parser.add_argument("--duration", type=float, default=1800, metavar="SECONDS", help="default 1800")
    parser.add_argument("--rate", type=int, default=300, help="payments per second beside the checker's own")
    parser.add_argument("--cache-size", default="64MiB", metavar="SIZE", help="per instance; default 64MiB")
    parser.add_argument(
        "--set", action="append", default=[], metavar="KEY=VALUE", help="a key of the configuration file"
    )
    arguments = parser.parse_args()
    if not 1 <= arguments.rate <= MAX_ROUND_PAYMENT_COUNT:
        parser.error(f"--rate={arguments.rate} is not in 1 to {MAX_ROUND_PAYMENT_COUNT}")
    if invalid_settings := [setting for setting in arguments.set if "=" not in setting]:
        parser.error(f"--set={invalid_settings[0]} is not KEY=VALUE")
    arguments.directory.mkdir(parents=True)
    print(f"seed={arguments.seed}", flush=True)
    run_fault_mix(
        arguments.directory.resolve(),
        arguments.seed,
        arguments.duration,
        arguments.rate,
        arguments.cache_size,
        dict(setting.split("=", 1) for setting in arguments.set),
    )


if __name__ == "__main__":
    main()
