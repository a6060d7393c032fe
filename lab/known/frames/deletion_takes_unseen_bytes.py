"""A deletion removes only the frames that it saw. Here a buffer's disk hangs, so that it relays frames and keeps no checksums. With no keeper to ask, it takes frame 1 three times:
twice for Corbel alone, and then for Ridgeway alone. The run is deleted and purged before Corbel returns."""
from common import *


def case():
    with Lab(shape=shape(stores=2, buffers=1, streams=1)) as c:
        stores, keepers = ({site: c.pick(site, role) for site in SITES} for role in ("store", "keeper"))
        # No request lists the copies of a purged run.
        on_disk = lambda: [word for word in ("first", "second") if subprocess.run(["grep", "-rqF", word * 8, *(store["dir"] for store in stores["corbel"])]).returncode == 0]
        do = lambda *argv: until(" ".join(argv), 60, lambda: c.command(*argv, "--site", "ridgeway").returncode == 0)

        def relay(word):
            until(f"the {word} bytes are taken", 30, lambda: c.put("s000", 1, f"{word * 8}\n".encode() * 60_000) in (200, 201))

        device = c.give_device(c.buffer_of("s000"))
        c.send("s000", 0, b"frame 0")
        until("frame 0 is at both sites", 60, lambda: all(c.has(site, ("s000", 0)) for site in SITES))
        device.moving.clear()
        c.kill(stores["ridgeway"] + keepers["ridgeway"] + keepers["corbel"])
        relay("first")
        relay("second")
        until("Corbel has two contents", 30, lambda: len(on_disk()) == 2)
        c.kill(stores["corbel"])
        c.start(stores["ridgeway"])
        relay("third")
        c.start(keepers["ridgeway"])
        do("run", "end", "1", "--frames", "2")
        do("run", "delete", "1", "--force")
        do("run", "delete", "1", "--now")
        c.start(stores["corbel"] + keepers["corbel"])
        c.ready(stores["corbel"])
        until("Corbel hears of the deletion", 60, lambda: (answer := c.ask("corbel", "GET", ""))[0] == 200 and json.loads(answer[1]).get("purged"))
        within(20, lambda: len(on_disk()) < 2)
        kept = on_disk()
        return len(kept) < 2, f"only Corbel had the first and the second bytes, so the deletion never saw them, and its disks now have {kept}"


main(case)
