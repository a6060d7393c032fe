"""DASH1 and docs/dashboard.md: a site is behind only if it lacks something that it should
have, and the verdict says what to do. On a healthy cluster a later
pass is completed, and its outputs reach both sites. It is then discarded with `butterfly pass discard`. With `control` it is not.
"""

import time

from core.kit import CONTROL, main
from promises.rig import must
from status.common import Watched, words


def case():
    with Watched(workers=1) as c:
        c.take_run(1, 20)
        c.ok("reprocess", 1, "later")
        c.ok("wait", 1)
        must("both sites have every output", 90, lambda: c.command("verify", 1).returncode == 0)
        time.sleep(12)  # until then they count as on their way
        must("every verdict is fine", 30, c.fine)
        if not CONTROL:
            c.ok("pass", "discard", 1, "later")
        warnings, exits = [], None
        for at, health in c.watch(25):
            if health["of"]["sites"]["level"] in ("warning", "alarm"):
                warnings.append((at, health["of"]["sites"]))
                exits = exits or c.check().returncode
        if not warnings:
            return False, "both sites were up to date throughout"
        return (
            True,
            (
                f"after the discard `status --check` exits {exits}, and for "
                f"{warnings[-1][0] - warnings[0][0]:.0f} s the verdict is {words(warnings[len(warnings) // 2][1])}"
            ),
        )


main(case)
