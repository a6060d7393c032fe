"""PASS5, and bug 3028. One late frame spoils a rolling calibration of 30 frames, and so the next span's prompt results in 4 streams.
The printed cures must fit into a run's 100 passes. In the control the prompt pass has the same span."""

from history.kit import CONTROL, Farm, play
from passes.commands import cli, do, rows, send
from promises.rig import must

P = {
    "prompt": ["sh", "-c", "cat ${BUTTERFLY_FILE_GAINS:-/dev/null}; cat $BUTTERFLY_INPUT | wc -l"],
    "fit": ["sh", "-c", "cat $BUTTERFLY_INPUT | wc -l"],
}
CHAIN = {
    "prompt": {"files": {"gains": "newest:calibration"}, **({"span": 30} if CONTROL else {})},
    "calibration": {"program": "fit", "span": 30, "groups": {"all": ["*"]}},
}


def case():
    with Farm(P, passes=CHAIN, deadline="120s", calibration_wait="60s", workers=1, streams=4, buffers=1) as c:
        do(c, "run start 1")
        send(c, 1, [n for n in range(60) if n != 6])
        send(c, 1, [6], ["s001", "s002", "s003"])
        do(c, "run end 1 --frames 60")
        do(c, "wait 1 --timeout 100s")
        send(c, 1, [6], ["s000"])
        line = must("a redo is due", 30, lambda: [r["redo"] for r in rows(c, 1) if r.get("redo")])[0]
        do(c, line.removeprefix("butterfly ").replace("NEW-PASS", "x"))
        do(c, "wait 1 --pass x")
        cli(c, "wait 1")
        cures = {r["redo"] for r in rows(c, 1) if r.get("redo")}
        return len(cures) > 97, f"one late frame asks for {len(cures)} more redos"


play(case)
