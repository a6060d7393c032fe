"""A buffer with one core is offered 6,000 small frames a second, over at most 6,000 connections.
In the second half it must still take 0.9 of its best rate. This plays BenchmarkFlood of lab/load."""

import os
import re
import statistics
import subprocess

from cluster import need
from frames.common import main


def case() -> tuple[bool, str]:
    own, *rest = map(str, (sorted(os.sched_getaffinity(0)) * 3)[-3:])
    others = ",".join(rest)
    command = f"taskset --cpu-list {own},{others} go test ./lab/load -run ^$ -bench Flood -benchtime 1x"
    options = f"-rate 6000 -connections 6000 -cores {own}/{others}/{others}"
    printed = subprocess.check_output(f"{command} {options}".split(), text=True)
    taken = [int(n) for n in re.findall(r"(\d+) taken a second", printed)][2:]  # at first the buffer is filling
    need(taken, "the benchmark printed no rates")
    best, late = max(taken), statistics.median(taken[-5:])
    return late < 0.9 * best or late == 0, f"once full, the buffer took these frames a second: {taken}"


main(case)
