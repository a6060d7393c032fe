"""No frame is committed with another's output. Here a resident program names no attempt, reads ahead in a thread, and answers a bad frame twice: with an error, and then
as usual. It is slow enough that the next frame has come by then. With --control it answers once."""
from common import *

RESIDENT = """
import json, queue, sys, threading, time
frames, answers, ahead = sys.stdin.buffer, sys.stdout.buffer, queue.Queue()
def read():
    for line in frames:
        ahead.put(frames.read(json.loads(line)["size"]))
    ahead.put(None)
threading.Thread(target=read).start()
for data in iter(ahead.get, None):
    if data == b"s000/2\\n":
        answers.write(b'{"error":"bad frame"}\\n')
        answers.flush()
        %s
    time.sleep(0.5)
    answers.write(json.dumps({"size": len(data)}).encode() + b"\\n" + data)
    answers.flush()
""" % ("continue" if "--control" in sys.argv else "pass")
with Small({"prompt": {"command": ["python3", "-c", RESIDENT], "resident": True}}, streams=1, workers=1, slots=1) as c:
    c.send(range(12))
    c.end("ridgeway", 12)
    await_("the pass is complete", 90, lambda: c.state().get("complete"))
    outputs = {r["frame"]: await_("an output is read", 30, lambda: c.output("prompt", "s000", r["frame"])) for r in c.rows("ridgeway") if r["status"] == "ok"}
    setup(outputs, "no frame has an output")
    wrong = [n for n, output in outputs.items() if output != f"s000/{n}\n".encode()]
    verdict(wrong, f"{len(wrong)} of 12 frames are committed as ok with another frame's output")
