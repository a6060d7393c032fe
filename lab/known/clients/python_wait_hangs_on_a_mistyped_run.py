"""Python raises NotFoundError if the run does not exist (TAG11, docs/python.md), as `butterfly wait` exits 4.
`client.wait(77)` is given a run that nobody has opened or sent to, and neither returns, raises nor says anything in 45 s, which is beyond
its patience. With `control` it is given a run that is complete."""

import subprocess

from clients.kit import python, shape
from cluster import need
from everyday.common import CONTROL, C, play


def case():
    with C(shape=shape()) as c:
        c.take(1, 2)
        need(c.cli("wait 77", show=0).returncode == 4, "`butterfly wait 77` does not exit 4")
        try:
            ran = python(c, f"import butterfly; print(butterfly.Client().wait({1 if CONTROL else 77}).state)", timeout=45)
        except subprocess.TimeoutExpired as hung:
            return not hung.stderr, f"after 45 s, wait(77) had not ended, and had said {hung.stderr or 'nothing'}"
        return False, ran.last


play(case)
