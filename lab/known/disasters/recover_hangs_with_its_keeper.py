"""A command leaves a node after 12 s without a byte, tries both sites for 30 s, and then exits 7 (docs/commands.md, C13).

The ledger is lost, and `ledger recover` is given at Ridgeway. A store is paused for a
second, so that the restore takes that long, and Ridgeway's keeper
freezes meanwhile. Corbel's keeper is well. The command must end within 90 s, with any answer. With `control` the keeper does not freeze."""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from signal import SIGCONT, SIGSTOP

from cluster import SITES
from disasters.kit import CORBEL, RIDGEWAY, Site, said
from operators.kit import CKSUM, CONTROL, play
from promises.rig import give_up, must


def main():
    with Site(stores=3, workers=1, programs={"prompt": CKSUM}) as c:
        c.whole_run(1, 2)
        c.settle()
        c.lose_ledger()
        must("status asks for a restore", 60, lambda: all(c.says("ledger recover", site) for site in SITES))
        store, began = c.pick(CORBEL, "store")[:1], time.monotonic()
        with ThreadPoolExecutor(1) as pool:
            c.signal(store, SIGSTOP)
            command = pool.submit(c.command, "ledger", "recover", "--site", RIDGEWAY, timeout=90)
            time.sleep(0.8)
            if command.done():
                give_up(f"the command ended too soon: {said(command.result())}")
            if not CONTROL:
                c.signal(c.pick(RIDGEWAY, "keeper"), SIGSTOP)
            c.signal(store, SIGCONT)
        try:
            done = command.result()
        except subprocess.TimeoutExpired as late:
            other = c.command("ledger", "recover", "--site", CORBEL)
            return True, (
                f"after 90 s ledger recover had not ended, and had printed {len((late.stdout or b'') + (late.stderr or b''))} bytes; "
                f"given at Corbel, it exited {other.returncode}: {said(other)}"
            )
        return False, f"ledger recover exited {done.returncode} after {time.monotonic() - began:.0f} s: {said(done)}"


play(main)
