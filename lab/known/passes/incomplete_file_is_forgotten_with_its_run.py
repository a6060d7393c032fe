"""A result that read an incomplete output is marked. Here run 2 is given run 1's calibration as a file, run 1's end is then corrected, and run 1 is deleted by force."""
from common import *

with Small({"prompt": ["cat"], "join": JOIN}, {"calibration": {"program": "join", "span": 0}}, streams=1, workers=1) as c:
    c.send([0])
    c.end("ridgeway", 1)
    c.cli("wait 1 --pass calibration", must=True)
    c.cli("run start 2 --file gains=1:calibration", must=True)
    c.send([1])
    await_("run 1's end is corrected", 30, lambda: c.cli("run end 1 --frames 2").returncode == 0)
    await_("the calibration is incomplete", 30, lambda: c.cli("wait 1 --pass calibration").returncode == 3)
    c.run = 2
    c.send([0])
    c.end("ridgeway", 1)
    await_("run 2 is marked", 60, lambda: c.cli("wait 2").returncode == 3)
    await_("run 1 is deleted", 60, lambda: c.cli("run delete 1 --force").returncode == 0)
    await_("run 1 is purged", 60, lambda: c.cli("run delete 1 --now").returncode == 0)
    within(10, lambda: c.cli("wait 2").returncode == 0)
    codes = [c.cli(line).returncode for line in ("wait 2", "wait 2 --pass calibration")]
    verdict(codes == [0, 0], f"for the run that was processed with an incomplete calibration, the waits exit {codes}")
