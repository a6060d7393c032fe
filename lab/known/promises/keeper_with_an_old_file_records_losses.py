"""A frame that is at both sites is not recorded as lost. Here a store is added at each site, and the keepers' machines miss the new cluster file. They restart last,
while both new stores are down. With the argument `control`, those stores are running."""
from common import *

with Rig(streams=6, buffers=1, workers=1) as c:
    begin(c, 1)
    path, stores = c.dir / "c/cluster.yaml", every(c, "store")
    old = path.read_text()
    added = [c.add(site, "store", 2) for site in SITES]
    c.write_config()
    restart(c, added + stores + every(c, "buffer"))
    time.sleep(2)
    for stream in c.info["streams"]:
        send(c, stream, range(1 if stream == "s000" else 0, 4))
    time.sleep(5)
    c.stop([] if CONTROL else added)
    path.write_text(old)
    restart(c, every(c, "keeper"))
    gone = soon(25, lambda: [stream for stream in c.info["streams"] if lost(c, "ridgeway", stream)])
    verdict(gone, f"no disk has failed, and {len(gone)} streams have loss records")
