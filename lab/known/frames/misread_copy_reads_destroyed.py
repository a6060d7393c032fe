"""A frame that can be read again is not called destroyed. Here Ridgeway is refilled while Corbel's device gives one wrong byte of its copy, with no error, and that fault then passes.
With the argument `control`, the device gives an error instead."""
from common import *


def case():
    with Lab(shape=shape(stores=1, buffers=1, streams=1)) as c:
        corbel, ridgeway, data = c.pick("corbel", "store"), c.pick("ridgeway", "store"), os.urandom(3_000_000)
        device = c.give_device(corbel[0])
        c.send("s000", 0, data)
        c.end("ridgeway", 1)
        c.check_done(60)
        time.sleep(5)  # the buffer lets go, and the store's memory too
        at = device.bytes.index(data[1 << 20:][:64])
        if "control" in sys.argv:
            device.bad = at
        else:
            device.bytes[at] ^= 1
        c.wipe(ridgeway)
        c.start(ridgeway)
        reasons = lambda: [gap["reason"] for gap in c.catalog("corbel").get("s000", {}).get("unsaved", []) if gap["state"] == "lost"]
        until("the frame is listed as lost", 60, reasons)
        listed = reasons()
        device.bad, device.bytes[at] = None, data[1 << 20]
        until("the frame is read again", 90, lambda: c.has("corbel", ("s000", 0)))
        return "destroyed" in listed, f"the frame was listed as {listed}, and was read whole once the fault had passed"


main(case)
