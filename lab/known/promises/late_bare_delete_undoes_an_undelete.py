"""A run that was undeleted stays so. Here a plain DELETE is held up on its way to Corbel, so its sender gives up and deletes the run at Ridgeway. The run is undeleted,
and the old request then arrives, ahead of its sender's hang-up. With the argument `control`, it names a version, as those of the clients do."""
from common import *

with Rig(streams=1, buffers=1, workers=1) as c:
    c.take_run(1, 2)
    c.ok("wait", 1, "--timeout", "60s")
    must("the run has settled", 60, lambda: all(summary(c, site).get("settled") for site in SITES))
    deliver = delayed(c, "DELETE", "", version=CONTROL and version_for(c, "DELETE", ""))
    c.ok("run", "delete", 1, "--site", "ridgeway")
    c.ok("run", "undelete", 1, "--site", "ridgeway")
    answer = deliver().splitlines()[0]
    deleted = soon(5, lambda: summary(c).get("deleted"))
    verdict(deleted, f"the late request got {answer}, and the undeleted run is {'deleted again' if deleted else 'kept'}")
