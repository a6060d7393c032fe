"""A frame that got 201 survives all but the loss of its buffer's machine.
A wipe misses a buffer and one store at each site, and those start while no keeper answers."""
from common import *

with Known() as c:
    take_a_run(c)
    buffer = c.role("buffer")[0]
    missed = [buffer] + [c.pick(site, "store")[0] for site in SITES]
    empty_all_but(c, missed)
    c.run, c.sent = 2, {}
    open_run(c)

    c.signal(c.role("keeper"), signal.SIGSTOP)
    c.start(missed)
    for stream in [s for s, url in c.info["streams"].items() if url.endswith(buffer["addr"])]:
        data = os.urandom(2000)
        set_up(within(30, lambda: c.put(stream, 0, data) in (200, 201)), "the buffer took no frame")
        c.sent[stream, 0] = hashlib.sha256(data).hexdigest()
    time.sleep(10)
    c.signal(c.role("keeper"), signal.SIGCONT)
    within(25, lambda: all(c.has(site, key) for site in SITES for key in c.sent))
    gone = [key for key in c.sent if not any(c.has(site, key) for site in SITES)]
    verdict(gone, f"{len(c.sent)} frames were acknowledged, and {len(gone)} of them are at neither site")
