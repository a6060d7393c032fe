"""Commands for the scripts about redos."""

from collections.abc import Iterable
from subprocess import CompletedProcess
from typing import Any

from cluster import SITES
from history.kit import Farm, say
from promises.rig import must


def cli(c: Farm, line: str, show: int = 3) -> CompletedProcess[str]:
    r = c.command(*line.split())
    if show:
        say("$", line, "->", r.returncode, *["\n        " + t[:260] for t in (r.stdout + r.stderr).splitlines()[:show]])
    return r


def do(c: Farm, line: str, seconds: int = 60) -> None:
    must(line, seconds, lambda: cli(c, line, 0).returncode == 0)


def send(c: Farm, run: int, frames: Iterable[int], streams: list[str] | None = None) -> None:
    c.run = run
    for n in frames:
        for s in streams or c.info["streams"]:
            must("a frame is taken", 30, lambda s=s, n=n: c.put(s, n, f"r{run}{s}f{n}\n".encode()) in (200, 201))


def rows(c: Farm, run: int, name: str = "prompt") -> list[dict[str, Any]]:
    c.run = run
    return c.rows(SITES[0], name)
