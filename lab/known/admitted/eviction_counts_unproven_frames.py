"""A site evicts only what it has checked in its own archive again, and every saved frame is at both sites (ARC2, B2).
Ridgeway's archive loses a run's bundles, and one of its stores dies. The run is then
evicted, and the store comes back empty. Every frame must be in
Ridgeway's stores or in its archive again. With `control` the store dies after the eviction."""

import os
import time

from admitted.kit import RIDGEWAY, Archived
from cluster import SITES, need, until
from everyday.common import CONTROL, play, say
from promises.rig import soon


def case():
    with Archived({"evict_above": 0.99}, stores=3, streams=1, buffers=1, bundle_size="1MB") as c:
        archive, store = c.archives[RIDGEWAY], c.pick(RIDGEWAY, "store")[:1]
        c.take(1, 48, data=lambda *_: os.urandom(130_000))
        until("the run is archived", 90, lambda: all(c.count("archived", site) == 48 for site in SITES))
        for path in archive.bundles():
            del archive.files[path]
        if not CONTROL:
            c.wipe(store)
            time.sleep(5)
        c.config["retention"]["evict_above"] = 0
        need(c.apply().returncode == 0, "the file was not applied")
        soon(20, lambda: c.count("evicted", RIDGEWAY) == 48)
        say(f"Ridgeway calls {c.count('evicted', RIDGEWAY)} frames evicted, and its archive has {len(archive.bundles())} bundles")
        c.wipe(store)
        c.start(store)

        def nowhere():
            kept = list(archive.files.values())
            return [
                key
                for key, body in c.sent.items()
                if not any(body in file for file in kept)
                and c.ask(RIDGEWAY, "GET", "/streams/{}/frames/{}?local=true".format(*key[1:]))[0] != 200
            ]

        soon(45, lambda: not nowhere())
        gone, evicted, gaps = nowhere(), c.count("evicted", RIDGEWAY), c.cli("gaps", 1, show=3).returncode
        status = c.cli("status", "--check", show=0)
        say([line for line in status.said.splitlines() if "up to date" in line])
        return bool(gone), (
            f"{len(gone)} of 48 frames are neither in Ridgeway's stores nor in its archive; it calls {evicted} evicted; "
            f"`gaps` exited {gaps}, `status --check` {status.returncode} and `verify` {c.cli('verify', 1).returncode}"
        )


play(case)
