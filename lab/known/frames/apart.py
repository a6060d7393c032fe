"""Gives each site other bytes under one name."""
from common import *

FIRST, SECOND = b"the first bytes", b"the second bytes"


def send_apart(c, state, skew="0s"):
    """Ridgeway alone gets FIRST as frame 0 of s000, and is then stopped. Corbel alone gets SECOND, from a new buffer whose clock is off by skew.
    Each gets as far as the given state. Neither life of the buffer hears from both sites."""
    buffer, clock = [c.buffer_of("s000")], c.dir / "clock"
    nodes = {site: c.pick(site, "store") + c.pick(site, "keeper") for site in SITES}

    def send(site, data):
        c.start(buffer)
        c.ready(buffer)
        c.send("s000", 0, data)
        until(f"{site} calls the frame {state}", 60, lambda: f'"state":"{state}"'.encode() in c.get(site, "s000", 0, "/story")[1].replace(b" ", b""))
        until(f"{site} has the frame", 60, lambda: c.has(site, ("s000", 0)))

    c.kill(nodes["corbel"] + buffer)
    send("ridgeway", FIRST)
    c.kill(nodes["ridgeway"])
    c.wipe(buffer)
    clock.write_text(skew)
    buffer[0]["argv"] = ["env", f"BUTTERFLY_CLOCK_OFFSET_FILE={clock}", *buffer[0]["argv"]]
    c.start(nodes["corbel"])
    send("corbel", SECOND)
    return nodes["ridgeway"]
