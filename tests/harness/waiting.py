import os
import time
from typing import Callable, TypeVar

Value = TypeVar("Value")

# Sanitizer builds and small machines set this above 1.
TIMEOUT_SCALE = float(os.environ.get("REDOGUARD_TEST_TIMEOUT_SCALE", "1"))


def wait_until(
    condition: Callable[[], Value | None],
    description: str = "the condition",
    timeout: float = 60.0,
    interval: float = 0.05,
    ignored: tuple[type[Exception], ...] = (),
) -> Value:
    """Returns the first true result of `condition`. An exception in `ignored` counts as a false result."""
    deadline = time.monotonic() + timeout * TIMEOUT_SCALE
    while True:
        last_result: object
        try:
            result = last_result = condition()
            if result:
                return result
        except ignored as error:
            last_result = error
        if time.monotonic() >= deadline:
            raise TimeoutError(f"timeout={timeout} s waiting for {description}; last result: {last_result!r}")
        time.sleep(interval)
