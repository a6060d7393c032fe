"""A listing that may be short is no success. Here Corbel is down while a run is processed, and returns alone. Plain HTTP then asks it for the results."""
from common import *

with Small({"prompt": ["cat"]}, streams=1, workers=1) as c:
    c.send([0])
    await_("both sites list the first result", 60, lambda: all(c.rows(site) for site in SITES))
    c.signal(c.pick("corbel", "ledger") + c.pick("corbel", "store") + c.pick("corbel", "worker"), signal.SIGKILL)
    c.signal(c.pick("corbel", "keeper"), signal.SIGSTOP)
    c.send([1, 2, 3])
    await_("Ridgeway lists four results", 90, lambda: len(c.rows("ridgeway")) == 4)
    c.signal(c.pick("ridgeway") + c.pick("readout"), signal.SIGKILL)
    c.start(c.pick("corbel", "ledger") + c.pick("corbel", "store"))
    c.signal(c.pick("corbel", "keeper"), signal.SIGCONT)
    time.sleep(8)  # for it to notice that it is alone
    code, body = c.ask("corbel", "GET", "/passes/prompt/results")
    setup(code, f"Corbel does not answer: {body}")
    rows = len(body.splitlines()) if code == 200 else 0
    verdict(code == 200 and rows < 4, f"Corbel answers {code}, with {rows} of 4 results")
