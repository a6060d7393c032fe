"""A revocation holds on every port, and outlasts empty disks. Here the detector's token is replaced and revoked. Later a buffer is added without a copy of `revocations`,
and is sent a frame with the revoked token before the keepers have restarted. With the argument `control`, the new buffer is started after them."""
from common import *

with Rig(streams=1, buffers=1, workers=1, stores=1) as c:
    token = c.dir / "c/secrets/tokens/detector"
    revoked = token.read_text().strip()
    c.ok("init", "--cluster", c.dir / "c/cluster.yaml", "--renew", "token:detector")
    c.ok("revoke", "token:detector", "--keep", token)
    if c.put("s000", 0, b"forged", token=revoked) != 401:
        give_up("the old buffer does not refuse the token")
    old = every(c, "store", "worker", "keeper", "buffer")
    new = c.add("readout", "buffer", 1, streams=["s001"], capacity="64MB")
    c.write_config()
    if CONTROL:
        restart(c, old)
    c.start([new])
    must("the new buffer is ready", 60, lambda: c.ready([new]))
    time.sleep(5)
    code = c.put("s001", 0, b"forged", token=revoked)
    if not CONTROL:
        restart(c, old)
    c.ok("run", "start", 1)
    true = c.put("s001", 0, b"true", token=token.read_text().strip())
    must("the frame is saved", 60, lambda: ("s001", 0) in c.saved("corbel"))
    verdict(code != 401, f"the revoked token got {code}, the detector then got {true}, and the saved frame is {c.ask('corbel', 'GET', '/streams/s001/frames/0')}")
