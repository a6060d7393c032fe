"""A frame that only its buffer has is not called saved. Here the stores and the buffer lose their disks while the keepers are paused. A saved frame is sent again,
and the buffer restarts before it hears a keeper. The stores return empty, and cannot reach the buffer. With the argument `control`, the buffer does not restart."""
from common import *


def case():
    with Lab(shape=shape(stores=1, buffers=1, streams=1)) as c:
        data, buffer, path = os.urandom(100_000), [c.buffer_of("s000")], c.dir / "c/cluster.yaml"
        stores, keepers = (c.pick("ridgeway", role) + c.pick("corbel", role) for role in ("store", "keeper"))
        places = lambda: sorted({copy["location"] for copy in c.copies("ridgeway", "s000", 0) if copy["mark"] != "released"})
        c.send("s000", 0, data)
        until("it is saved, and only the sites have it", 60, lambda: c.saved("ridgeway") and places() == sorted(SITES))
        time.sleep(2)
        c.signal(keepers, signal.SIGSTOP)
        c.wipe(stores + buffer)
        c.start(buffer)
        until("it is taken again", 30, lambda: c.put("s000", 0, data) in (200, 201))
        if "control" not in sys.argv:
            c.kill(buffer)
            c.start(buffer)
        path.with_name("cut.yaml").write_text(path.read_text().replace(buffer[0]["addr"], "127.0.0.1:1"))
        for store in stores:
            store["argv"] = [word.replace("cluster.yaml", "cut.yaml") for word in store["argv"]]
        c.start(stores)
        c.signal(keepers, signal.SIGCONT)
        c.ready(stores + buffer)
        withdrawn = within(30, lambda: (catalog := c.catalog("ridgeway")) and catalog["s000"]["unsaved"])
        need(places() == ["readout"], f"its copies are at {places()}")
        return not withdrawn, f"every store is up and empty, and the frame that only its buffer has is {'not' if withdrawn else 'still, after 30 s,'} called saved"


main(case)
