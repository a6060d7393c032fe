"""A tape system may report `onDisk` in place of a state, and may drop a staged file that
nobody reads. Butterfly reads none of a stream's bundles until all
are on disk together, and never asks again for one that came and went.

Corbel is dark. At Ridgeway the last bundle takes 25 s to come from tape, and just before
that the first is dropped. In the control it stays."""

import time

from cluster import SITES, need, until
from everyday.common import CONTROL, play, say
from outside.kit import Small, Tape


class Buffered(Tape):
    began, dropped = None, False

    def work(self):
        first, *_, last = self.bundles()
        for states in self.requests.values():
            self.began = self.began or last in states and time.monotonic()
            due = self.began and time.monotonic() - self.began > 25
            for path in [p for p, state in states.items() if state == "STARTED" and (p != last or due)]:
                states[path] = "COMPLETED"
                self.disk.add(path)
            if due and not self.dropped and not CONTROL:
                self.dropped = True
                self.disk.discard(first)

    def api(self, method, words, question):
        status, answer, headers = super().api(method, words, question)
        if method == "GET" and status == 200:
            answer["files"] = [{"path": f["path"], "onDisk": f["path"] in self.disk} for f in answer["files"]]
        return status, answer, headers


def case():
    with Buffered() as here, Tape() as there, Small([here, there]) as c:
        c.take(1, 3)
        until("both sites have evicted the run", 50, lambda: c.evicted(1, *SITES))
        time.sleep(3)
        c.stop([n for n in c.nodes if n["location"] == "corbel"])
        here.empty_the_disks()
        code, words = c.says("run", "recall", 1, "--timeout", "100s")
        need(here.began, f"no bundle was asked for: {words}")
        say("run recall:", words)
        say("status:", c.complaints())
        asked = sum(here.bundles()[0] in r for r in here.requests.values())
        return (
            code != 0,
            (
                f"`run recall` exited {code}; the first bundle had {asked} stage request(s), "
                f"and {here.count('GET', '.tar')} reads were made, with the check's three"
            ),
        )


play(case)
