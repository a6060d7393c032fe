"""A name that has had its 201 takes no other bytes. Here the buffer's disk is full, so it relays a frame, and the keepers are paused when other bytes come under that name.
With the argument `control`, they answer. It needs root, to mount a small disk."""
from common import *
from signal import SIGSTOP

with Rig(streams=1, buffers=1, workers=1) as c:
    buffer = every(c, "buffer")
    disk = c.dir / "c" / buffer[0]["dir"]
    c.wipe(buffer)
    disk.mkdir()
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=128m", "disk", disk]).returncode:
        give_up("this needs root")
    try:
        restart(c, buffer)
        begin(c, 1)
        room = os.statvfs(disk)
        (disk / "something-else").write_bytes(bytes(room.f_bavail * room.f_frsize - (8 << 20)))
        time.sleep(3)
        send(c, "s000", [1])
        must("the relayed frame is saved", 60, lambda: all(len(c.saved(site)) == 2 for site in SITES))
        c.signal([] if CONTROL else every(c, "keeper"), SIGSTOP)
        code = c.put("s000", 1, b"other bytes")
    finally:
        c.stop(buffer)
        subprocess.run(["umount", "-l", disk])
    if code not in (200, 201, 409):
        give_up(f"the other bytes got {code}")
    verdict(code != 409, f"other bytes under a saved frame's name got {code}")
