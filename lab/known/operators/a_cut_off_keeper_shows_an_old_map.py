"""While Corbel is cut off, a file is applied and a token revoked. `cluster show` and `revoke --list`, with no --site,
must not then exit 0 with an old answer. The first does.

control: no cut. Needs root."""

import time

from operators.machines import CB, CONTROL, RW, Ops, own_network, play


def main():
    with Ops(workers=1) as c:
        c.whole_run(1, 2)
        c.cut(None if CONTROL else CB)
        time.sleep(15)
        c.config["deadline"] = "11m"
        c.applied("--site", RW)
        c.ok("revoke", "token:reader", "--site", RW)
        stale = []
        for argv, word in ((("cluster", "show"), "11m"), (("revoke", "--list"), "token:reader")):
            done = c.command(*argv)
            if done.returncode == 0 and word not in done.stdout:
                stale.append((" ".join(argv), done.stderr.strip()))
        return bool(stale), f"these exit 0 with an old answer: {stale}"


own_network()
play(main)
