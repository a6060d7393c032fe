"""`run restore` is to be given all of a run's bundles, old and new (docs/archive.md, A5).
The stores are over half full, and a run ends while the last run's calibration is unfinished, so it is archived before its prompt pass
begins. It is later evicted, and restored from all that the archive has. `control` lets the calibration finish first."""

from archive.kit import CONTROL, RIDGEWAY, Site, play, say
from promises.rig import give_up


def case():
    passes = {
        "prompt": {"files": {"gains": "newest:calibration"}},
        "calibration": {"program": "fit", "input": "prompt", "span": 0, "groups": {"all": ["*"]}},
    }
    with Site(store_mb=100, passes=passes, programs={"fit": ["sh", "-c", "sleep 20; wc -c"]}) as c:
        (c.dir / "gains").write_text("first gains")
        c.ok("run", "start", 1, "--file", "gains=" + c.ok("file", "put", c.dir / "gains").split()[0])
        c.send(1, range(24), 2_200_000)
        c.end_run(1, 24)
        c.ok("wait", 1, "--pass", "calibration" if CONTROL else "prompt", "--timeout", "90s")
        c.take(2, 3, wait=False)
        c.until_all(2, "archived", 6)
        say(f"the stores are {c.fill(RIDGEWAY):.0%} full")
        c.ok("wait", 2, "--timeout", "90s")
        c.config["retention"]["evict_above"] = 0  # as if later runs had filled the stores
        if c.apply().returncode:
            give_up("the file was not applied")
        c.until_all(2, "evicted", 6)
        archive = c.archives[RIDGEWAY]
        files = archive.fetch(archive.bundles(2), c.dir / "back")
        codes = [c.cli("run", "restore", 9002, *files, show=1).returncode]
        if codes[0]:
            codes.append(c.cli("run", "restore", 9002, "--partial", *files).returncode)
        return codes[
            0
        ] != 0, f"the archive has {len(files)} bundles of 2 streams, and `run restore` of them all exits " + ", and with `--partial` ".join(
            map(str, codes)
        )


play(case, own_mounts=True)
