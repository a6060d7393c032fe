"""The shipped units do not restart a node that exits 2, and 2 is how Go ends a process that has crashed.

A store and a buffer are given the units' environment. The store gets SIGABRT, and the buffer is refused more memory.
The verdict is what systemd.service(5) says of their statuses. The control kills them with SIGKILL."""

import os
import re
import resource
import shlex
import signal
from pathlib import Path

from cluster import need
from everyday.common import CONTROL, play, say
from outside.kit import Small
from promises.rig import soon


def unit(role):
    folder, settings = Path("deploy/systemd"), {}
    for path in [folder / f"butterfly-{role}@.service", *sorted(folder.glob("butterfly-.service.d/*.conf"))]:
        for key, value in re.findall(r"^(\w+)=(.*)$", path.read_text(), re.M):
            settings.setdefault(key, []).extend(shlex.split(value))
    return settings


def restarted(role, status):
    names = {str(status)} if status >= 0 else {signal.Signals(-status).name, signal.Signals(-status).name[3:]}
    return not names & set(unit(role).get("RestartPreventExitStatus", []))


def case():
    c = Small(capacity="1GB")
    c.as_node = lambda n: {"env": {**os.environ, **dict(v.split("=", 1) for v in unit(n["role"]).get("Environment", []))}}
    with c:
        c.ok("run", "start", 1)
        store, buffer = c.role("store")[0], c.role("buffer")[0]
        for node in store, buffer:
            resource.prlimit(node["process"].pid, resource.RLIMIT_CORE, (0, 0))
        c.signal([store], signal.SIGKILL if CONTROL else signal.SIGABRT)
        if CONTROL:
            c.signal([buffer], signal.SIGKILL)
        else:  # as under vm.overcommit_memory=2
            resource.prlimit(buffer["process"].pid, resource.RLIMIT_AS, (1 << 20, 1 << 20))
            for n in range(20):
                if buffer["process"].poll() is None:
                    c.put("s000", n, os.urandom(8 << 20))
        dead = [n for n in (store, buffer) if soon(10, lambda n=n: n["process"].poll() is not None)]
        need(store in dead, "the store did not end")
        for node in dead:
            words = re.search(r"^(fatal error|panic|SIGABRT).*", (c.dir / "logs" / node["name"]).read_text(errors="replace"), re.M)
            say(node["name"], "ended with", node["process"].returncode, "after:", words and words[0])
        left = [f"the {n['role']} (status {n['process'].returncode})" for n in dead if not restarted(n["role"], n["process"].returncode)]
        return bool(left), f"systemd would leave dead {' and '.join(left)}" if left else "systemd would restart each node that died"


play(case)
