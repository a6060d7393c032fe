"""Of two contents under one name, the earlier is served. Here no machine sees both arrive, and the second buffer's clock is 5 minutes slow. With `control` it is right."""
from apart import *


def case():
    with Lab(shape=shape(buffers=1, streams=1)) as c:
        c.start(send_apart(c, "saved", "0s" if "control" in sys.argv else "-5m"))
        for site in SITES:
            until("both sites have both contents", 60, lambda: c.catalog(site).get("s000", {}).get("conflicts") and c.verdict(site, "sites") == "Both sites are up to date")
        time.sleep(5)
        served = [c.get(site, "s000", 0, "?local=true")[1] for site in SITES]
        return SECOND in served, f"the sites serve {served}"


main(case)
