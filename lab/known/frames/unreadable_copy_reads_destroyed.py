"""A frame whose bytes are intact is not called destroyed. Here Ridgeway is refilled while a sector of Corbel's copy cannot be read, and that fault then passes."""
from common import *


def case():
    with Lab(shape=shape(stores=1, buffers=1, streams=1)) as c:
        corbel, ridgeway, data = c.pick("corbel", "store"), c.pick("ridgeway", "store"), os.urandom(3_000_000)
        device = c.give_device(corbel[0])
        c.send("s000", 0, data)
        c.end("ridgeway", 1)
        c.check_done(60)
        time.sleep(5)  # the buffer lets go, and the store's memory too
        device.bad = device.bytes.index(data[1 << 20:][:64])
        c.wipe(ridgeway)
        c.start(ridgeway)
        until("a read meets the sector", 40, lambda: device.failed_reads)
        destroyed = within(40, lambda: any(gap.get("reason") == "destroyed" for gap in c.catalog("corbel").get("s000", {}).get("unsaved", [])))
        device.bad = None
        until("the frame is read again", 90, lambda: c.has("corbel", ("s000", 0)))
        return destroyed, f"the frame was {'' if destroyed else 'not '}listed as destroyed, and was read whole once the fault had passed"


main(case)
