"""A saved frame is in two locations. Here each site holds other bytes under one name, and Ridgeway returns while no store can reach the other site's."""
from apart import *


def case():
    with Lab(shape=shape(buffers=1, streams=1)) as c:
        path = c.dir / "c/cluster.yaml"
        text = "".join(line for line in path.read_text().splitlines(True) if not line.startswith("pin_share:"))
        path.write_text("pin_share: 0.0000001\n" + text)  # no room for a pin
        for site, other in (SITES, SITES[::-1]):
            cut = path.read_text()
            for port, store in enumerate(c.pick(other, "store"), 1):
                cut = cut.replace(store["addr"], f"127.0.0.1:{port}")
            path.with_name(f"{site}.yaml").write_text(cut)
            for store in c.pick(site, "store"):
                store["argv"] = [word.replace("cluster.yaml", f"{site}.yaml") for word in store["argv"]]
        ridgeway = send_apart(c, "held")
        c.wipe([c.buffer_of("s000")])
        c.start(ridgeway)
        saved = within(20, lambda: c.saved("corbel"))
        places = {(copy["location"], copy["checksum"]) for copy in c.copies("corbel", "s000", 0)}
        return saved and len(places) == 2 == len({checksum for _, checksum in places}), f"the frame is {'' if saved else 'not '}called saved, and its copies are {sorted(places)}"


main(case)
