"""Runs clang-tidy on each translation unit of a build, unless the same input has passed before.

Usage, in the repository's root directory: cached_tidy.py BUILD_DIRECTORY JOB_COUNT
"""

import hashlib
import json
import os
import shlex
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

CACHE_DIRECTORY = Path(os.environ.get("XDG_CACHE_HOME", Path.home() / ".cache")) / "redoguard" / "clang-tidy"


def compute_input_hash(tidy_command: list[str], entry: dict[str, str]) -> str:
    """Covers the version, configuration, options and all included files, but not the checkout's path."""
    inputs = [subprocess.check_output([*tidy_command, option]) for option in ("--version", "--dump-config")]
    # Unlike plain preprocessing, this keeps NOLINT comments, macros and whitespace, which checks read.
    command = [*shlex.split(entry["command"]), "-w", "-E", "-frewrite-includes", "-o", "-"]
    inputs += [entry["command"].encode(), subprocess.check_output(command, cwd=entry["directory"])]
    return hashlib.sha256(b"\0".join(inputs).replace(bytes(Path.cwd()), b".")).hexdigest()


def check_translation_unit(build_directory: Path, entry: dict[str, str]) -> bool:
    """Returns whether it passes. `entry` is its element of compile_commands.json."""
    tidy_command = ["clang-tidy-19", "-p", str(build_directory), "--quiet", entry["file"]]
    input_hash = compute_input_hash(tidy_command, entry)
    if (CACHE_DIRECTORY / input_hash).exists():
        return True
    has_passed = subprocess.call(tidy_command) == 0
    # A file may have been edited meanwhile.
    if has_passed and compute_input_hash(tidy_command, entry) == input_hash:
        (CACHE_DIRECTORY / input_hash).touch()
    return has_passed


def check_build(build_directory: Path, job_count: int) -> bool:
    CACHE_DIRECTORY.mkdir(parents=True, exist_ok=True)
    database = json.loads((build_directory / "compile_commands.json").read_text())
    with ThreadPoolExecutor(job_count) as pool:
        return all(list(pool.map(lambda entry: check_translation_unit(build_directory, entry), database)))


if __name__ == "__main__":
    sys.exit(0 if check_build(Path(sys.argv[1]), int(sys.argv[2])) else 1)
