"""What the clients observed. All times are CLOCK_MONOTONIC seconds of the recording machine."""

import dataclasses
import json
from dataclasses import dataclass, field
from pathlib import Path

ACKNOWLEDGED = "acknowledged"
DUPLICATE = "duplicate"  # An attempt had an unknown outcome, and a later one found its primary key.
REFUSED = "refused"
UNKNOWN = "unknown"

# A read returns this many of each writer's newest payments.
READ_DEPTH = 3


@dataclass
class Payment:
    """A writer is bound to one instance, and starts a payment only when its previous one has a
    definite outcome.
    """

    writer: int
    sequence: int
    instance: str
    debtor: int  # An index into Read.balances, like `creditor`.
    creditor: int
    amount: int
    message_size: int
    start_time: float  # Of the first attempt.
    send_time: float  # Of the last attempt.
    finish_time: float
    outcome: str = UNKNOWN
    scn: int | None = None

    @property
    def key(self) -> tuple[int, int]:
        return self.writer, self.sequence

    @property
    def site(self) -> str:
        return self.instance.partition(".")[0]

    @property
    def is_confirmed(self) -> bool:
        return self.outcome in (ACKNOWLEDGED, DUPLICATE)


@dataclass
class Read:
    """One read-only transaction."""

    instance: str
    start_time: float
    finish_time: float
    is_primary: bool
    sequences: list[list[int]]  # Per writer, its newest READ_DEPTH payments, newest first.
    balances: list[int]
    scn: int | None = None
    max_lag: float | None = None  # The value of max_standby_lag, in seconds.

    @property
    def site(self) -> str:
        return self.instance.partition(".")[0]


@dataclass
class StoredPayment:
    writer: int
    sequence: int
    debtor: int
    creditor: int
    amount: int
    is_message_correct: bool


@dataclass
class ClientError:
    instance: str
    time: float
    is_write: bool
    sqlstate: str
    message: str


@dataclass
class LossReport:
    """What a forced promotion reported: everything after `scn` and `time` is lost."""

    promoted_site: str
    scn: int
    time: float | None = None


@dataclass
class History:
    writer_count: int
    account_count: int
    payments: list[Payment] = field(default_factory=list)
    reads: list[Read] = field(default_factory=list)
    errors: list[ClientError] = field(default_factory=list)
    # The content of the primary after the last fault.
    final_payments: list[StoredPayment] = field(default_factory=list)
    final_balances: list[int] = field(default_factory=list)
    wall_clock_offset: float = 0.0  # The Unix time minus the monotonic time.

    def save_history(self, file: Path) -> None:
        file.write_text(json.dumps(self, default=vars))


def load_history(file: Path) -> History:
    history = History(**json.loads(file.read_text()))
    element_types = {
        "payments": Payment,
        "reads": Read,
        "errors": ClientError,
        "final_payments": StoredPayment,
    }
    lists = {name: [kind(**item) for item in getattr(history, name)] for name, kind in element_types.items()}
    return dataclasses.replace(history, **lists)
