"""A cluster under recorded load, and the steps that fault scenarios share."""

import contextlib
import datetime
import itertools
import json
import os
import signal
import statistics
import time
from pathlib import Path
from typing import Any, Callable, Iterator, Mapping, Sequence

from faults.pause_points import PausePoints
from harness import Cluster, get_binary_path, wait_until
from harness.bench import MAX_DURATION, BenchRun
from harness.cluster import SITES, run_cluster
from harness.etcd import EtcdMember
from history.analysis import Expectations
from history.bench_record import check_combined_history, read_bench_record
from history.checks import format_violations
from history.model import ACKNOWLEDGED, LossReport, Payment
from history.recorder import Recorder

# Longer than failure detection, the write lease and an automatic promotion together. A scenario keeps a fault
# this long before it asserts that something did not happen.
OBSERVATION_SECONDS = 4.0
# The payments of one ledger share their accounts, so one instance executes them all.
DEFAULT_LEDGER_COUNT = int(os.environ.get("REDOGUARD_TEST_LEDGERS", "1"))


def get_pause_points(cluster_directory: Path) -> PausePoints:
    return PausePoints(cluster_directory.with_suffix(".pause-points"))


def wait_for_etcd_leader(cluster: Cluster, site: str, timeout: float = 30.0) -> None:
    member = EtcdMember(cluster, site)

    def is_leader() -> bool:
        status = member.post_request("/v3/maintenance/status", {})
        return bool(status.get("leader") == status["header"]["member_id"])

    wait_until(is_leader, f"the etcd leader on site {site}", timeout, ignored=(OSError,))


def wait_for_writable_primary(cluster: Cluster, site: str) -> None:
    """A primary admits sessions before its synchronous standby has caught up, and commits only afterwards."""
    cluster.wait_for_primary(site)
    wait_until(lambda: cluster.get_status()["accepts_commits"], f"accepts_commits on {site}")


class Scenario:
    """A target is a site, which stands for all its instances, or one instance."""

    def __init__(self, cluster: Cluster, recorder: Recorder, bench: BenchRun) -> None:
        self.cluster = cluster
        self.recorder = recorder
        self.history = recorder.history
        self.bench = bench
        self.expectations = Expectations()
        self.initial_epoch = self.wait_for_status(lambda status: status["epoch"], "the epoch")["epoch"]
        self.run_dev = cluster.run_dev
        self.pause_points = get_pause_points(cluster.directory)

    def run_command(self, *arguments: object, check: bool = True) -> tuple[int, str]:
        """Returns the exit status and the output of `redoguard ARGUMENTS`."""
        self.cluster.log_event(" ".join(map(str, arguments)))
        result = self.cluster.run_command(*arguments, check=check)
        self.cluster.log_event(f"exit status {result.returncode}: {result.stdout}{result.stderr}".strip())
        return result.returncode, result.stdout + result.stderr

    def keep_fault(self, seconds: float = OBSERVATION_SECONDS) -> None:
        """Lets the load run; `seconds` is the duration of a fault, not a wait for a condition."""
        time.sleep(seconds)

    def suspend_load(self) -> None:
        """Stops all writes; reads continue."""
        self.recorder.idle_instances = set(self.cluster.endpoints)
        self.bench.process.send_signal(signal.SIGSTOP)

    def resume_load(self) -> None:
        self.recorder.idle_instances = set()
        self.bench.process.send_signal(signal.SIGCONT)

    def get_instances(self, *targets: str) -> list[str]:
        return [
            name for name, endpoint in self.cluster.endpoints.items() if {name, endpoint.site} & set(targets)
        ]

    def get_site_status(self, site: str) -> dict[str, Any]:
        status: dict[str, Any] = self.cluster.get_status()["sites"][site]
        return status

    def get_shipper(self, site: str, thread: int) -> int | None:
        threads = self.get_site_status(site)["threads"]
        return threads[thread - 1]["shipper"] if threads else None

    def wait_for_status(
        self, condition: Callable[[dict[str, Any]], object], description: str
    ) -> dict[str, Any]:
        def get_matching_status() -> dict[str, Any]:
            status = self.cluster.get_status()
            if not condition(status):
                raise LookupError(json.dumps(status))
            return status

        return wait_until(get_matching_status, description, interval=0.1, ignored=(LookupError,))

    def wait_for_receiver(self, site: str) -> str:
        status = self.wait_for_status(
            lambda status: status["sites"][site]["receiver"], f"a receiver on {site}"
        )
        return f"{site}.{status['sites'][site]['receiver']}"

    def wait_for_failover_readiness(self, site: str) -> None:
        """Waits until `site` can be promoted without loss, even if it would then lack a standby."""
        self.wait_for_status(
            lambda status: status["sites"][site]["holds_all_commits"], f"holds_all_commits on {site}"
        )

    def wait_for_primary(self) -> str:
        status = self.wait_for_status(
            lambda status: status["accepts_commits"], "a primary that accepts commits"
        )
        return str(status["primary"])

    def get_acknowledged(self, *targets: str, since: float) -> list[Payment]:
        """The acknowledged payments of `targets` that were sent after the monotonic time `since`."""
        instances = self.get_instances(*targets)
        return [
            payment
            for payment in self.history.payments
            if payment.outcome == ACKNOWLEDGED and payment.send_time > since and payment.instance in instances
        ]

    def get_median_latency(self, writer: int, since: float) -> float:
        payments = [
            payment for payment in self.get_acknowledged(*SITES, since=since) if payment.writer == writer
        ]
        return statistics.median(payment.finish_time - payment.send_time for payment in payments)

    def get_write_sqlstates(self, *targets: str, since: float) -> set[str]:
        instances = self.get_instances(*targets)
        errors = self.history.errors
        return {
            error.sqlstate
            for error in errors
            if error.is_write and error.time > since and error.instance in instances
        }

    def wait_for_commits(self, *targets: str, count: int = 5, is_shared: bool | None = None) -> None:
        """Waits until each writer of `targets`, or each of the kind `is_shared`, has `count` new commits."""
        since = time.monotonic()
        kinds = (True, False) if is_shared is None else (is_shared,)
        for instance in self.get_instances(*targets):
            for writer in (self.recorder.get_writer(instance, kind) for kind in kinds):
                wait_until(
                    lambda: [
                        payment.writer for payment in self.get_acknowledged(instance, since=since)
                    ].count(writer)
                    >= count,
                    f"{count} commits of writer {writer} on {instance}",
                    interval=0.1,
                )
        self.cluster.log_event(f"commits succeed on {targets}")

    def wait_for_current_reads(self, *targets: str) -> None:
        """Waits until each instance of `targets` returns the payment that was acknowledged last."""
        newest = max(self.get_acknowledged(*SITES, since=0), key=lambda payment: payment.send_time)
        for instance in self.get_instances(*targets):
            wait_until(
                lambda: any(
                    read.instance == instance
                    and max(read.sequences[newest.writer], default=0) >= newest.sequence
                    for read in self.history.reads[-200:]
                ),
                f"a current read on {instance}",
            )

    def wait_for_checkpoint(self, site: str) -> None:
        """Waits until the data files of `site` hold every commit that has been acknowledged so far."""
        threads = self.get_site_status(self.wait_for_primary())["threads"]
        scn: int = max(thread["durable_scn"] for thread in threads)

        def has_reached_scn(instance: str) -> bool:
            with contextlib.suppress(IndexError):  # Only the applier's instance has the metric.
                return self.cluster.read_metric(instance, "applier_checkpoint_scn") >= scn
            return False

        wait_until(
            lambda: any(map(has_reached_scn, self.get_instances(site))), f"checkpoint_scn={scn} on {site}"
        )

    def set_disk_faults(self, site: str, *faults: str) -> None:
        """Replaces the faults that src/testing/fault_injection/README.md describes. A running storage
        service applies them in 10 ms.
        """
        self.cluster.log_event(f"disk faults of {site}: {faults}")
        new_file = self.cluster.directory / "new.faults"
        new_file.write_text("".join(f"{fault}\n" for fault in faults))
        new_file.rename(self.cluster.directory / f"{site}.storage.faults")

    def get_process_names(self) -> dict[int, str]:
        return {entry["pid"]: name for name, entry in self.cluster.list_processes().items()}

    def wait_for_log(self, process: str, text: str, previous_count: int = 0) -> None:
        wait_until(
            lambda: self.cluster.read_log(process).count(text) > previous_count, f"{text!r} in {process}.log"
        )

    def cut_power(self, site: str) -> None:
        """Tears the unsynchronized writes of the site's disk and kills its processes."""
        previous_count = self.cluster.read_log(f"{site}.storage").count("injected power loss")
        self.set_disk_faults(site, "power-loss")
        self.wait_for_log(f"{site}.storage", "injected power loss", previous_count)
        self.run_dev("kill", site)
        self.set_disk_faults(site)

    def recover_sites(self, prepare_attempt: Callable[[], None] = lambda: None) -> str:
        """Runs the command that each site's status calls for until all sites serve; returns the primary."""

        def advance_recovery() -> str:
            prepare_attempt()
            status = self.cluster.get_status()
            for site, site_status in status["sites"].items():
                if site_status["role"] == "deposed":
                    self.run_command("rejoin", site, "--export", self.get_export_file(site), check=False)
                elif site_status["needs_seed"]:
                    self.run_command("seed", site, check=False)
            roles = {site_status["role"]: site_status for site_status in status["sites"].values()}
            if not (
                status["accepts_commits"]
                and "asynchronous" in roles
                and roles["synchronous"]["failover_ready"]
            ):
                raise LookupError(json.dumps(status))
            return str(status["primary"])

        return wait_until(advance_recovery, "the recovery of all sites", interval=0.2, ignored=(LookupError,))

    def check_recovery(self) -> None:
        """recover_sites, and then check_promises on all sites."""
        primary = self.recover_sites()
        self.check_promises(primary, "".join(site for site in SITES if site != primary))

    def get_export_file(self, site: str) -> Path:
        return self.bench.log_file.with_name(f"dropped-{site}-{time.monotonic_ns()}.jsonl")

    def rejoin_site(self, site: str) -> None:
        self.run_command("rejoin", site, "--export", self.get_export_file(site))
        self.wait_for_current_reads(site)

    def get_epochs(self) -> list[dict[str, Any]]:
        epochs: list[dict[str, Any]] = json.loads(self.cluster.run_command("history", "--json").stdout)[
            "epochs"
        ]
        return epochs

    def accept_reported_loss(self, promoted_site: str) -> LossReport:
        loss = self.get_epochs()[-1]["loss"]
        loss_time = (
            datetime.datetime.fromisoformat(loss["after_time"]).timestamp() - self.history.wall_clock_offset
        )
        self.expectations.loss_report = LossReport(promoted_site, loss["after_scn"], loss_time)
        return self.expectations.loss_report

    def check_promises(self, primary: str, standbys: str) -> None:
        """Requires progress on `primary` and the sites in `standbys`, stops the load and checks the
        history.
        """
        self.wait_for_commits(primary)
        self.wait_for_current_reads(primary, *standbys)
        status = self.cluster.get_status()
        assert status["primary"] == primary
        # A restarted primary begins a new epoch too, which permits no other site to acknowledge.
        primaries = [epoch["primary"] for epoch in self.get_epochs() if epoch["epoch"] >= self.initial_epoch]
        self.expectations.promotion_count = sum(old != new for old, new in itertools.pairwise(primaries))
        output_directory = self.bench.log_file.parent
        self.recorder.finish_history().save_history(output_directory / "history.json")
        report = self.bench.finish_run()
        record = read_bench_record(self.bench, self.recorder)
        record.save_record(output_directory / "bench.npz")
        self.cluster.log_event(
            f"checking {len(self.history.payments)} payments, {len(self.history.reads)} reads and "
            f"{len(record.payments)} bench payments {report['payments']}; "
            f"longest_gap_ms={report['longest_gap_ms']}"
        )
        violations = check_combined_history(self.history, record, report, self.expectations)
        assert not violations, format_violations(violations)
        # Any further site that is available must be identical too.
        exit_status, output = self.run_command("verify", check=False)
        assert exit_status == 0 or "not every site was compared" in output
        assert not [site for site in primary + standbys if f"skipping site {site}" in output]


@contextlib.contextmanager
def run_load(
    cluster: Cluster,
    output_directory: Path,
    rate: int = 300,
    seed: int = 1,
    bench_instances: Sequence[str] = (),
    max_bench_duration: int = MAX_DURATION,
    bench_arguments: Sequence[object] = (),
    ledger_count: int = DEFAULT_LEDGER_COUNT,
) -> Iterator[Scenario]:
    """Runs the recorder's clients and `rate` payments per second of `redoguard bench` on `cluster`."""
    endpoints = cluster.endpoints.values()
    # Without the wall clock library that a scenario may preload into the servers.
    environment = {name: value for name, value in cluster.environment.items() if name.startswith("PG")}
    arguments = [
        "--rate",
        rate,
        "--accounts",
        max(20000, 20 * rate),
        "--ledgers",
        ledger_count,
        "--connections",
        max(32, rate // 32),
        "--seed",
        seed,
        "--warmup",
        0,
        "--reset",
        *bench_arguments,
    ]
    bench_endpoints = [cluster.endpoints[name] for name in bench_instances or cluster.endpoints]
    with BenchRun(bench_endpoints, environment, output_directory, arguments, max_bench_duration) as bench:
        with Recorder(endpoints, environment, seed) as recorder:
            scenario = Scenario(cluster, recorder, bench)
            try:
                primary = scenario.wait_for_primary()
                scenario.wait_for_commits(primary)
                scenario.wait_for_current_reads(*SITES)
                yield scenario
            finally:
                if not recorder.stop_event.is_set():
                    recorder.stop_clients()
                    recorder.history.save_history(output_directory / "unfinished-history.json")


def run_faulty_cluster(
    directory: Path, environment: Mapping[str, str] | None = None, **options: Any
) -> contextlib.AbstractContextManager[Cluster]:
    """run_cluster with the build whose disk injects faults, and on SIGKILL loses its unsynchronized
    writes.
    """
    binary = get_binary_path().with_name("redoguard_faulty")
    faulty_environment = {"REDOGUARD_BINARY": str(binary), **get_pause_points(directory).environment}
    return run_cluster(directory, environment={**faulty_environment, **(environment or {})}, **options)
