"""`verify` rereads what a run has, and a failed result has a log too (docs/outputs.md).
One frame fails, and every copy of its log then rots. `control` leaves the copies alone."""

from admitted.kit import Small
from cluster import need, until
from everyday.common import CONTROL, play

PROGRAM = "if grep -q 's000 7$'; then seq 100000 130000 >&2; exit 1; fi"
WORDS = b"115000\n115001\n"


def rot(folder):
    for path in folder.rglob("*"):
        if path.is_file() and (at := path.read_bytes().find(WORDS)) >= 0:
            with path.open("r+b") as file:
                while at >= 0:
                    file.seek(at)
                    file.write(b"x")
                    file.flush()
                    at = path.read_bytes().find(WORDS)


def case():
    with Small({"command": ["sh", "-c", PROGRAM]}) as c:
        c.take(1, 10)
        need(c.wait() == 0, "the pass does not end")
        c.must("verify", 1)
        need(WORDS.decode() in c.must("log", 1, "s000", 7), "the failure has no log")
        stores = c.role("store")
        c.stop(stores)
        for store in () if CONTROL else stores:
            rot(c.dir / "c" / store["dir"])
        c.start(stores)
        until("the stores are back", 60, lambda: c.ready(stores) and c.cli("gaps", 1, show=0).returncode == 0)
        verified = c.cli("verify", 1).returncode
        whole = WORDS.decode() in c.cli("log", 1, "s000", 7, show=0).stdout
        return verified == 0 and not whole, f"`verify` exits {verified}, and the log is {'whole' if whole else 'gone'}"


play(case)
