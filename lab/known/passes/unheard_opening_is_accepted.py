"""An opening that succeeds fixes the prompt pass's parameters. Here plain HTTP opens a run at Corbel while that is alone, and Ridgeway takes the frames while only Corbel's ledger member is up there."""
from common import *

with Small({"prompt": ["sh", "-c", "echo gain=${BUTTERFLY_PARAM_GAIN:-default}"]}, streams=1, workers=1, deadline="30s") as c:
    others = c.pick("ridgeway") + c.pick("readout")
    c.send([0])
    await_("the ledger has begun", 60, lambda: all(c.rows(site) for site in SITES))
    c.signal(others, signal.SIGKILL)
    time.sleep(5)  # for Corbel's ledger member to lose its leader, or its lead
    c.run = 2
    code, body = c.ask("corbel", "PUT", "", b'{"period": "1s", "parameters": {"gain": "2"}}')
    setup(code // 100 in (2, 5), f"the opening was answered {code} {body}")
    c.signal([node for node in c.pick("corbel") if node["role"] != "ledger"], signal.SIGKILL)
    c.start(others)
    c.send([0])
    output = await_("the frame has an output", 50, lambda: c.output("prompt", "s000", 0)).decode().strip()
    verdict(code // 100 == 2 and output != "gain=2", f"the opening with gain=2 was answered {code}, and the output was made with {output}")
