"""Derives from a history the facts that several checks need."""

import bisect
from dataclasses import dataclass, field
from typing import Any, Callable

import numpy
import numpy.typing

from history.model import History, LossReport, Payment

Array = numpy.typing.NDArray[Any]


@dataclass
class Expectations:
    """What the operator did and was told during a history."""

    promotion_count: int = 0
    # Of the only forced promotion, after which no other site may have become the primary.
    loss_report: LossReport | None = None
    allowed_sqlstates: set[str] = field(default_factory=set)  # Beyond those that any fault may cause.
    # The start and end times of the periods in which the faults let only one site store new redo.
    single_copy_periods: list[tuple[float, float]] = field(default_factory=list)


class Analysis:
    """A writer's *chain* is its payments that ever took effect: stored, confirmed, or returned by a read.

    A writer is sequential, so a correct snapshot holds a prefix of each chain. `positions[read, writer]` is
    the length of that prefix.
    """

    def __init__(
        self, history: History, expectations: Expectations, other_acknowledgements: dict[str, Array]
    ) -> None:
        self.other_acknowledgements = other_acknowledgements
        self.history = history
        self.expectations = expectations
        self.reads = history.reads
        self.stored_keys = {(row.writer, row.sequence) for row in history.final_payments}
        self.observed_keys = {
            (writer, sequence)
            for read in self.reads
            for writer, sequences in enumerate(read.sequences)
            for sequence in sequences
        }
        self.chains: list[list[Payment]] = [[] for _ in range(history.writer_count)]
        for payment in sorted(history.payments, key=lambda payment: payment.key):
            if payment.is_confirmed or payment.key in self.stored_keys or payment.key in self.observed_keys:
                self.chains[payment.writer].append(payment)

        self.positions = numpy.zeros((len(self.reads), history.writer_count), dtype=numpy.int64)
        for writer, chain in enumerate(self.chains):
            sequences = [payment.sequence for payment in chain]
            self.positions[:, writer] = [
                bisect.bisect_right(sequences, max(read.sequences[writer], default=0)) for read in self.reads
            ]
        self.read_start_times = numpy.array([read.start_time for read in self.reads])
        self.known_times = self.compute_known_times()

        # A forced promotion forks the history into the lost tail and the promoted site's own payments.
        self.has_lost_payment = self.find_reads_containing(self.is_in_lost_tail)
        self.has_new_payment = self.find_reads_containing(self.is_on_promoted_site)

    def compute_known_times(self) -> dict[tuple[int, int], float]:
        """When a client first learned that each payment of a chain was committed; infinity if none did."""
        known_times = {}
        finish_times = numpy.array([read.finish_time for read in self.reads])
        for writer, chain in enumerate(self.chains):
            times = numpy.full(len(chain) + 1, numpy.inf)
            numpy.minimum.at(times, self.positions[:, writer], finish_times)
            known_time = numpy.inf
            for position, payment in reversed(list(enumerate(chain, 1))):
                known_time = min(
                    known_time, times[position], payment.finish_time if payment.is_confirmed else numpy.inf
                )
                known_times[payment.key] = known_time
        return known_times

    def is_on_promoted_site(self, payment: Payment) -> bool:
        report = self.expectations.loss_report
        return report is not None and payment.site == report.promoted_site

    def is_in_lost_tail(self, payment: Payment) -> bool:
        """Absent, and a forced promotion may explain it; check_reported_tail decides whether it does."""
        is_forced = self.expectations.loss_report is not None
        return is_forced and payment.key not in self.stored_keys and not self.is_on_promoted_site(payment)

    def compute_included_maximum(self, get_value: Callable[[Payment], float]) -> Array:
        """Per read, the maximum of `get_value` over the payments that it includes."""
        result = numpy.full(len(self.reads), -numpy.inf)
        for writer, chain in enumerate(self.chains):
            maximums = numpy.maximum.accumulate([-numpy.inf, *map(get_value, chain)])
            result = numpy.maximum(result, maximums[self.positions[:, writer]])
        return result

    def compute_excluded_minimum(self, get_value: Callable[[Payment], float], may_omit_tail: Array) -> Array:
        """Per read, the minimum of `get_value` over the payments that it lacks.

        Where `may_omit_tail` is true, the lost tail does not count.
        """

        def compute_minimum(get_counted_value: Callable[[Payment], float]) -> Array:
            result = numpy.full(len(self.reads), numpy.inf)
            for writer, chain in enumerate(self.chains):
                minimums = numpy.minimum.accumulate([numpy.inf, *map(get_counted_value, reversed(chain))])[
                    ::-1
                ]
                result = numpy.minimum(result, minimums[self.positions[:, writer]])
            return result

        without_tail = compute_minimum(
            lambda payment: numpy.inf if self.is_in_lost_tail(payment) else get_value(payment)
        )
        return numpy.where(may_omit_tail, without_tail, compute_minimum(get_value))

    def find_reads_containing(self, predicate: Callable[[Payment], bool]) -> Array:
        return self.compute_included_maximum(lambda payment: float(predicate(payment))) > 0

    def get_known_time(self, payment: Payment) -> float:
        return self.known_times[payment.key]

    def describe_read(self, index: int) -> str:
        read = self.reads[index]
        newest = [max(sequences, default=0) for sequences in read.sequences]
        return (
            f"read on {read.instance} from {read.start_time:.4f} to {read.finish_time:.4f} "
            f"(is_primary={read.is_primary} scn={read.scn} newest={newest})"
        )
