"""P1 and P21: one failure at a time refuses no frame that the sites have room for. A site
whose three stores are about 70% full loses power, and one store
boots 25 s after the rest. Once both sites are up to date again, the other site goes dark, and 12 MB of frames are sent.
With `control` all three stores boot together. It needs root.
"""

import time

from core.kit import CONTROL, A, B, Site, content, main, own_mounts
from promises.rig import give_up, must

FRAMES, SIZE = 112, 300_000


def case():
    with Site(stores=3, streams=3, buffers=1, capacity="6MB", store_grace="10m", hold="copy") as c:
        stores = c.pick(B, "store")
        c.wipe(stores)
        for store in stores:
            c.mount(c.path(store), "-t", "tmpfs", "-o", "size=72m", "tmpfs")
        c.up(stores)
        c.ok("run", "start", 1)
        for n in range(FRAMES):
            for stream in c.info["streams"]:
                c.send(stream, n, SIZE, "?wait=30s")
            must("both sites keep up", 60, lambda n=n: n % 4 < 3 or c.everywhere())
        must("both sites are up to date", 60, lambda: "Both sites are up to date" in c.status())

        def used():
            return [round(sum(p.stat().st_blocks * 512 for p in (c.path(s) / "data").iterdir()) / 1e6) for s in stores]

        before, late = used(), [] if CONTROL else stores[:1]
        c.stop(c.pick(B))
        c.up([n for n in c.pick(B) if n not in late])
        time.sleep(25)
        c.up(late)
        must("both sites have every frame again", 60, c.everywhere)
        time.sleep(15)
        after = used()

        c.stop(c.pick(A))
        answers = []
        for n in range(FRAMES, FRAMES + 14):
            for stream in c.info["streams"]:
                answers.append(c.offer(stream, n, content((1, stream, n), SIZE))[0])
                time.sleep(0.4)
            if answers.count(503) >= 6:
                break
        if set(answers) - {201, 503}:
            give_up(f"the answers were {set(answers)}")
        return 503 in answers, (
            f"the stores had {before} MB before the power cut and {after} MB after it; "
            f"with the other site dark, {answers.count(503)} of {len(answers)} frames were then refused"
        )


own_mounts()
main(case)
