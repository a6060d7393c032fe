"""`run delete --force` refuses a run that is receiving frames. Here a run is ended too long, and the rest is recorded as lost while its detector pauses, and then goes on.
With the argument `control`, the run is not ended."""
from common import *


def case():
    with Lab(shape=shape(stores=1, buffers=1, streams=1)) as c:
        for n in range(3):
            c.send("s000", n, b"frame")
        if "control" not in sys.argv:
            until("the run ends", 60, lambda: c.command("run", "end", 1, "--frames", 100, "--force").returncode == 0)
            until("the run settles", 120, lambda: json.loads(c.ask("corbel", "GET", "")[1]).get("settled"))
        taken = []
        detector = threading.Thread(target=lambda: [(c.put("s000", n, b"frame") == 201 and taken.append(time.monotonic()), time.sleep(0.7)) for n in range(3, 90)], daemon=True)
        detector.start()
        time.sleep(3)
        deleted = within(15, lambda: c.command("run", "delete", 1, "--force").returncode == 0)
        longest = max(b - a for a, b in zip(taken, [*taken[1:], time.monotonic()]))
        need(longest < 2, "the detector was held up")
        return deleted, f"the run has had a frame at least every {longest:.1f} s, and is {'' if deleted else 'not '}deleted"


main(case)
