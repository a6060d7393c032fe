"""TAG4: `--every N` takes just the frames whose numbers are multiples of N, and `--frames` "only these frames".

A run of 20 frames is reprocessed with `--span 0`, once with `--frames 10-19` and once
with `--every 10`. Each task must get just those frames,
or the command must refuse. The control chooses the frames in one pass, and gathers them in a second."""

from cluster import need
from everyday.common import CONTROL, play, say
from programs.kit import Farm


def case():
    with Farm({"copy": {"command": ["cat"]}, "join": {"command": ["cat", "$BUTTERFLY_INPUT"]}}, streams=1) as c:
        c.take(1, 20, data=lambda _, n: b"%d " % n)
        seen, bug = [], False
        for name, flags, wanted in (("good", ["--frames", "10-19"], range(10, 20)), ("tenth", ["--every", 10], [0, 10])):
            if CONTROL:
                c.ok("reprocess", 1, name + "-chosen", "--program", "copy", *flags)
            begun = c.command(
                "reprocess", 1, name, "--program", "join", "--span", 0, *(["--input", name + "-chosen"] if CONTROL else flags)
            )
            if begun.returncode:
                need(not CONTROL, begun.stderr)
                seen.append(f"{flags} is refused")
                continue
            status, made = c.wait(1, name), c.outputs(1, name)
            need(len(made) == 1, f"pass {name} has {len(made)} outputs")
            got = list(map(int, b"".join(made.values()).split()))
            say(begun.stdout.strip(), begun.stderr.strip(), c.says("pass", "show", 1, name)[1])
            bug |= got != list(wanted)
            seen.append(f"with {' '.join(map(str, flags))} the task read {len(got)} frames for {len(wanted)}, and `wait` exited {status}")
        return bug, "; ".join(seen)


play(case)
