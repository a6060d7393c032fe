"""What the scripts about the verdicts of `butterfly status` share."""

import json
import time

from core.kit import A, B, Site


class Watched(Site):
    def health(self, keeper=None):
        """One keeper's judgement, which `status` and the dashboard repeat, with each
        verdict also under its topic. It is empty if none is given."""
        code, body, _ = self.call((keeper or self.pick(A, "keeper")[0])["addr"], "GET", "/v1/status", timeout=10)
        health = json.loads(body)["health"] if code == 200 else {}
        return {**health, "of": {v["topic"]: v for v in health["verdicts"]}} if health else {}

    def fine(self, *topics):
        keepers = self.pick(A, "keeper") + self.pick(B, "keeper")
        return all(
            (h := self.health(k)) and all(h["of"][t]["level"] not in ("warning", "alarm") for t in topics or h["of"]) for k in keepers
        )

    def watch(self, seconds, keeper=None):
        """Yields the time since it began and the keeper's judgement, five times a second."""
        began = time.monotonic()
        while time.monotonic() - began < seconds:
            if health := self.health(keeper):
                yield time.monotonic() - began, health
            time.sleep(0.2)

    def check(self):
        return self.command("status", "--check", "--site", A)

    def stores(self):
        return self.pick(A, "store") + self.pick(B, "store")


def words(verdict):
    return f'{verdict["level"]} "{verdict["headline"]}. {" ".join(verdict["details"])} {verdict.get("action", "")}"'
