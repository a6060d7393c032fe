"""`saved` is not withdrawn from a client that changes keepers in a site. Here each site gets two more stores and Ridgeway a keeper, as docs/operations.md says,
and that keeper is asked before the old machines have restarted. With the argument `control`, only the keeper is added."""
from common import *

with Rig(streams=1, buffers=1, workers=1, stores=1) as c:
    begin(c, 6)
    keeper = c.add("ridgeway", "keeper", 1)
    stores = [c.add(site, "store", i) for site in SITES for i in (1, 2) if not CONTROL]
    c.write_config()
    c.start([keeper, *stores])
    must("the new stores are ready", 60, lambda: c.ready(stores))
    time.sleep(15)
    code, body = must("the new keeper answers", 30, lambda: (answer := c.http("GET", f"https://{keeper['addr']}/v1/runs/1/catalog"))[0] and answer)
    verdict(code == 200 and json.loads(body)["streams"][0]["saved_prefix"] < 6, f"6 frames were saved, and the new keeper answers {code} {body.decode()}")
