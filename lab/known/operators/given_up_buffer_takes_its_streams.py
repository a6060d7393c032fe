"""`cluster apply` refuses to remove a stream that an open run uses unless it is given up, and restarts in turn are safe (MAP6, O1, P1).

A buffer dies, and its stream goes on at the standby. Its line is taken out and applied with `--give-up BUFFER`, as operations.md says,
and the other buffers are then restarted one at a time. The control also lists the stream under another buffer."""

import json
from signal import SIGTERM

from operators.kit import CKSUM, CONTROL, Farm, Sender, emit, play
from promises.rig import give_up, must


def main():
    with Farm(buffers=3, streams=3, workers=1, programs={"prompt": CKSUM}) as c:
        dead, *others = c.role("buffer")
        stream = dead["line"]["streams"][0]
        c.ok("run", "start", 1)
        senders = [Sender(c, 1, name) for name in c.info["streams"]]
        emit(senders, 4)
        c.stop([dead])
        emit(senders, 8)
        must("the standby's frames are saved", 30, lambda: (stream, 11) in c.saved("ridgeway"))
        c.unlist(dead)
        if CONTROL:
            others[0]["line"]["streams"].append(stream)
        done = c.apply("--give-up", dead["name"])
        if done.returncode:
            if stream not in done.stderr:
                give_up(done.stderr)
            for sender in senders:
                sender.end()
            return False, f"apply refused to drop {stream} with its buffer"
        emit(senders, 4)
        for buffer in others:
            c.stop([buffer], SIGTERM)
            c.up([buffer])
            emit(senders, 4)
        emit(senders, 6)
        codes = [sender.end() for sender in senders]
        sent = senders[0].count
        c.finish(1, sent)
        c.ok("wait", 1, "--timeout", "60s")
        lost = sum(g["to"] - g["from"] for g in c.catalog("ridgeway")[stream]["unsaved"] if g["state"] == "lost")
        c.ok("run", "start", 2)
        listed = sorted(s["stream"] for s in json.loads(c.get("ridgeway", "runs/2/catalog")[1])["streams"])
        return (
            lost > 0,
            (
                f"apply exited 0, the senders exited {codes}, {lost} of {sent} frames "
                f"of {stream} are lost, and the next run has the streams {listed}"
            ),
        )


play(main)
