"""Two downloads of one output that both succeed give the same bytes. Here the output's only site is away for the first, and back for the second."""
from common import *

with Small({"prompt": PROGRAM}, streams=1, workers=1) as c:
    def get(folder):
        """The output as `get` leaves it, or None if it does not succeed."""
        if c.cli(f"get 1 --pass prompt --site corbel --dir {c.dir / folder}").returncode == 0:
            return (c.dir / folder / "1.s000.000000.prompt").read_bytes()

    def replaced_in():
        return [row.get("replaced_in", "") for row in c.rows("corbel")]

    ridgeway, corbel = (c.pick(site, "store") for site in SITES)
    c.signal(corbel, signal.SIGKILL)
    c.send([0])
    c.end("ridgeway", 1)
    original = await_("Ridgeway has the output", 60, lambda: c.output("prompt", "s000", 0))
    c.signal(ridgeway, signal.SIGKILL)
    c.start(corbel)
    await_("Corbel has made the output again", 120, lambda: [row for row in c.rows("corbel", "prompt-redo-1") if row["status"] == "ok"])
    within(20, lambda: any(replaced_in()))
    during = get("during")

    c.start(ridgeway)
    await_("Corbel has the original", 90, lambda: c.ask("corbel", "GET", "/passes/prompt/streams/s000/frames/0?local=true") == (200, original))
    within(20, lambda: replaced_in() == [""])
    after = get("after")
    setup(after, "get fails with both sites up")
    verdict(during not in (None, after), f"get gave {'no' if during is None else 'the original' if during == original else 'other'} bytes while Ridgeway was away, "
            f"and {'the original' if after == original else 'other'} bytes once it was back")
