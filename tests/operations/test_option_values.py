"""Option values that a command could misinterpret are usage errors."""

import subprocess

import pytest

from harness import get_binary_path
from harness.program import get_clean_environment

URL = "gs://bucket/redoguard"


def assert_usage_error(directory, arguments, expected_text):
    command = [get_binary_path(), *arguments.split()]
    environment = get_clean_environment()
    result = subprocess.run(command, env=environment, cwd=directory, capture_output=True, text=True)
    assert result.returncode == 2 and expected_text in result.stderr, result.stderr
    assert not list(directory.iterdir())


@pytest.mark.parametrize(
    "arguments",
    [
        "backup",
        "backup --list",
        "restore --to-scn 1",
        "redo dump --backup",
        "rejoin a --export",
        "seed a --discard-data --export",
        "bench --record",
        "dev env --directory",
        "status --config",
    ],
)
def test_url_is_refused_as_a_path(tmp_path, arguments):
    assert_usage_error(tmp_path, f"{arguments} {URL}", f'"{URL}" is a URL')


@pytest.mark.parametrize("option", ["--expire", "--timeout", "--follow --base-interval"])
def test_month_is_refused_as_a_duration(tmp_path, option):
    assert_usage_error(tmp_path, f"backup archive {option} 1M", 'invalid duration "1M"')


@pytest.mark.parametrize("value", ["0x10", "-1", "1e3"])
@pytest.mark.parametrize("arguments", ["restore archive --to-scn", "redo dump --from-scn", "instance --id"])
def test_integer_must_be_decimal(tmp_path, arguments, value):
    assert_usage_error(tmp_path, f"{arguments}={value}", f'"{value}" is not a decimal integer')
