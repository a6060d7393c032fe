"""A stream's former buffer goes on taking it from a plain sender, and may be removed once `status` calls it drained (MAP12, O4, P1).

A run has a period of 20 s. A stream is moved, and its sender goes on sending each frame on time to the old buffer, which is removed
if `status` says that it may be. The control has a period of one second."""

import time

from operators.kit import CKSUM, CONTROL, Farm, play

PERIOD, SECONDS = 1 if CONTROL else 20, 40


def main():
    with Farm(workers=1, programs={"prompt": CKSUM}) as c:
        old, new = c.role("buffer")
        stream, answers, removed = old["line"]["streams"][0], [], False
        c.ok("run", "start", 1, "--period", f"{PERIOD}s")
        c.fill(1, range(1))
        new["line"]["streams"] += old["line"].pop("streams")
        c.applied()
        for n in range(1, SECONDS // PERIOD + 2):
            due = time.monotonic() + PERIOD
            answers.append(c.send(1, stream, n, to=old))
            while time.monotonic() < due and answers[-1] == 201:
                if not removed and c.says(f"{old['name']} is drained, and may be removed"):
                    c.unlist(old)
                    if not (removed := c.apply().returncode == 0):
                        c.config["nodes"].append(old["line"])
                time.sleep(0.2)
        refused = sum(code != 201 for code in answers)
        return (
            refused > 0,
            (
                f"the buffer was called drained and removed: {removed}; {refused} of "
                f"{len(answers)} frames were turned away, with {set(answers) - {201} or 'no error'}"
            ),
        )


play(main)
