"""Every command that reads a cluster file lists its mistakes and exits 2, and a file that
`cluster check` passes can be used (MAP14, MAP2, P23).
The cluster file gets a pass with a parameter of two lines, the first of which begins with
a tab. `cluster check` is asked, then `cluster apply`,
and a buffer, a store and a keeper are restarted with the file. The control's parameter begins with a space."""

import time

from guards.kit import CONTROL, Site, play


def case():
    with Site() as c:
        table = (" " if CONTROL else "\t") + "gain\toffset\ntpc\t1.5\t0\n"
        path = c.edited(lambda config: config.update(passes={"extra": {"parameters": {"table": table}}}))
        check = c.cli("cluster", "check", path).returncode
        if check == 2:
            return False, "`cluster check` refuses the file"
        applied = c.cli("cluster", "apply", path)
        path.replace(c.file)
        nodes = [c.role(role)[0] for role in ("buffer", "store", "keeper")]
        c.restart(nodes)
        time.sleep(6)
        crashed = [n["role"] for n in nodes if n["name"] in c.dead() and "panic" in c.log(n)]
        first = applied.said.partition("\n")[0][:110]
        return (
            bool(crashed) or "panic" in applied.said,
            (
                f"`cluster check` exits {check}; `cluster apply` exits "
                f"{applied.returncode} with {first!r}; these panic at their start: {crashed}"
            ),
        )


play(case)
