"""Each check yields a description of every violation that it finds."""

import itertools
import math
from typing import Callable, Iterable, Iterator

import numpy

from history.analysis import Analysis, Array, Expectations
from history.model import ACKNOWLEDGED, READ_DEPTH, REFUSED, History, Payment

MAX_REPORTED_COUNT = 3
# Allowed difference between the wall clocks of the servers and the recorder, in seconds.
CLOCK_TOLERANCE = 0.05
# 40P01 is PostgreSQL's deadlock error.
WRITE_SQLSTATES = {"40001", "40P01", "57P03", "25006", "08007", "57P01", "72000"}
READ_SQLSTATES = {"57P03", "57P01", "72000", "55000"}


def check_confirmed_payments_exist(analysis: Analysis) -> Iterator[str]:
    for payment in analysis.history.payments:
        if (
            payment.is_confirmed
            and payment.key not in analysis.stored_keys
            and not analysis.is_in_lost_tail(payment)
        ):
            yield f"lost: {payment}"


def check_refused_payments_are_absent(analysis: Analysis) -> Iterator[str]:
    for payment in itertools.chain(*analysis.chains):
        if payment.outcome == REFUSED:
            yield f"took effect: {payment}"


def check_rows_were_sent(analysis: Analysis) -> Iterator[str]:
    payments = {payment.key: payment for payment in analysis.history.payments}
    for key in analysis.observed_keys - payments.keys():
        yield f"a read returned (writer, sequence)={key}, which was never sent"
    if len(analysis.stored_keys) != len(analysis.history.final_payments):
        yield "a primary key is stored twice"
    for row in analysis.history.final_payments:
        sent = payments.get((row.writer, row.sequence))
        if (
            not sent
            or not row.is_message_correct
            or ((row.debtor, row.creditor, row.amount) != (sent.debtor, sent.creditor, sent.amount))
        ):
            yield f"{row} differs from {sent}"
    latest_start_times = analysis.compute_included_maximum(lambda payment: payment.start_time)
    for index in numpy.flatnonzero(latest_start_times > [read.finish_time for read in analysis.reads]):
        yield f"{analysis.describe_read(index)} has a payment that was sent later"


def check_final_balances(analysis: Analysis) -> Iterator[str]:
    expected_balances = [0] * analysis.history.account_count
    for payment in analysis.history.payments:
        if payment.key in analysis.stored_keys:
            expected_balances[payment.debtor] -= payment.amount
            expected_balances[payment.creditor] += payment.amount
    if analysis.history.final_balances != expected_balances:
        yield f"actual={analysis.history.final_balances} expected={expected_balances}"


def check_read_payments_survive(analysis: Analysis) -> Iterator[str]:
    for payment in itertools.chain(*analysis.chains):
        is_absent = payment.key not in analysis.stored_keys and not analysis.is_in_lost_tail(payment)
        if is_absent and payment.key in analysis.observed_keys:
            yield f"read at {analysis.get_known_time(payment):.4f}, then lost: {payment}"


def check_answers_are_protected(analysis: Analysis) -> Iterator[str]:
    """No acknowledgement, read or duplicate-key error reveals a payment while it has one copy."""
    for start_time, end_time in analysis.expectations.single_copy_periods:
        for payment in itertools.chain(*analysis.chains):
            if payment.start_time > start_time and analysis.get_known_time(payment) < end_time:
                yield f"revealed at {analysis.get_known_time(payment):.4f} with one copy: {payment}"


def check_snapshots_are_atomic(analysis: Analysis) -> Iterator[str]:
    """The balances of a snapshot are those of exactly its payments, and it skips no payment of a writer."""
    expected_balances = numpy.zeros((len(analysis.reads), analysis.history.account_count), dtype=numpy.int64)
    for writer, chain in enumerate(analysis.chains):
        deltas = numpy.zeros((len(chain) + 1, analysis.history.account_count), dtype=numpy.int64)
        for position, payment in enumerate(chain, 1):
            deltas[position, [payment.debtor, payment.creditor]] = -payment.amount, payment.amount
        expected_balances += deltas.cumsum(axis=0)[analysis.positions[:, writer]]
    for index, read in enumerate(analysis.reads):
        expected_sequences = [
            [chain[offset].sequence for offset in reversed(range(position)[-READ_DEPTH:])]
            for chain, position in zip(analysis.chains, analysis.positions[index].tolist())
        ]
        if read.sequences != expected_sequences:
            yield f"{analysis.describe_read(index)} has {read.sequences}, expected {expected_sequences}"
        elif read.balances != expected_balances[index].tolist():
            yield f"{analysis.describe_read(index)} has {read.balances}, expected {expected_balances[index]}"


def find_regressions(analysis: Analysis, indexes: Array) -> Iterator[tuple[int, int]]:
    """The consecutive reads in `indexes` of which the second lacks a payment of the first."""
    for offset in numpy.flatnonzero((numpy.diff(analysis.positions[indexes], axis=0) < 0).any(axis=1)):
        yield indexes[offset], indexes[offset + 1]


def check_snapshots_share_one_order(analysis: Analysis) -> Iterator[str]:
    """Of any two snapshots, on whichever instances, one contains the other."""
    for index in numpy.flatnonzero(analysis.has_lost_payment & analysis.has_new_payment):
        yield f"{analysis.describe_read(index)} mixes the lost tail with payments of the promoted site"
    by_size = numpy.argsort(analysis.positions.sum(axis=1), kind="stable")
    pairs = {
        pair
        for is_other_branch in (analysis.has_lost_payment, analysis.has_new_payment)
        for pair in find_regressions(analysis, by_size[~is_other_branch[by_size]])
    }
    for first, second in sorted(pairs):
        yield f"neither contains the other: {analysis.describe_read(first)}; {analysis.describe_read(second)}"


def check_snapshots_follow_real_time(analysis: Analysis) -> Iterator[str]:
    """A snapshot that has a payment has every payment that any client knew of before that one was sent."""
    latest_start_times = analysis.compute_included_maximum(lambda payment: payment.start_time)
    earliest_missing_times = analysis.compute_excluded_minimum(
        analysis.get_known_time, analysis.has_new_payment
    )
    for index in numpy.flatnonzero(earliest_missing_times < latest_start_times):
        yield (
            f"{analysis.describe_read(index)} has a payment sent at {latest_start_times[index]:.4f} "
            f"but lacks one known at {earliest_missing_times[index]:.4f}"
        )


def check_scn_is_commit_order(analysis: Analysis) -> Iterator[str]:
    """SCNs are unique and follow real time, and a snapshot has exactly the payments up to its SCN."""
    payments = [payment for payment in itertools.chain(*analysis.chains) if payment.scn is not None]
    branch_filters = [analysis.is_in_lost_tail]
    if analysis.expectations.loss_report:
        branch_filters.append(analysis.is_on_promoted_site)
    for is_other_branch in branch_filters:
        latest: Payment | None = None
        previous_scn = None
        for payment in sorted(
            itertools.filterfalse(is_other_branch, payments), key=lambda payment: payment.scn or 0
        ):
            if payment.scn == previous_scn:
                yield f"shares its SCN with another payment: {payment}"
            if latest and analysis.get_known_time(payment) < latest.send_time:
                yield f"{payment} was known before {latest} was sent, but has the higher SCN"
            if not latest or payment.send_time > latest.send_time:
                latest = payment
            previous_scn = payment.scn

    def get_old_branch_scn(payment: Payment) -> float:
        return math.inf if analysis.is_on_promoted_site(payment) else payment.scn or math.inf

    read_scns = numpy.array([math.nan if read.scn is None else read.scn for read in analysis.reads])
    highest_included = analysis.compute_included_maximum(lambda payment: payment.scn or -math.inf)
    lowest_excluded = numpy.where(
        analysis.has_lost_payment,
        analysis.compute_excluded_minimum(get_old_branch_scn, ~analysis.has_lost_payment),
        analysis.compute_excluded_minimum(
            lambda payment: payment.scn or math.inf, ~analysis.has_lost_payment
        ),
    )
    for index in numpy.flatnonzero((highest_included > read_scns) | (lowest_excluded <= read_scns)):
        yield (
            f"{analysis.describe_read(index)} has scn={highest_included[index]:.0f} "
            f"and lacks scn={lowest_excluded[index]:.0f}"
        )


def check_reads_are_fresh(analysis: Analysis) -> Iterator[str]:
    """A primary returns every payment known before the read; a standby, those known max_standby_lag
    before.
    """
    report = analysis.expectations.loss_report
    promoted_site = report.promoted_site if report else None
    is_on_promoted_site = numpy.array([read.site == promoted_site for read in analysis.reads], dtype=bool)
    # After the promotion a former primary may be a standby of the promoted site.
    is_primary = numpy.array([read.is_primary for read in analysis.reads], dtype=bool)
    may_omit_tail = numpy.where(
        is_primary, is_on_promoted_site, analysis.has_new_payment | is_on_promoted_site
    )
    earliest_missing_times = analysis.compute_excluded_minimum(analysis.get_known_time, may_omit_tail)
    max_lags = [
        0 if read.is_primary else (read.max_lag or math.inf) + CLOCK_TOLERANCE for read in analysis.reads
    ]
    for index in numpy.flatnonzero(earliest_missing_times < analysis.read_start_times - max_lags):
        yield (
            f"{analysis.describe_read(index)} with max_lag={analysis.reads[index].max_lag} "
            f"lacks a payment known at {earliest_missing_times[index]:.4f}"
        )


def check_reads_are_monotonic(analysis: Analysis) -> Iterator[str]:
    """No instance goes backwards, across reconnects and restarts too, except to drop a lost tail."""
    instances = numpy.array([read.instance for read in analysis.reads])
    by_time = numpy.argsort(analysis.read_start_times)
    for instance in sorted(set(instances)):
        for first, second in find_regressions(analysis, by_time[instances[by_time] == instance]):
            if not analysis.has_lost_payment[first] or analysis.has_lost_payment[second]:
                yield f"{analysis.describe_read(first)} was followed by {analysis.describe_read(second)}"


def find_site_alternation(
    acknowledgements: dict[str, tuple[Array, Array]], limit: int
) -> list[tuple[str, float]]:
    """The longest sequence, up to `limit`, of (site, finish time) in which each commit was sent after the
    previous one, of another site, was acknowledged. The values of `acknowledgements` are send and finish
    times.
    """
    # Per site, the sequence of the current length that ends there earliest.
    sequences = {
        site: [(site, finish.min())] for site, (_, finish) in acknowledgements.items() if finish.size
    }
    longest: list[tuple[str, float]] = []
    while sequences and len(longest) < limit:
        longest = next(iter(sequences.values()))
        extended = {}
        for site, (send_times, finish_times) in acknowledgements.items():
            candidates = [sequence for last_site, sequence in sequences.items() if last_site != site]
            if candidates:
                earliest = min(candidates, key=lambda sequence: sequence[-1][1])
                later_finish_times = finish_times[send_times > earliest[-1][1]]
                if later_finish_times.size:
                    extended[site] = [*earliest, (site, later_finish_times.min())]
        sequences = extended
    return longest


def check_one_site_acknowledges(analysis: Analysis) -> Iterator[str]:
    """The acknowledging site changes no more often than a standby was promoted."""
    intervals: dict[str, list[Array]] = {
        site: [times] for site, times in analysis.other_acknowledgements.items()
    }
    for payment in analysis.history.payments:
        if payment.outcome == ACKNOWLEDGED:
            intervals.setdefault(payment.site, []).append(
                numpy.array([[payment.send_time], [payment.finish_time]])
            )
    merged = {site: numpy.concatenate(arrays, axis=1) for site, arrays in intervals.items()}
    promotion_count = analysis.expectations.promotion_count
    alternation = find_site_alternation(
        {site: (times[0], times[1]) for site, times in merged.items()}, limit=promotion_count + 2
    )
    if len(alternation) > promotion_count + 1:
        yield f"promotion_count={promotion_count}, but these (site, time) acknowledged in turn: {alternation}"


def check_reported_tail(analysis: Analysis) -> Iterator[str]:
    """A forced promotion loses the payments after its reported SCN and time, all of them and no other."""
    report = analysis.expectations.loss_report
    if report is None:
        return
    old_payments = list(
        itertools.filterfalse(analysis.is_on_promoted_site, itertools.chain(*analysis.chains))
    )
    lost_times = [
        analysis.get_known_time(payment) for payment in old_payments if analysis.is_in_lost_tail(payment)
    ]
    first_lost_time = min(lost_times, default=math.inf)
    if report.time is not None and first_lost_time < report.time - CLOCK_TOLERANCE:
        yield f"a payment known at {first_lost_time:.4f} is lost, before the time of {report}"
    for payment in old_payments:
        is_lost = analysis.is_in_lost_tail(payment)
        if payment.scn is not None and is_lost != (payment.scn > report.scn):
            yield f"is_lost={is_lost} contradicts {report}: {payment}"
        if not is_lost and payment.start_time > first_lost_time:
            yield f"kept although a payment known at {first_lost_time:.4f} is lost: {payment}"


def check_errors_are_documented(analysis: Analysis) -> Iterator[str]:
    first_read_times: dict[str, float] = {}
    for read in analysis.reads:
        first_read_times.setdefault(read.instance, read.finish_time)
    for error in analysis.history.errors:
        allowed = (
            WRITE_SQLSTATES if error.is_write else READ_SQLSTATES
        ) | analysis.expectations.allowed_sqlstates
        # A standby lacks the tables until it has applied their creation.
        is_table_pending = (
            error.sqlstate == "42P01" and error.time < first_read_times.get(error.instance, math.inf) + 1
        )
        if error.sqlstate not in allowed and not is_table_pending:
            yield str(error)


CHECKS: list[Callable[[Analysis], Iterator[str]]] = [
    check_confirmed_payments_exist,
    check_refused_payments_are_absent,
    check_rows_were_sent,
    check_final_balances,
    check_read_payments_survive,
    check_answers_are_protected,
    check_snapshots_are_atomic,
    check_snapshots_share_one_order,
    check_snapshots_follow_real_time,
    check_scn_is_commit_order,
    check_reads_are_fresh,
    check_reads_are_monotonic,
    check_one_site_acknowledges,
    check_reported_tail,
    check_errors_are_documented,
]


def summarize_violations(violations: Iterable[str]) -> list[str]:
    descriptions = list(violations)
    omitted_count = len(descriptions) - MAX_REPORTED_COUNT
    return descriptions[:MAX_REPORTED_COUNT] + [f"and {omitted_count} more"] * (omitted_count > 0)


def check_history(
    history: History, expectations: Expectations, other_acknowledgements: dict[str, Array] | None = None
) -> dict[str, list[str]]:
    """The first violations of each check that fails, by check name.

    `other_acknowledgements` has, per site, the send times and finish times of other clients' commits.
    """
    analysis = Analysis(history, expectations, other_acknowledgements or {})
    results = {check.__name__: summarize_violations(check(analysis)) for check in CHECKS}
    return {name: violations for name, violations in results.items() if violations}


def format_violations(violations: dict[str, list[str]]) -> str:
    return "\n".join(f"{name}: {line}" for name, lines in violations.items() for line in lines)
