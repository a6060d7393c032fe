"""Bug 3990. The command that an error prints cures it. Both sites have evicted a run. An admin deletes it, and then removes its
bundles from both archives, since a deletion does not. `run delete --now` says to delete it again with --skip-archive-check first.

control: the bundles stay."""

import tempfile
import time

from history.kit import CONTROL, Archive, Farm, play, say
from promises.rig import must, soon


def case(folder: str) -> tuple[bool, str]:
    archives = {site: Archive(f"{folder}/{site}") for site in ("ridgeway", "corbel")}
    retention = {"evict_above": 0, "archives": {site: archive.keys for site, archive in archives.items()}}
    with Farm(stores=3, workers=1, retention=retention, scrub_period="10s") as c:

        def delete(*flags: str) -> bool:
            done = c.command("run", "delete", 1, *flags)
            say("run delete 1", *flags, "exits", done.returncode, done.stderr.strip())
            return done.returncode == 0

        c.take_run(1, 9)
        c.ok("wait", 1)
        for site in archives:
            must("it is evicted", 60, lambda site=site: c.ask(site, "GET", "/streams/s000/frames/0?local=true")[0] in (404, 409))
        time.sleep(12)
        must("it is deleted", 60, delete)
        if not CONTROL:
            for archive in archives.values():
                archive.empty()
            must("the scrub has noticed", 90, lambda: "vanished" in c.command("run", "list", "--json").stdout)
        if delete("--now") or soon(5, lambda: delete("--skip-archive-check")) and delete("--now"):
            return False, "the run is purged"
        forced = delete("--skip-archive-check", "--force") and delete("--now")
        return True, f"the printed cure is refused. With --force too, the run is purged: {forced}"


with tempfile.TemporaryDirectory() as scratch:
    play(lambda: case(scratch))
