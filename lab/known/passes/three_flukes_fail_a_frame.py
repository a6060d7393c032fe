"""A sound frame is not committed as failed. Here the program fails its first three attempts at
the last frame of a short run, as one that fails at random sometimes does,
and would succeed at the next. With --control it fails two."""

import sys
import tempfile

from passes.common import Small, await_, verdict

flukes = " ".join("abc"[: 2 if "--control" in sys.argv else 3])
with tempfile.TemporaryDirectory() as tried:
    unlucky = f'[ "$BUTTERFLY_STREAM/$BUTTERFLY_FRAME" != s001/3 ] || for n in {flukes}; do ! mkdir {tried}/$n || exit 1; done; cat'
    with Small({"prompt": ["sh", "-c", unlucky]}, workers=3) as c:
        c.send(range(4))
        c.end("ridgeway", 4)
        await_("the pass is complete", 60, lambda: c.state().get("complete"))
        verdict(c.state()["failed"], c.brief())
