"""Shows that correct histories pass and that each check detects the anomaly that it is for."""

import numpy
import pytest

from harness import Endpoint, wait_until
from harness.bench import RECORD_TYPE
from harness.postgres import run_postgres
from history import bench_record
from history.analysis import Expectations
from history.checks import CHECKS, check_history
from history.model import (
    ACKNOWLEDGED,
    READ_DEPTH,
    REFUSED,
    UNKNOWN,
    ClientError,
    History,
    LossReport,
    Payment,
    Read,
    StoredPayment,
    load_history,
)
from history.recorder import Recorder

WRITER_INSTANCES = ["a.1", "a.2", "c.1"]


class HistoryBuilder:
    """Each operation takes one second and follows the previous one, unless it is concurrent."""

    def __init__(self):
        self.history = History(writer_count=3, account_count=2)
        self.expectations = Expectations()
        self.time = 0.0

    def add_payment(self, writer, outcome=ACKNOWLEDGED, is_concurrent=False, has_scn=True):
        self.time += 0 if is_concurrent else 2
        number = len(self.history.payments) + 1
        payment = Payment(
            writer,
            number,
            WRITER_INSTANCES[writer],
            0,
            1,
            10**number,
            0,
            self.time,
            self.time,
            self.time + 1,
            outcome,
            number if has_scn and outcome == ACKNOWLEDGED else None,
        )
        self.history.payments.append(payment)
        return payment

    def add_read(self, instance, payments, is_primary=False, **fields):
        self.time += 2
        sequences = [
            [payment.sequence for payment in reversed(payments) if payment.writer == writer][:READ_DEPTH]
            for writer in range(3)
        ]
        read = Read(
            instance, self.time, self.time + 1, is_primary, sequences, sum_balances(payments), **fields
        )
        self.history.reads.append(read)
        return read

    def store_payments(self, payments):
        self.history.final_payments = [
            StoredPayment(*payment.key, 0, 1, payment.amount, True) for payment in payments
        ]
        self.history.final_balances = sum_balances(payments)

    def force_promotion(self, scn, time=None):
        self.expectations = Expectations(promotion_count=1, loss_report=LossReport("c", scn, time))

    def get_failed_checks(self):
        return set(check_history(self.history, self.expectations))


def sum_balances(payments):
    total = sum(payment.amount for payment in payments)
    return [-total, total]


def lose_acknowledged_payment(builder):
    builder.add_payment(0)
    builder.store_payments([])


def store_refused_payment(builder):
    builder.store_payments([builder.add_payment(0, REFUSED)])


def alter_stored_payment(builder):
    builder.store_payments([builder.add_payment(0)])
    builder.history.final_payments[0].is_message_correct = False


def store_half_of_unknown_payment(builder):
    builder.store_payments([builder.add_payment(0, UNKNOWN)])
    builder.history.final_balances = [0, 0]


def lose_payment_after_read(builder):
    builder.add_read("a.2", [builder.add_payment(0, UNKNOWN)])
    builder.store_payments([])


def read_payment_with_one_copy(builder):
    payment = builder.add_payment(0, UNKNOWN)
    builder.add_read("b.1", [payment])
    builder.store_payments([payment])
    builder.expectations.single_copy_periods.append((0, builder.time + 2))


def read_half_of_payment(builder):
    payment = builder.add_payment(0)
    builder.add_read("b.1", [payment]).balances[1] = 0
    builder.store_payments([payment])


def read_two_orders(builder):
    first, second = builder.add_payment(0), builder.add_payment(1, is_concurrent=True)
    builder.add_read("b.1", [first])
    builder.add_read("b.2", [second])
    builder.store_payments([first, second])


def read_later_payment_only(builder):
    first, second = builder.add_payment(0), builder.add_payment(1)
    builder.add_read("b.1", [second])
    builder.store_payments([first, second])


def reverse_scns(builder):
    first, second = builder.add_payment(0), builder.add_payment(1)
    first.scn, second.scn = second.scn, first.scn
    builder.store_payments([first, second])


def read_less_than_scn(builder):
    payment = builder.add_payment(0)
    builder.add_read("b.1", [], scn=payment.scn)
    builder.store_payments([payment])


def read_stale_primary(builder):
    builder.store_payments([builder.add_payment(0)])
    builder.add_read("a.2", [], is_primary=True)


def exceed_max_lag(builder):
    builder.store_payments([builder.add_payment(0)])
    builder.add_read("b.1", [], max_lag=0.5)


def read_backwards(builder):
    payment = builder.add_payment(0)
    builder.add_read("b.1", [payment])
    builder.add_read("b.1", [])
    builder.store_payments([payment])


def acknowledge_on_deposed_primary(builder):
    builder.store_payments([builder.add_payment(writer) for writer in (0, 2, 1)])
    builder.expectations.promotion_count = 1


def lose_more_than_reported(builder):
    builder.force_promotion(scn=builder.add_payment(0).scn)
    builder.store_payments([])


def keep_more_than_reported(builder):
    builder.store_payments([builder.add_payment(0)])
    builder.force_promotion(scn=0)


def lose_payment_before_reported_time(builder):
    builder.add_payment(0)
    builder.store_payments([])
    builder.force_promotion(scn=0, time=builder.time + 5)


def lose_payment_inside_history(builder):
    builder.add_payment(0, has_scn=False)
    builder.store_payments([builder.add_payment(1, has_scn=False)])
    builder.force_promotion(scn=0)


def return_internal_error(builder):
    builder.store_payments([])
    builder.history.errors.append(ClientError("a.1", 0, True, "XX000", "internal error"))


ANOMALIES = {
    lose_acknowledged_payment: "check_confirmed_payments_exist",
    store_refused_payment: "check_refused_payments_are_absent",
    alter_stored_payment: "check_rows_were_sent",
    store_half_of_unknown_payment: "check_final_balances",
    lose_payment_after_read: "check_read_payments_survive",
    read_payment_with_one_copy: "check_answers_are_protected",
    read_half_of_payment: "check_snapshots_are_atomic",
    read_two_orders: "check_snapshots_share_one_order",
    read_later_payment_only: "check_snapshots_follow_real_time",
    reverse_scns: "check_scn_is_commit_order",
    read_less_than_scn: "check_scn_is_commit_order",
    read_stale_primary: "check_reads_are_fresh",
    exceed_max_lag: "check_reads_are_fresh",
    read_backwards: "check_reads_are_monotonic",
    acknowledge_on_deposed_primary: "check_one_site_acknowledges",
    lose_more_than_reported: "check_reported_tail",
    keep_more_than_reported: "check_reported_tail",
    lose_payment_before_reported_time: "check_reported_tail",
    lose_payment_inside_history: "check_reported_tail",
    return_internal_error: "check_errors_are_documented",
}


@pytest.mark.parametrize("add_anomaly", ANOMALIES, ids=lambda function: function.__name__)
def test_anomaly_fails_exactly_its_check(add_anomaly):
    builder = HistoryBuilder()
    add_anomaly(builder)
    assert builder.get_failed_checks() == {ANOMALIES[add_anomaly]}


def test_every_check_has_an_anomaly():
    assert set(ANOMALIES.values()) == {check.__name__ for check in CHECKS}


def test_forced_promotion_with_exact_report_passes(tmp_path):
    builder = HistoryBuilder()
    kept = builder.add_payment(0)
    builder.force_promotion(kept.scn, builder.time)
    lost = builder.add_payment(1)
    builder.add_payment(0, REFUSED)
    builder.add_payment(0, UNKNOWN)
    builder.add_read("a.1", [kept, lost], is_primary=True, scn=lost.scn)
    builder.add_read("c.1", [kept], is_primary=True, scn=kept.scn)
    new = builder.add_payment(2)
    new.scn = lost.scn
    builder.add_read("a.1", [kept, new], scn=new.scn)
    builder.store_payments([kept, new])
    builder.history.save_history(tmp_path / "history.json")
    assert check_history(load_history(tmp_path / "history.json"), builder.expectations) == {}


@pytest.mark.parametrize(
    "outcomes, sites, is_stored, loss_report, expected_checks",
    [
        ([1, 2, 3, 4], "aaaa", [1, 1, 0, 1], None, set()),
        ([1, 2], "aa", [1, 0], None, {"check_bench_record"}),
        ([1, 3], "aa", [1, 1], None, {"check_bench_record"}),
        ([1, 1, 1], "aca", [1, 1, 1], None, {"check_one_site_acknowledges"}),
        ([1, 1, 1], "aac", [1, 0, 1], LossReport("c", 0, 0.5), set()),
        ([1, 1, 1], "aac", [0, 0, 1], LossReport("c", 0, 0.5), {"check_bench_record"}),
        ([1, 1, 1], "aac", [0, 1, 1], LossReport("c", 0), {"check_bench_record"}),
    ],
)
def test_bench_record_is_checked(outcomes, sites, is_stored, loss_report, expected_checks):
    payments = numpy.zeros(len(outcomes), dtype=RECORD_TYPE)
    payments["outcome"] = outcomes
    payments["scheduled_time_ns"] = numpy.arange(len(outcomes)) * 10**9
    payments["latency_us"] = 1000
    record = bench_record.BenchRecord(payments, numpy.array(list(sites)), numpy.array(is_stored, dtype=bool))
    history = History(writer_count=1, account_count=0)
    assert (
        set(bench_record.check_combined_history(history, record, None, Expectations(1, loss_report)))
        == expected_checks
    )


@pytest.mark.parametrize(
    "changed_counters, has_passed, loss_report, expected_checks",
    [
        ({}, True, None, set()),
        ({}, False, None, {"check_bench_report"}),
        ({"checked_payments": 0}, True, None, {"check_bench_report"}),
        ({}, False, LossReport("c", 0), set()),
        ({"wrong_balances": 1}, False, LossReport("c", 0), {"check_bench_report"}),
    ],
)
def test_bench_verification_is_checked(changed_counters, has_passed, loss_report, expected_checks):
    counters = dict.fromkeys(("refused_but_present", "unsent_rows", "wrong_rows", "wrong_balances"), 0)
    verification = {**counters, "checked_payments": 1, **changed_counters}
    report = {"passed": has_passed, "verification": verification, "errors": {}}
    history = History(writer_count=1, account_count=0)
    violations = bench_record.check_combined_history(history, None, report, Expectations(1, loss_report))
    assert set(violations) == expected_checks


def test_recorder_detects_split_brain_of_real_servers():
    with run_postgres(standby_count=2) as servers:
        endpoints = [
            Endpoint(f"{site}.1", "127.0.0.1", server.endpoint.port) for site, server in zip("abc", servers)
        ]
        with Recorder(endpoints, servers[0].environment, has_scn_functions=False) as recorder:

            def count_acknowledgements(site):
                return sum(
                    payment.site == site and payment.is_confirmed for payment in recorder.history.payments
                )

            wait_until(lambda: count_acknowledgements("a") > 20, "commits on the primary")
            servers[2].run_program("pg_ctl", "promote", "--wait")
            wait_until(lambda: count_acknowledgements("c") > 20, "commits on the promoted standby")
            history = recorder.finish_history()
    assert check_history(history, Expectations(promotion_count=1)).keys() >= {
        "check_confirmed_payments_exist",
        "check_one_site_acknowledges",
        "check_snapshots_share_one_order",
        "check_reads_are_fresh",
    }
