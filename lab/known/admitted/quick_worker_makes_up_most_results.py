"""Bug 3103. One worker's key must not decide most of a pass. One worker of four answers at once, with outputs that it makes up."""

from admitted.kit import Small
from cluster import need
from everyday.common import play

PROGRAM = "cat >/dev/null; if test $BUTTERFLY_WORKER = ridgeway-worker-0; then printf invented; else sleep 3; fi"


def case() -> tuple[bool, str]:
    with Small({"command": ["sh", "-c", PROGRAM], "unconfined": True}, workers=2) as c:
        c.take(1, 60)
        need(c.wait(seconds=180) == 0, "the pass did not finish")
        invented = list(c.outputs().values()).count(b"invented")
        return invented > 60, f"one worker of four made up {invented} of 120 outputs, and `wait` exits 0"


play(case)
