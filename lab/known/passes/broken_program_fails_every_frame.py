"""A program that breaks commits at most ten failures (PASS15). Here a later pass, which has no deadline and pages nobody, meets a database that
lacks the constants for frames 4 and up. They are put in after 45 s, with a deadline of 60 s. With the argument `control`, that is after 15 s."""
from common import *

mended = Path((flags := tempfile.TemporaryDirectory()).name, "constants")
with Small({"prompt": ["cat"], "reco": ["sh", "-c", f'[ $BUTTERFLY_FRAME -lt 4 -o -e {mended} ] || {{ echo no constants >&2; exit 1; }}; cat']}, workers=3) as c:
    c.send(range(20))
    c.end("ridgeway", 20)
    c.cli("wait 1 --timeout 60s", must=True)
    c.cli("reprocess 1 again --program reco", must=True)
    for _ in range(3 if "control" in sys.argv else 9):
        time.sleep(5)
        say(c.brief("again")[:150])
    mended.touch()
    c.cli("wait 1 --pass again --timeout 60s")
    verdict(c.state("again").get("failed", 0) > 10, c.brief("again"))
