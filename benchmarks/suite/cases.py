"""The benchmark cases by name; README.md describes them."""

import dataclasses
import functools
from typing import Any

from suite import backups, mixed_work, operations
from suite.backlog import measure_apply
from suite.concurrent_work import BatchWork, LargeCopy, measure_standby_scans
from suite.faults import (
    Fault, add_answer_figures, add_instance_figures, add_survivor_figures, remove_recovery_time,
)
from suite.indexes import measure_index_build, measure_indexed_payments
from suite.ledger import measure_ledger_function
from suite.maintenance import MAINTENANCE_CASES
from suite.mixed_work import MixedWork
from suite.model import Case
from suite.payments import measure_bursts, measure_payments, measure_wide_accounts
from suite.resources import TakeoverAtSize, measure_idle_redo, measure_memory, measure_sustained_load
from suite.sweep import SWEEPS
from suite.tpcb import measure_tpcb

NO_ASSISTANCE = "--set assisted_shipping=false"
ALL_TLS = "--set client_tls=true --set tls_on_loopback=true"
SMALL_CACHE = "--cache-size 64MiB"
# A tenth of the accounts is several times this size.
FULL_CACHE = "--cache-size 8MiB"
STORAGE_KILLED = Fault(((1, "dev kill a.storage"),), moves_primary=True)
# Paused instances would keep the verification waiting for its connections.
PRIMARY_PAUSED = Fault(((1, "dev pause a"), (8, "dev kill a")), moves_primary=True)

make_workload_case = functools.partial(Case, measure_payments)
make_operation_case = functools.partial(Case, account_divisor=10)
make_isolated_case = functools.partial(Case, can_share_cluster=False, runs_on_postgresql=False, max_warmup=4)

make_city_case = functools.partial(make_isolated_case, has_site_d=True, duration=8)


def make_etcd_case(sites: str, start_command: str, end_command: str) -> Case:
    """The members of `sites` fail for 5 s."""
    commands = (1, start_command), (6, end_command)
    steps = tuple((offset, f"dev {command} {site}.etcd") for offset, command in commands for site in sites)
    return make_isolated_case(Fault(steps, remove_recovery_time), duration=8)


def make_failover_case(*steps: tuple[float, str], duration: float = 8) -> Case:
    """After a failover the synchronous standby is 30 ms away, so the same rate needs more connections."""
    return make_isolated_case(Fault(steps, moves_primary=True), duration=duration, rate_per_connection=15)


def make_instance_case(*steps: tuple[float, str], targets_applier: bool = False, **options: Any) -> Case:
    return make_isolated_case(Fault(steps, add_survivor_figures, targets_applier), **options)


def make_unsent_redo_case(site: str) -> Case:
    """The measured time begins just before the kill, because dependent commits also wait for the cut link."""
    steps = (-2, f"dev link {{target}} {site} --cut"), (0, f"unsent {site}"), (0, "dev kill {target}")
    return make_instance_case(*steps, cluster_options=NO_ASSISTANCE)


def make_apply_case(message_size: int, cluster_options: str = "") -> Case:
    """Only the cases with the default configuration apply to PostgreSQL."""
    return Case(
        measure_apply,
        f"--message-size {message_size}",
        duration=20,
        cluster_options=f"{NO_ASSISTANCE} --set redo_retention=16GiB {cluster_options}",
        runs_on_postgresql=not cluster_options,
    )


def make_backlog_case(cluster_options: str = "") -> Case:
    """Apply skips large values. The records that it reads exceed the cache from 31,000 payments/s."""
    cache_mebibytes = 256
    return dataclasses.replace(
        make_apply_case(4000, f"--cache-size {cache_mebibytes}MiB {cluster_options}"),
        measure=functools.partial(measure_apply, cache_size=cache_mebibytes * 2**20),
        account_divisor=10,
    )


def make_concurrent_case(*preparations: Any, bench_options: str = "") -> Case:
    """Uniform accounts, because PostgreSQL commits only one payment per round trip on a hot one."""
    return Case(MixedWork(preparations), f"--distribution uniform {bench_options}", account_divisor=10)


def make_lookup_case(site: str) -> Case:
    """Each further thread of bench would poll on a core that pgbench needs."""
    preparation = functools.partial(mixed_work.prepare_lookups, site)
    return make_concurrent_case(preparation, bench_options="--threads 1")


def make_size_case(factor: int, preload_size: int, cluster_options: str, bench_options: str = "") -> Case:
    """`factor` multiplies `preload_size` and the accounts.

    Small messages keep the data from growing during the measurement.
    """
    return make_isolated_case(
        TakeoverAtSize(factor * preload_size, STORAGE_KILLED),
        f"--message-size 100 {bench_options}",
        duration=4,
        rate_per_connection=15,
        cluster_options=cluster_options,
        account_divisor=10 // factor,
    )


CASES: dict[str, Case] = {
    "zipf": make_workload_case(),
    "uniform": make_workload_case("--distribution uniform"),
    "tls": make_workload_case(cluster_options=ALL_TLS, runs_on_postgresql=False),
    "shared-cores": make_workload_case(cluster_options="--share-cores", runs_on_postgresql=False),
    "primary-reader": Case(MixedWork((mixed_work.prepare_reader,))),
    "ledgers": make_workload_case("--ledgers 4 --cross-ledger-share 0.05"),
    "idle": make_isolated_case(measure_idle_redo),
    "one-client": make_workload_case(connection_count=1, duration=3),
    "sustained": Case(measure_sustained_load, "--rotate-tables 8s", duration=600, can_share_cluster=False),
    "tpcb": Case(measure_tpcb, connection_count=1000),
    **{f"apply-{size}": make_apply_case(size) for size in (4000, 100)},
    **{
        f"apply-{size}-workers-{count}": make_apply_case(size, f"--set apply_threads={count}")
        for size in (4000, 100)
        for count in (1, 2, 4, 8)
    },
    "backlog": make_backlog_case(),
    **{
        f"backlog-workers-{count}": make_backlog_case(f"--set apply_threads={count}")
        for count in (1, 2, 4, 8)
    },
    "apply-small-cache": dataclasses.replace(
        make_apply_case(4000, SMALL_CACHE), bench_options="--distribution uniform", duration=10
    ),
    "storage-killed": make_failover_case(*STORAGE_KILLED.steps, duration=12),
    "storage-paused": make_failover_case((1, "dev pause a.storage")),
    "site-paused": make_failover_case(*PRIMARY_PAUSED.steps),
    "city-standby-paused": make_city_case(Fault(((1, "dev pause b"), (8, "dev kill b")))),
    "city-primary-paused": make_city_case(PRIMARY_PAUSED),
    "city-fast-failover": make_city_case(PRIMARY_PAUSED, cluster_options="--set failover_timeout=250ms"),
    "etcd-paused": make_etcd_case("abc", "pause", "resume"),
    "etcd-leader-killed": make_etcd_case("b", "kill", "start"),
    "etcd-majority-killed": make_etcd_case("bc", "kill", "start"),
    "site-cut": make_failover_case((1, "dev link a b --cut"), (1, "dev link a c --cut")),
    "switchover": make_isolated_case(Fault(((1, "switchover --to b"),), moves_primary=True)),
    "link-late": make_isolated_case(
        Fault(((0.2, "dev link {target} b --rtt 300ms"),), add_instance_figures), duration=8, max_warmup=15
    ),
    "instance-killed": make_instance_case((1, "dev kill {target}")),
    "applier-killed": make_instance_case((1, "dev kill {target}"), targets_applier=True),
    "unsent-to-b-killed": make_unsent_redo_case("b"),
    "unsent-to-c-killed": make_unsent_redo_case("c"),
    "instance-paused": make_instance_case((1, "dev pause {target}"), (5, "dev kill {target}")),
    "receiver-killed": make_isolated_case(Fault(((1, "dev kill b.receiver"),))),
    "receiver-paused": make_isolated_case(Fault(((1, "dev pause b.receiver"),))),
    "standby-lost": make_isolated_case(
        Fault(((1, "dev kill b"), (5, "dev start b")), add_answer_figures), duration=10
    ),
    **{
        f"{key}-keys": make_workload_case(f"--key {key}")
        for key in ("uuid", "text", "composite", "increasing")
    },
    "wide-accounts": Case(measure_wide_accounts, "--key uuid", duration=20, can_share_cluster=False),
    "five-rows": make_workload_case("--participants 300"),
    "overdrafts": make_workload_case("--overdraft-share 0.01", can_share_cluster=False),
    "hot-account": make_workload_case("--accounts 300 --distribution uniform --hot-account-share 0.45"),
    "moving-hot-set": make_workload_case("--hot-set-period 1s"),
    "interactive": make_workload_case("--style interactive --transaction-timeout 30s", connection_count=256),
    "bursts": Case(
        measure_bursts,
        "--burst-factor 3 --burst-duration 1s --burst-period 4s",
        duration=8,
        rate_per_connection=15,
    ),
    "lookups": make_workload_case("--lookup-ratio 0.5"),
    "simple-protocol": make_workload_case("--style simple"),
    "small-messages": make_workload_case("--message-size 100"),
    "indexes": Case(measure_indexed_payments, can_share_cluster=False),
    "index-build": Case(measure_index_build, can_share_cluster=False),
    "batch-inserts": Case(BatchWork("insert", 10_000)),
    "purges": Case(BatchWork("purge", 100_000)),
    "copy": Case(BatchWork("copy", 100_000)),
    "large-copy": Case(LargeCopy("batch_payments", 1_000_000)),
    "large-copy-payments": Case(LargeCopy("payments", 1_000_000)),
    "huge-copy": Case(LargeCopy("batch_payments", 9_300_000), duration=55),
    "huge-copy-payments": Case(LargeCopy("payments", 9_300_000), duration=55),
    "standby-scans": Case(measure_standby_scans, duration=8),
    "mixed": Case(
        MixedWork(
            (
                mixed_work.prepare_status_updates,
                mixed_work.prepare_batches,
                mixed_work.prepare_purges,
                *(functools.partial(mixed_work.prepare_reconciliation, site) for site in "bc"),
            ),
            has_balance_check=True,
        ),
        "--key uuid --lookup-ratio 1",
        rate_per_connection=25,
        can_share_cluster=False,
    ),
    "beside-batches": make_concurrent_case(mixed_work.prepare_batches),
    "beside-deletes": make_concurrent_case(mixed_work.prepare_purges),
    "primary-lookups": make_lookup_case("a"),
    "standby-lookups": make_lookup_case("b"),
    "multi-row-inserts": make_operation_case(operations.measure_multi_row_inserts, connection_count=32),
    "parallel-copy": make_operation_case(operations.measure_parallel_copy),
    "wide-scans": make_operation_case(operations.measure_wide_scans),
    "status-updates": make_operation_case(operations.measure_status_updates, connection_count=256),
    "cold-inserts": make_operation_case(
        operations.measure_cold_inserts,
        connection_count=256,
        cluster_options="--cache-size 128MiB",
        shared_buffers="128MB",
    ),
    "read-then-write": make_operation_case(operations.measure_read_then_write, connection_count=96),
    "ledger-function": make_operation_case(measure_ledger_function, connection_count=400),
    "pipeline": make_operation_case(operations.measure_pipeline),
    **{
        f"sweep-{name}-{count}": make_operation_case(
            sweep, instance_count=count, cluster_options="--share-cores", runs_on_postgresql=False
        )
        for name, sweep in SWEEPS.items()
        for count in (1, 2, 4, 8)
    },
    "backup-and-restore": make_isolated_case(backups.measure_backup_and_restore),
    "during-backup": make_isolated_case(backups.measure_payments_during_backup),
    **MAINTENANCE_CASES,
    "small-cache": make_isolated_case(measure_memory, "--distribution uniform", cluster_options=SMALL_CACHE),
    **{f"data-{factor}x": make_size_case(factor, 400_000_000, "--cache-size 256MiB") for factor in (1, 10)},
    **{
        f"full-cache-{factor}x": make_size_case(factor, 0, FULL_CACHE, "--distribution uniform")
        for factor in (1, 10)
    },
    "4000-connections": make_isolated_case(
        measure_memory, connection_count=4000, cluster_options="--cache-size 1GiB"
    ),
    **{
        f"instances-{count}": make_workload_case(instance_count=count, runs_on_postgresql=False)
        for count in (1, 2, 4, 8)
    },
}
