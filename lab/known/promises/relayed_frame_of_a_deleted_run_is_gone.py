"""A frame that has had its 201 is never denied. Here it is sent to a deleted run while the keepers are down. The buffer's disk is full, so it relays the frame,
and the stores that take it fall silent before the keepers are back. With the argument `control`, those stores run on. It needs root, to mount a small disk."""
from common import *

with Rig(streams=1, buffers=1, workers=1) as c:
    buffer, keepers = every(c, "buffer"), every(c, "keeper")
    takers, others = ([c.pick(site, "store")[i] for site in SITES] for i in (0, 1))
    disk = c.dir / "c" / buffer[0]["dir"]
    c.wipe(buffer)
    disk.mkdir()
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=128m", "disk", disk]).returncode:
        give_up("this needs root")
    try:
        restart(c, buffer)
        c.take_run(1, 2)
        c.ok("wait", 1, "--timeout", "60s")
        must("the run is deleted", 60, lambda: c.command("run", "delete", 1).returncode == 0)
        room = os.statvfs(disk)
        (disk / "something-else").write_bytes(bytes(room.f_bavail * room.f_frsize - (8 << 20)))
        time.sleep(3)
        c.stop(keepers + others)
        send(c, "s000", [2])
        c.stop([] if CONTROL else takers)
        c.start(others + keepers)
        must("the keepers are ready", 60, lambda: c.ready(keepers))
        soon(10, lambda: c.ask("ridgeway", "GET", "/streams/s000/frames/2")[0] != 503)
        code, body = c.ask("ridgeway", "GET", "/streams/s000/frames/2")
    finally:
        c.stop(buffer)
        subprocess.run(["umount", "-l", disk])
    verdict(code in (404, 410), f"a GET of the acknowledged frame got {code} {body.decode().strip()}")
