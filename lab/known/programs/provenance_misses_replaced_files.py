"""PASS10: `provenance` names the inputs of an output, and says UNCERTAIN where a replacement may have been read.

The prompt program writes only a file, which differs each time, as ROOT files do. While Corbel
is paused, Ridgeway's stores are emptied, so the outputs are made again.
A later pass merges those files. Its provenance must name the redo as the input, or as
uncertain. In the control the program prints the same bytes too."""

import signal

from cluster import need, until
from everyday.common import CONTROL, play, say
from programs.kit import Farm

PROMPT = "cat >/dev/null; echo $BUTTERFLY_ATTEMPT " + ("| tee" if CONTROL else ">") + " $BUTTERFLY_OUTPUT_DIR/hits"
MERGE = "for input in $BUTTERFLY_INPUT; do cat $input.files/hits; done"


def case():
    with Farm({"prompt": {"command": ["sh", "-c", PROMPT]}, "merge": {"command": ["sh", "-c", MERGE]}}, streams=1, store_grace="8s") as c:
        c.take(1, 1)
        need(c.wait(1) == 0, "run 1 did not finish")
        c.begin_run(2)
        c.signal(c.pick("corbel"), signal.SIGSTOP)
        c.send(2, range(3))
        until("the frames have results", 60, lambda: len(c.listed(2)) == 3)
        first = [row["attempt"] for row in c.listed(2)]
        c.wipe(c.pick("ridgeway", "store"))
        c.start(c.pick("ridgeway", "store"))
        c.signal(c.pick("corbel"), signal.SIGCONT)
        c.end_run(2, 3)
        need(
            c.wait(2, seconds=90) == 0 and all(row.get("replaced_in") for row in c.listed(2)),
            f"the outputs were not replaced: {c.listed(2)}",
        )
        c.ok("reprocess", 2, "merged", "--program", "merge", "--input", "prompt", "--span", 0)
        need(c.wait(2, "merged") == 0, "the merge did not finish")
        read = c.outputs(2, "merged")["s000", 0].decode().split()
        need(len(read) == 3 and not set(read) & set(first), "the merge did not read the replacements")
        told = c.ok("provenance", 2, "merged", "s000", 0)
        say(told)
        named = sum(
            any(
                "-redo-" in line
                and f"/streams/s000/frames/{n}" in line
                and ("UNCERTAIN" in line or "input: runs/2/passes/prompt-redo" in line)
                for line in told.splitlines()
            )
            for n in range(3)
        )
        return named < 3, f"the merge read 3 replacements, and its provenance names {named} of them as read or uncertain"


play(case)
