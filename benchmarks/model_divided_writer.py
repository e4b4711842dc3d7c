#!/usr/bin/python3
"""Models how far the conflicts of two workloads let several threads share the work of one writer.
It runs no server. journal/decisions/dividing-the-writer.md explains the designs and has the results.
"""

import random
from collections.abc import Callable
from dataclasses import dataclass
from itertools import accumulate

PAYMENT_COUNT = 64 * 1024
THREAD_COUNTS = (2, 4, 8)
# Assumptions, in microseconds: a page that another thread has changed last, and the barrier after a batch.
PAGE_MIGRATION_COST, BARRIER_COST = 0.3, 1.0

Payment = tuple[int, int]  # The two account identifiers.
Resource = tuple[str, int]


@dataclass
class Workload:
    name: str
    cost: float  # Of a payment on one thread, in microseconds.
    account_count: int
    accounts_per_leaf: int
    shared_page_count: int  # Every payment writes them: counters, and the last leaves of ascending keys.
    payments: list[Payment]


def draw_accounts(account_count: int, exponent: float, group_size: int) -> list[int]:
    """Each Zipf rank selects `group_size` equally loaded accounts, scattered over the key range."""
    rank_count = account_count // group_size
    weights = list(accumulate(rank**-exponent for rank in range(1, rank_count + 1)))
    ranks = random.choices(range(rank_count), cum_weights=weights, k=PAYMENT_COUNT)
    offset = random.randrange(account_count) if group_size > 1 else 0
    indexes = (rank * group_size + random.randrange(group_size) for rank in ranks)
    return [(index * 2654435761 + offset) % account_count for index in indexes]


def create_workloads() -> list[Workload]:
    bench_payments = zip(draw_accounts(10_000_000, 0.99, 1), draw_accounts(10_000_000, 0.99, 1))
    ledger_payments = zip(draw_accounts(200_000, 1.05, 100), draw_accounts(200_000, 1.05, 1))
    return [
        Workload("zipf", 6.5, 10_000_000, 270, 1, list(bench_payments)),
        Workload("ledger", 42, 200_000, 160, 6, list(ledger_payments)),
    ]


def compute_speedup(
    workload: Workload,
    list_resources: Callable[[Payment], list[Resource]],
    thread_count: int,
    batch_size: int,
) -> float:
    """A payment starts once those before it in its batch that use one of its resources have ended."""
    last_threads: dict[Resource, int] = {}
    total_time = 0.0
    for start in range(0, PAYMENT_COUNT, batch_size):
        idle_times = [0.0] * thread_count
        release_times: dict[Resource, float] = {}
        for payment in workload.payments[start:start + batch_size]:
            resources = list_resources(payment)
            ready_time = max(release_times.get(resource, 0.0) for resource in resources)
            end_times = []
            for thread, idle_time in enumerate(idle_times):
                moved_count = sum(last_threads.get(resource, thread) != thread for resource in resources)
                cost = workload.cost + PAGE_MIGRATION_COST * moved_count
                end_times.append((max(ready_time, idle_time) + cost, thread))
            end_time, thread = min(end_times)
            idle_times[thread] = end_time
            release_times |= dict.fromkeys(resources, end_time)
            last_threads |= dict.fromkeys(resources, thread)
        total_time += max(idle_times) + BARRIER_COST
    return PAYMENT_COUNT * workload.cost / total_time


def compute_conflict_share(workload: Workload, window_size: int) -> float:
    """The share of payments that use an account of one of the `window_size` payments before them."""
    last_indexes: dict[int, int] = {}
    conflict_count = 0
    for index, payment in enumerate(workload.payments):
        last_index = max(last_indexes.get(account, -PAYMENT_COUNT) for account in payment)
        conflict_count += index - last_index <= window_size
        last_indexes |= dict.fromkeys(payment, index)
    return conflict_count / PAYMENT_COUNT


def compute_crossing_share(workload: Workload, range_count: int) -> float:
    range_size = workload.account_count // range_count
    is_crossing = (debtor // range_size != creditor // range_size for debtor, creditor in workload.payments)
    return sum(is_crossing) / PAYMENT_COUNT


def print_results(workload: Workload) -> None:
    def list_rows(payment: Payment) -> list[Resource]:
        return [("row", account) for account in payment]

    def list_leaves(payment: Payment) -> list[Resource]:
        return [("leaf", account // workload.accounts_per_leaf) for account in payment]

    def list_all_pages(payment: Payment) -> list[Resource]:
        return list_leaves(payment) + [("shared", index) for index in range(workload.shared_page_count)]

    print(f"{workload.name}, with {THREAD_COUNTS} threads")
    crossing_shares = (compute_crossing_share(workload, count) for count in THREAD_COUNTS)
    print("  share in two ranges:", *(f"{share:.2f}" for share in crossing_shares))
    for name, list_resources in (("all pages", list_all_pages), ("leaves", list_leaves), ("rows", list_rows)):
        for batch_size in (16, 64):
            speedups = (
                f"{compute_speedup(workload, list_resources, count, batch_size):.2f}"
                for count in THREAD_COUNTS
            )
            print(f"  speedup, ordered by {name}, batches of {batch_size}:", *speedups)
    shares = (f"{size}: {compute_conflict_share(workload, size):.2f}" for size in (4, 16, 64))
    print("  share with a row conflict, by window size:", *shares)


def main() -> None:
    random.seed(1)
    for workload in create_workloads():
        print_results(workload)


if __name__ == "__main__":
    main()
