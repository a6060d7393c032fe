"""Once a bucket's lifecycle rule has moved an object to GLACIER, HEAD says so, and GET is refused until the object is restored.

Both sites have evicted a run, and its bundles then go cold. The control has no such rule.
The script passes if the recall works, or if the status warns of it, or docs/archive.md rules such classes out."""

from pathlib import Path

from cluster import SITES, until
from everyday.common import CONTROL, play, say
from outside.kit import S3, Small


def case():
    with S3() as here, S3() as there, Small([here, there], scrub_period="4s") as c:
        c.take(1, 3)
        until("both sites have evicted the run", 60, lambda: c.evicted(1, *SITES))
        for bucket in () if CONTROL else (here, there):
            bucket.cold.update(bucket.bundles())
        before = here.count("HEAD", ".tar")
        until("three scrubs have come by", 40, lambda: here.count("HEAD", ".tar") >= before + 9 or here.count("POST"))
        status = c.command("status").stdout
        say("status:", c.complaints())
        code, words = c.says("run", "recall", 1, "--timeout", "40s")
        if code == 0:
            return False, "the frames are back"
        say("run recall:", words)
        if "glacier" in (status + Path("docs/archive.md").read_text()).lower():
            return False, "the recall failed, and there is a warning of that"
        return (
            True,
            f"the scrubs passed, and then `run recall` exited {code}; {here.count('POST') + there.count('POST')} restores were asked for",
        )


play(case)
