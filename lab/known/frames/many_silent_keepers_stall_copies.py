"""With six keepers a site, all silent, a small buffer lets frames go that only one site has, though all stores are well.

    many_silent_keepers_stall_copies.py [control]

The control has three keepers a site. The further three are sockets that never answer, as a paused keeper's do.
It exits 1 while the bug is there, 0 once it is gone, and 2 if the set-up failed."""
import os, re, signal, socket, sys, time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from cluster import SHAPE, SITES, Cluster, need, until

FRAMES, PERIOD, SIZE = 80, 0.5, 1_000_000
JUDGED_FROM = 24  # a store gives itself credit for second copies only after four seconds without a keeper


def list_more_keepers(c, sockets):
    with open(c.dir / "c/cluster.yaml", "a") as file:
        for i, s in enumerate(sockets):
            site = SITES[i % 2]
            name = f"{site}-keeper-{3 + i // 2}"
            file.write(f"    - {{name: {name}, location: {site}, role: keeper, addr: '127.0.0.1:{s.getsockname()[1]}', dir: data/{name}}}\n")
    stores = [n for n in c.nodes if n["role"] == "store"]
    c.signal(stores, signal.SIGKILL)
    time.sleep(1)
    c.start(stores)
    until("the stores answer", 30, lambda: all(c.http("GET", f"https://{n['addr']}/metrics")[0] for n in stores))


def frames_at(c, site):
    """No keeper can say, so it looks for the frames' first bytes on the stores' disks."""
    files = (f for n in c.pick(site, "store") for f in Path(n["dir"], "data").iterdir())
    return {(stream.decode(), int(n)) for f in files for stream, n in re.findall(rb"<<(s\d+):(\d+)>>", f.read_bytes())}


def play(control):
    shape = SHAPE.replace("workers: 4", "workers: 1").replace("rate: 2MB/s", "rate: 8MB/s").replace("stores: 3", "stores: 4")
    sockets = [socket.create_server(("127.0.0.1", 0)) for _ in range(0 if control else 6)]
    with Cluster(shape=shape, opened=False) as c:
        c.signal([n for n in c.nodes if n["role"] in ("ledger", "worker")], signal.SIGKILL)  # saving needs neither
        list_more_keepers(c, sockets)
        began = time.monotonic()
        for n in range(FRAMES):
            if n == 6:
                c.signal([node for node in c.nodes if node["role"] == "keeper"], signal.SIGSTOP)
            for stream in c.info["streams"]:
                code = c.put(stream, n, f"<<{stream}:{n}>>".encode() + os.urandom(SIZE))
                need(code == 201, f"{stream}/{n} was answered {code}")
            time.sleep(max(0, began + (n + 1) * PERIOD - time.monotonic()))
        need(time.monotonic() - began < 1.25 * FRAMES * PERIOD, "the machine is too busy to keep the rate")
        time.sleep(20)
        judged = {(stream, n) for stream in c.info["streams"] for n in range(JUDGED_FROM, FRAMES)}
        unsaved = judged - (frames_at(c, SITES[0]) & frames_at(c, SITES[1]))
        print(f"{len(unsaved)} of {len(judged)} frames are not at both sites, 20 s after the last")
        return 1 if unsaved else 0


try:
    verdict = play("control" in sys.argv)
except (SystemExit, OSError) as problem:
    print("the set-up failed:", problem)
    verdict = 2
sys.exit(verdict)
