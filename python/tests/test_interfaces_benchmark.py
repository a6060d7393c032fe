"""Plays a small case of benchmarks/interfaces, which checks every answer. The figures mean nothing at this size."""

import subprocess
import sys
from pathlib import Path

import pytest
from cluster import REPOSITORY


@pytest.mark.timeout(900)
@pytest.mark.usefixtures("build")  # it needs what the C++ sender does
def test_every_row_is_timed(binary: Path, tmp_path: Path) -> None:
    (tmp_path / "butterfly").symlink_to(binary)
    options = ["--files", "3", "--large", "0", "--repeats", "1", "--tools", tmp_path]
    table = subprocess.check_output([sys.executable, REPOSITORY / "benchmarks/interfaces/interfaces.py", *options], text=True)
    assert table.count("| 3 x ") == 13
