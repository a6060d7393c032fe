"""The cluster of ../operators/kit.py, with the steps of operations.md for a lost ledger."""

import json
import shutil
from concurrent.futures import ThreadPoolExecutor

from cluster import SITES
from operators.kit import Farm
from promises.rig import give_up, must, soon

RIDGEWAY, CORBEL = SITES


def said(done):
    return " ".join((done.stdout + done.stderr).split())


class Site(Farm):
    def lose_ledger(self):
        """Kills every member, and starts it again without its data."""
        members = self.role("ledger")
        self.stop(members)
        for member in members:
            shutil.rmtree(self.path(member) / "etcd-v2", ignore_errors=True)
        self.start(members)

    def recover(self, *flags, seconds=60):
        """Gives `ledger recover` until it succeeds, and returns the last try."""
        tries = []
        soon(seconds, lambda: tries.append(self.command("ledger", "recover", *flags)) or tries[-1].returncode == 0)
        return tries[-1]

    def restored(self, *flags):
        done = self.recover(*flags)
        if done.returncode:
            give_up(f"ledger recover exited {done.returncode}: {said(done)}")
        must("the keepers use the restored ledger", 60, lambda: all(self.get(site, "owners")[0] == 200 for site in SITES))
        return said(done)

    def summary(self, run, site=RIDGEWAY):
        return json.loads(must(f"{site} describes run {run}", 30, lambda: (a := self.get(site, f"runs/{run}"))[0] == 200 and a[1]))

    def listed(self, site, run, name="prompt"):
        code, body = self.get(site, f"runs/{run}/passes/{name}/results")
        return [json.loads(line) for line in body.splitlines() if line.strip()] if code == 200 else None

    def at_once(self, first, second):
        """Gives one command to Ridgeway and another to Corbel at the same time."""
        with ThreadPoolExecutor(2) as pool:
            return list(pool.map(lambda argv, site: self.command(*argv, "--site", site), (first, second), SITES))
