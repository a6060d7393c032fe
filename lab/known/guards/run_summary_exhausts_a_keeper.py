"""An identity's requests in progress take at most 96 MiB of a node (TOK10), whatever passes users' tokens have begun (FND13, S14).
A physicist begins 95 passes within all the bounds, with strides and long parameters, and
cancels them. The run's summary, which `status` and the dashboard
ask for too, repeats them all. The reader's token then asks one keeper for it 24 times at
once. The control's passes have no stride and a short parameter."""

import contextlib
import http.client
from concurrent.futures import ThreadPoolExecutor

from guards.kit import CONTROL, Site, play

ALLOWED = 4 * 96  # MiB: the bound, as much again in garbage, and twice that for safety


def case():
    with Site(most=3500) as c:
        c.take(1, 2, wait=False)
        c.must("run", "reopen", 1, token="detector")
        late = [{"from": 4_000_000_000, "to": 4_000_131_000}]
        specs = [{"frames": late, "streams": ["s000"], "every": 1 if CONTROL else 2}] * 15
        specs += [{"frames": late, "parameters": {"cut": "<" * (10 if CONTROL else 32000)}}] * 80
        begun = 0
        for i, spec in enumerate(specs):
            begun += c.call("PUT", f"/runs/1/passes/p{i}", spec, token="physicist")[0] == 201
            c.call("POST", f"/runs/1/passes/p{i}/cancel", token="physicist")
        keeper, other = c.keepers[:2]
        overview = len(c.call("GET", "/overview", token="reader", at=other)[1])
        base = c.peak[keeper["name"]] = c.rss(keeper)

        def ask(_):
            with contextlib.closing(c.link(keeper, 60)) as link, contextlib.suppress(OSError, http.client.HTTPException):
                link.request("GET", "/v1/runs/1", None, {"Authorization": "Bearer " + c.token("reader")})
                answer = link.getresponse()
                while answer.read(1 << 20):
                    pass

        with ThreadPoolExecutor(24) as pool:
            list(pool.map(ask, range(24)))
        growth = c.peak[keeper["name"]] - base
        killed = ", and was then killed by this script" if c.overgrown else ""
        return (
            growth > ALLOWED,
            (
                f"with {begun} cancelled passes, the dashboard's answer has {overview / 1e6:.1f} "
                f"MB; 24 requests grew a keeper from {base} MiB by {growth}{killed}"
            ),
        )


play(case)
