"""Bug 2231. A verdict names a cause only if it has seen it. A program fails on every frame, so no worker processes any."""

from admitted.kit import Small
from everyday.common import play
from promises.rig import soon


def case() -> tuple[bool, str]:
    with Small({"command": ["false"], "unconfined": True}, workers=2) as c:
        c.take(1, 30)
        blamed = soon(60, lambda: "frames that others process" in c.cli("status", show=0).said)
        return bool(blamed), f"`status` says that workers fail on frames that others process: {bool(blamed)}"


play(case)
