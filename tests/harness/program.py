import os
import subprocess
from pathlib import Path
from typing import Mapping

from harness.waiting import TIMEOUT_SCALE

REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[2]


def get_binary_path(environment: Mapping[str, str] | None = None) -> Path:
    """The value of REDOGUARD_BINARY in `environment`, or else in the process environment."""
    variables = os.environ | dict(environment or {})
    return Path(variables.get("REDOGUARD_BINARY", REPOSITORY_DIRECTORY / "build" / "redoguard")).resolve()


def get_clean_environment() -> dict[str, str]:
    """The process environment without the variables that could point a client at another database."""
    return {
        name: value
        for name, value in os.environ.items()
        if not name.startswith("PG") and name != "REDOGUARD_CONFIG"
    }


def run_redoguard(
    *arguments: object,
    environment: Mapping[str, str] | None = None,
    check: bool = True,
    timeout: float = 120.0,
    input_text: str | None = None,
) -> subprocess.CompletedProcess[str]:
    """Runs the redoguard program; with `check`, an exit status other than 0 raises with the output."""
    result = subprocess.run(
        [str(get_binary_path(environment)), *map(str, arguments)],
        env=get_clean_environment() | dict(environment or {}),
        input=input_text or "",
        capture_output=True,
        text=True,
        timeout=timeout * TIMEOUT_SCALE,
        # Linux shares the CPU equally between sessions, and each server has its own. In the caller's session,
        # `status` can use up its request timeout waiting for a core.
        start_new_session=True,
    )
    if check and result.returncode != 0:
        command = " ".join(map(str, arguments))
        raise RuntimeError(
            f"redoguard {command}: exit status {result.returncode}\n{result.stdout}{result.stderr}"
        )
    return result
