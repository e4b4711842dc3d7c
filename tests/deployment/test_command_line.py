import pytest

from harness import REPOSITORY_DIRECTORY, run_redoguard

EXAMPLE_CONFIG = REPOSITORY_DIRECTORY / "packaging" / "redoguard.toml"


@pytest.mark.parametrize(
    "arguments, expected_text",
    [
        ([], "Usage:"),
        (["statsu"], "statsu"),
        (["status"], "--config FILE or REDOGUARD_CONFIG is required"),
        (["instance", "--site", "a"], "--id is required"),
        (["dev", "up", "--instances", "9"], "--instances"),
        (["dev", "link", "a", "b", "--rtt", "300"], 'invalid duration "300"'),
        (["dev", "link", "a", "b"], "At least 1 option"),
        (["dev", "link", "a", "b", "--cut", "--reset"], "excludes"),
    ],
)
def test_usage_errors_exit_with_status_2(arguments, expected_text):
    result = run_redoguard(*arguments, check=False)
    assert result.returncode == 2 and expected_text in result.stderr


def test_config_comes_from_either_option_position_or_the_environment():
    expected_output = run_redoguard("check-config", "--config", EXAMPLE_CONFIG).stdout
    assert "b.4 b-4.example:7410" in expected_output
    assert run_redoguard("--config", EXAMPLE_CONFIG, "check-config").stdout == expected_output
    environment = {"REDOGUARD_CONFIG": str(EXAMPLE_CONFIG)}
    assert run_redoguard("check-config", environment=environment).stdout == expected_output


@pytest.mark.parametrize(
    "arguments, expected_text",
    [
        (["storage", "--site", "z"], 'unknown site "z"'),
        (["instance", "--site", "c", "--id", "2"], "site c has instances 1 to 1"),
        (["storage", "--site", "a"], "redoguard init --credentials-only"),
    ],
)
def test_refusals_exit_with_status_1(tmp_path, arguments, expected_text):
    config_file = tmp_path / "redoguard.toml"
    config_file.write_text(EXAMPLE_CONFIG.read_text().replace("/etc/redoguard", str(tmp_path)))
    result = run_redoguard(*arguments, "--config", config_file, check=False)
    assert result.returncode == 1 and expected_text in result.stderr
