"""`run delete --force` refuses a run that is receiving frames. Here a run is ended too long, and its detector pauses until the rest is recorded as lost, and then goes on.
With the argument `control`, the detector does not pause."""
from common import *


def case():
    with Lab(shape=shape(stores=1, buffers=1, streams=1)) as c:
        for n in range(3):
            c.send("s000", n, b"frame")
        until("the run ends", 60, lambda: c.command("run", "end", 1, "--frames", 100, "--force").returncode == 0)
        if "control" not in sys.argv:
            until("the run settles", 120, lambda: json.loads(c.ask("corbel", "GET", "")[1]).get("settled"))
            time.sleep(3)
        detector = threading.Thread(target=lambda: [(c.put("s000", n, b"frame"), time.sleep(0.7)) for n in range(3, 90)], daemon=True)
        detector.start()
        time.sleep(3)
        deleted = within(15, lambda: c.command("run", "delete", 1, "--force").returncode == 0)
        need(detector.is_alive(), "the detector has stopped")
        return deleted, f"the run is receiving frames, and is {'' if deleted else 'not '}deleted"


main(case)
