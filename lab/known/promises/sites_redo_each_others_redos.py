"""An unreadable output is made again, and a run's passes are bounded. Here the sites lose their route to each other, but both reach the readout
and so the ledger. Each then redoes the other's redos, without end. With the argument `control`, Corbel is cut off from the readout too."""
from common import *

own_network()


def cut_sites_apart(c):
    rules = []
    for here, there in (SITES, SITES[::-1]):
        ports = ", ".join(n[key].split(":")[1] for n in c.pick(there) for key in ("addr", "etcd_peer", "etcd_client") if key in n)
        rules.append(f"meta skgid {c.group(here)} tcp dport {{ {ports} }} drop")
    subprocess.run(["nft", "-f", "-"], check=True, text=True, input="table inet cut {\nchain out {\ntype filter hook output priority 0\n" + "\n".join(rules) + "\n}\n}\n")


def passes(c):
    return {p["name"]: p["done"] for p in must("Ridgeway lists the passes", 30, lambda: summary(c).get("passes"))}


with Rig(streams=2, buffers=1, workers=1, slots=4, store_grace="4s") as c:
    begin(c, 2)
    send(c, "s001", range(2))
    must("the first frames have results", 120, lambda: len(c.rows("ridgeway")) == 4)
    time.sleep(3)
    c.cut("corbel") if CONTROL else cut_sites_apart(c)
    time.sleep(8)
    FRAMES = 22
    for n in range(2, FRAMES):
        send(c, "s000", [n]), send(c, "s001", [n])
        time.sleep(1)
    c.ok("run", "end", 1, "--frames", FRAMES)
    for _ in range(5):
        time.sleep(10)
        seen = passes(c)
        print(f"{len(seen)} passes, with {sum(seen.values())} results for {2 * FRAMES} frames; the longest name is {max(seen, key=len)}", flush=True)
    c.cut(None)
    physicist = (c.dir / "c/secrets/tokens/physicist").read_text().strip()
    print("once the link is back, a physicist's new pass gets", soon(20, lambda: (code := c.begin("mine", physicist)) not in (0, 503) and code))
    depth = max(name.count("-redo-") for name in seen)
    if depth <= 3 and seen["prompt"] < 2 * FRAMES:
        give_up("the prompt pass did not go on during the cut")
    verdict(depth > 3, f"no disk failed, and run 1 has {len(seen)} passes and {sum(seen.values())} results for {2 * FRAMES} frames, with redos {depth} deep")
