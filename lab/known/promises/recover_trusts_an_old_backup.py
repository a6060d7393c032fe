"""`ledger recover` brings back every result that was shown, or refuses. Here Ridgeway's first two stores are down, with older backups, and so is Corbel's keeper.
The stores that take the newest backups are then emptied with the ledger, and Ridgeway's keeper restarts. With the argument `control`, that keeper runs on."""
from common import *

with Rig(streams=1, buffers=1, workers=1, stores=4) as c:
    begin(c, 2)
    must("both sites show results", 60, lambda: all(len(c.results(site)) == 2 for site in SITES))
    time.sleep(2)
    stores = c.pick("ridgeway", "store")
    away, others = stores[:2] + c.pick("corbel", "keeper"), stores[2:]
    c.stop(away)
    send(c, "s000", range(2, 8))
    must("Ridgeway shows the later results", 60, lambda: len(c.results("ridgeway")) == 8)
    shown = c.results("ridgeway")

    restarted, emptied = [] if CONTROL else c.pick("ridgeway", "keeper"), every(c, "ledger") + others
    c.stop(restarted)
    c.wipe(emptied)
    c.start(emptied + restarted + away)
    time.sleep(10)

    def recover():
        done = c.command("ledger", "recover")
        return done if done.returncode in (0, 6) and "does not answer" not in done.stderr else None

    done = must("the restore is made or refused", 60, recover)
    if done.returncode:
        verdict(False, "the restore is refused: " + done.stderr.strip())
    must("every frame has a result", 60, lambda: len(c.results("corbel")) == len(shown))
    second = [key for key, result in c.results("corbel").items() if result != shown[key]]
    verdict(second, f"`ledger recover` exits 0, and {len(second)} of {len(shown)} frames have a second result")
