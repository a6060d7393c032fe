"""No client takes a result that is in doubt for a whole one (SUS1, SUS8; an incomplete one gets 409, SUS10).
One frame is sent with other bytes to its standby. `wait` then exits 3, and a plain GET of its
output must not look like any other. With `control` the bytes are the same."""

from admitted.kit import RIDGEWAY, Small
from cluster import need, until
from everyday.common import CONTROL, play, run
from promises.rig import soon


def case():
    with Small() as c:
        c.begin_run(1)
        for buffer, body in zip(c.role("buffer"), (b"first", b"first" if CONTROL else b"second"), strict=False):
            need(c.put_at(buffer, "s000", 0, body) // 100 == 2, "a buffer did not take its bytes")
        c.send([0], ["s001"])
        c.end_run(1)
        until("the pass is complete", 60, lambda: c.get("/passes/prompt").get("complete"))
        need(CONTROL or soon(60, lambda: c.get("/passes/prompt").get("doubt")), "the pass is not in doubt")
        status, url = c.wait(), f"{c.info['sites'][RIDGEWAY][0]}/v1/runs/1/passes/prompt/streams/s000/frames/0"
        got = run(
            "curl",
            "--fail",
            "-sL",
            "--noproxy",
            "*",
            "-D-",
            "-o/dev/null",
            "--cacert",
            c.info["ca"],
            "-H",
            "Authorization: Bearer " + c.info["token"],
            url,
            show=0,
        )
        marked = "doubt" in got.stdout.lower()
        return (
            status == 3 and got.returncode == 0 and not marked,
            f"`wait` exited {status}, and `curl --fail` {got.returncode}; a header names the doubt: {marked}",
        )


play(case)
