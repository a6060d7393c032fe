"""`cluster apply` changes programs at once, and a new build may be installed between runs (MAP2, B6).

Between runs, the prompt program is changed to a release of 4 GB, which is already installed. As soon as the command has
returned, the last run is reprocessed as a trial, and the next is opened. The control waits until the workers have read the release."""

from operators.kit import CONTROL, Farm, play
from promises.rig import must

FRAMES = 24


def main():
    with Farm(workers=1, programs={"prompt": ["sh", "-c", "cat >/dev/null; echo old"]}) as c:
        c.whole_run(1, 2)
        with open(c.dir / "release", "wb") as release:
            release.truncate(4_000_000_000)  # a hole, which takes no room
        c.config["programs"]["prompt"].update(command=["sh", "-c", "cat >/dev/null; echo new"], build=[str(c.dir / "release")])

        def read():
            return all((c.dir / "logs" / w["name"]).read_text().count("found a build") >= 2 for w in c.role("worker"))

        c.applied()
        if CONTROL:
            must("the workers have read the release", 120, read)
        c.ok("reprocess", 1, "trial")
        c.ok("run", "start", 2)
        c.fill(2, range(1))
        must("the workers have read the release", 120, read)
        c.fill(2, range(1, FRAMES))
        c.finish(2, FRAMES)
        broken, seen = False, []
        for run, name, due in ((1, "trial", 4), (2, "prompt", 2 * FRAMES)):
            code = c.command("wait", run, "--pass", name, "--timeout", "30s").returncode
            rows, state = c.lines("results", run, "--pass", name), c.lines("pass", "show", run, name)[0]["state"]
            old = sum(c.get("ridgeway", f"runs/{run}/passes/{name}/streams/{r['stream']}/frames/{r['frame']}")[1] == b"old\n" for r in rows)
            broken |= old > 0
            seen.append(
                f"{name}: wait exited {code}, {state} with {len(rows)} of {due} results, {old} of them by the program that was replaced"
            )
        return broken, "; ".join(seen)


play(main)
