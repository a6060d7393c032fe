"""When a tape is lost, the namespace still has each file's size and checksum, and only `archiveinfo` says LOST. The scrub never asks that.

Ridgeway has evicted a run, which Corbel's stores still have. One bundle becomes LOST. In the control it is deleted instead."""

import time

from cluster import need, until
from everyday.common import CONTROL, play, say
from outside.kit import Small, Tape
from promises.rig import soon


def case():
    with Tape() as tape, Small([tape], scrub_period="4s") as c:
        c.take(1, 3)
        until("Ridgeway has evicted the run", 60, lambda: c.evicted(1, "ridgeway"))
        time.sleep(3)
        tape.empty_the_disks()
        bundle = tape.bundles()[1]
        with tape.lock:
            tape.files.pop(bundle) if CONTROL else tape.lost.add(bundle)
        before = tape.count("HEAD", bundle)
        if soon(70, lambda: bundle in tape.files and bundle not in tape.lost):
            return False, "the scrub found it, and the bundle was copied again"
        scrubs = tape.count("HEAD", bundle) - before
        need(scrubs > 1, "no scrub came by")
        say("status:", c.complaints())
        say("run list:", c.says("run", "list")[1])
        return (
            True,
            (
                f"{scrubs} scrubs passed a bundle that the archive calls LOST, and it "
                f"was not copied again; `gaps` exits {c.command('gaps', 1).returncode}"
            ),
        )


play(case)
