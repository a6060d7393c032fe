"""A frame that only its buffer has is not called saved. Here every store loses its disk, and a saved frame is sent again before its destruction is recorded.
The stores return empty, and cannot reach the buffer. With the argument `control`, it is sent again after that record."""
from common import *


def case():
    with Lab(shape=shape(stores=1, buffers=1, streams=1)) as c:
        data, stores, path = os.urandom(100_000), c.pick("ridgeway", "store") + c.pick("corbel", "store"), c.dir / "c/cluster.yaml"
        places = lambda: sorted({copy["location"] for copy in c.copies("ridgeway", "s000", 0) if copy["mark"] != "released"})
        c.send("s000", 0, data)
        until("it is saved, and only the sites have it", 60, lambda: c.saved("ridgeway") and places() == sorted(SITES))
        time.sleep(2)
        c.wipe(stores)
        if sys.argv[1:] == ["control"]:
            c.start(stores)
            until("it is no longer saved", 60, lambda: c.catalog("ridgeway") and not c.saved("ridgeway"))
            c.kill(stores)
        need(c.put("s000", 0, data) in (200, 201), "it was not taken again")
        path.with_name("cut.yaml").write_text(path.read_text().replace(c.buffer_of("s000")["addr"], "127.0.0.1:1"))
        for store in stores:
            store["argv"] = [word.replace("cluster.yaml", "cut.yaml") for word in store["argv"]]
        c.start(stores)
        c.ready(stores)
        withdrawn = within(30, lambda: c.catalog("ridgeway") and not c.saved("ridgeway"))
        need(places() == ["readout"], f"its copies are at {places()}")
        return not withdrawn, f"every store is up and empty, and the frame that only its buffer has is {'not' if withdrawn else 'still, after 30 s,'} called saved"


main(case)
