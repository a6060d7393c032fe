"""A bundle that the archive loses before its run is evicted keeps its size and checksum,
and is LOST. The site has every frame, but never sends it again.

In the control the bundle is deleted instead."""

from cluster import need, until
from everyday.common import CONTROL, play, say
from outside.kit import Small, Tape
from promises.rig import soon


def case():
    with Tape() as tape, Small([tape]) as c:
        tape.migrates = False
        c.take(1, 3)
        until("the run is copied", 60, lambda: len(tape.bundles()) == 3 and tape.count("POST", "archiveinfo"))
        bundle = tape.bundles()[1]
        with tape.lock:
            tape.files.pop(bundle) if CONTROL else tape.lost.add(bundle)
            tape.migrates, tape.unwritten = True, set()
        if soon(80, lambda: c.evicted(1, "ridgeway")):
            need(bundle in tape.files and bundle not in tape.lost, "the run was evicted without its bundle")
            return False, "the bundle was sent again, and the run is evicted"
        say("status:", c.complaints())
        say("verify:", c.says("verify", 1))
        return True, f"after 80 s the run is not evicted, and its LOST bundle has been sent {tape.count('PUT', bundle)} time in all"


play(case)
