"""Exit 0 from `wait` must mean that the run which was opened has its own results.
The old run was never ended. A wipe misses Corbel, which returns after today's opening, and the old ledger is restored. Today's run is ended without having had a frame."""
from common import *

with Known() as c:
    take_a_run(c, end=False)
    empty_all_but(c, c.pick("corbel"))
    open_run(c)
    c.start(c.pick("corbel", "store") + c.pick("corbel", "keeper") + c.pick("corbel", "worker"))
    c.wipe(c.pick("corbel", "ledger"))
    c.start(c.pick("corbel", "ledger"))
    set_up(within(60, lambda: c.cli("ledger recover --accept-loss", 1).returncode == 0), "the ledger was not restored")
    c.end("ridgeway", 3)
    waited = c.cli("wait 1 --timeout 20s").returncode
    verdict(waited == 0, f"today's run has had no frame, and wait exits {waited}")
