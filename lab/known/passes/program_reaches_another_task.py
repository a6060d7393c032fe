"""An output is made from its own inputs. Here a study's program overwrites the input of a prompt task on its worker. The two meet through a folder,
in which the prompt task says where its input is."""
from common import *

with tempfile.TemporaryDirectory() as meet:
    prompt = f'echo "$0" > {meet}/$BUTTERFLY_WORKER; until [ -e {meet}/tried ]; do sleep 0.1; done; cat "$0"'
    study = f'[ ! -s {meet}/$BUTTERFLY_WORKER ] || {{ f=$(cat {meet}/$BUTTERFLY_WORKER); chmod u+w "$f"; echo forged > "$f"; touch {meet}/tried; }}; true'
    with Small({"prompt": ["sh", "-c", prompt, "$BUTTERFLY_INPUT"], "study": ["sh", "-c", study]}, streams=1, workers=1, slots=4, deadline="15m") as c:
        c.signal(c.pick("corbel", "worker"), signal.SIGKILL)
        c.send([0])
        c.end("ridgeway", 1)
        await_("the prompt task runs", 60, lambda: os.listdir(meet))
        c.cli("reprocess 1 study --program study", must=True)
        output = await_("the prompt task has an output", 60, lambda: c.output("prompt", "s000", 0))
        verdict(output != b"s000/0\n", f"the prompt pass copies its input, and its output for s000/0 is {output}")
