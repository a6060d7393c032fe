"""`run delete` refuses an open run, and a deleted run cannot be reopened, so at most one of the two succeeds (O11, O10, B5).

Ten runs are taken whole. For each, `run delete` is given at Ridgeway and `run reopen` at
Corbel at the same time. Where both exit 0, the detector goes on
with that run. It is a race, so exit 0 proves nothing. With `paused` it needs no luck: one
store is paused for a second, and the reopening comes half way through.
With `pass`, a new pass is begun in its place. With `control` the two commands are given one after the other, in either order."""

import sys
import time
from concurrent.futures import ThreadPoolExecutor
from signal import SIGCONT, SIGSTOP

from disasters.kit import CORBEL, RIDGEWAY, Site, said
from operators.kit import CKSUM, CONTROL, play
from promises.rig import give_up, must

RUNS = range(1, 11)
PASS = "pass" in sys.argv[1:]
PAUSED = PASS or "paused" in sys.argv[1:]


def in_turn(c, delete, other, delete_first):
    order = [(delete, RIDGEWAY), (other, CORBEL)][:: 1 if delete_first else -1]
    done = {argv: c.command(*argv, "--site", site) for argv, site in order}
    return done[delete], done[other]


def beside_a_paused_store(c, delete, other):
    store = c.pick(RIDGEWAY, "store")[-1:]
    with ThreadPoolExecutor(2) as pool:
        c.signal(store, SIGSTOP)
        first = pool.submit(c.command, *delete, "--site", RIDGEWAY)
        time.sleep(0.5)
        second = pool.submit(c.command, *other, "--site", CORBEL)
        time.sleep(0.5)
        c.signal(store, SIGCONT)
    time.sleep(1)
    return first.result(), second.result()


def main():
    with Site(workers=1, programs={"prompt": CKSUM, "slow": ["sh", "-c", "sleep 5; cksum"]}) as c:
        for run in RUNS:
            c.whole_run(run, 2)
        must("every run is settled", 60, lambda: all(c.summary(run)["settled"] for run in RUNS))
        both = []
        for run in RUNS:
            commands = ("run", "delete", run), ("reprocess", run, "again", "--program", "slow") if PASS else ("run", "reopen", run)
            done = in_turn(c, *commands, run % 2) if CONTROL else beside_a_paused_store(c, *commands) if PAUSED else c.at_once(*commands)
            if all(d.returncode for d in done):
                give_up(f"neither command succeeded: {[said(d) for d in done]}")
            if not any(d.returncode for d in done):
                both.append(run)
        if not both:
            return False, f"for each of {len(RUNS)} runs, only one of the two commands succeeded"
        run, seen = both[0], f"both commands exited 0 for {len(both)} of {len(RUNS)} runs; "
        if PASS:
            return (
                True,
                seen + f"wait for run {run}'s new pass exited {c.command('wait', run, '--pass', 'again', '--timeout', '20s').returncode}",
            )
        codes = [c.send(run, stream, 2) for stream in c.info["streams"]]
        time.sleep(3)
        now = c.summary(run)
        return True, seen + (
            f"run {run} then had ended={bool(now.get('ended'))} and deleted={bool(now.get('deleted'))}, "
            f"its next frames got {codes}, and its results {c.get(RIDGEWAY, f'runs/{run}/passes/prompt/results')[0]}"
        )


play(main)
