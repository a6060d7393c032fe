"""Small additions to rig.py."""
import traceback

from rig import *

CONTROL = "control" in sys.argv
sys.excepthook = lambda *error: (traceback.print_exception(*error), sys.stdout.flush(), os._exit(2))  # 1 is only for the bug


def every(c, *roles):
    return [n for role in roles for n in c.nodes if n["role"] == role]


def restart(c, nodes):
    """One at a time, each when the last is ready."""
    for node in nodes:
        c.stop([node])
        c.start([node])
        must(node["name"] + " is ready", 60, lambda: c.ready([node]))


def send(c, stream, frames):
    for n in frames:
        must(f"{stream}/{n} is taken", 30, lambda: c.put(stream, n, f"{stream}/{n}\n".encode()) in (200, 201))


def begin(c, frames):
    """Opens run 1, and has that many frames of s000 saved."""
    c.ok("run", "start", 1)
    send(c, "s000", range(frames))
    must("the first frames are saved", 60, lambda: all(len(c.saved(site)) == frames for site in SITES))


def summary(c, site="ridgeway"):
    code, body = c.ask(site, "GET", "")
    return json.loads(body) if code == 200 else {}


def lost(c, site, stream):
    return {n for gap in c.catalog(site).get(stream, {}).get("unsaved", []) if gap["state"] == "lost" for n in range(gap["from"], gap["to"])}


def verdict(bug, words):
    print(("FAULT: " if bug else "holds: ") + words)
    sys.exit(1 if bug else 0)
