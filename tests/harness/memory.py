import re
from pathlib import Path

MEBIBYTE = 1024 * 1024


def read_peak_memory(pid: int) -> int:
    """The peak resident set size of process `pid`, in bytes."""
    (kibibytes,) = re.findall(r"VmHWM:\s+(\d+) kB", Path(f"/proc/{pid}/status").read_text())
    return int(kibibytes) * 1024
