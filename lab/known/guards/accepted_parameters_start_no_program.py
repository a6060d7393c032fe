"""A pass may have 64 KiB of parameters, and a definition beyond the bounds is refused before anything begins (S14, OWN11).
A run is opened with one parameter: 48 kB of XML. It is accepted, but no worker can start the program, so no frame gets a result (B5, B6).
The control has as many bytes, with square brackets in place of the angle ones."""

from cluster import need
from guards.kit import CONTROL, Site, play

GEOMETRY = "<c><x>1</x></c>\n" * 3000


def case():
    with Site() as c:
        value = GEOMETRY.translate(str.maketrans("<>", "[]")) if CONTROL else GEOMETRY
        opening = c.cli("run", "start", 1, "--param", "geometry=" + value, token="detector")
        if opening.returncode in (2, 6):
            return False, "the opening was refused: " + opening.said[-150:]
        need(opening.returncode == 0, "the run did not open: " + opening.said[-200:])
        c.send(1, range(3))
        c.must("run", "end", 1, "--frames", 3, token="detector")
        wait, state = c.cli("wait", 1, "--timeout", "25s").returncode, c.get("/runs/1/passes/prompt")
        need(state, "the pass is not shown")
        good = sum(r["status"] == "ok" for r in c.rows("ridgeway"))
        return (
            good < 12,
            (
                f"with {len(value)} bytes of parameters, {good} of 12 frames have an output, `wait --timeout "
                f"25s` exits {wait}, and the pass is {state['state']} {state.get('stalled', '')[-60:]}"
            ),
        )


play(case)
