"""Bug 6023. A token is revoked and never renewed, and the cluster is then wiped with no new name.
With `control` it gets a new name, as docs/operations.md says."""

from cluster import need
from everyday.common import CONTROL, play
from promises.rig import Rig, must


def case() -> tuple[bool, str]:
    with Rig(stores=1, workers=1, buffers=1) as c:
        token = (c.dir / "c/secrets/tokens/reader").read_text().strip()
        need(c.command("revoke", "token:reader").returncode == 0, "the token was not revoked")
        c.wipe(c.nodes)
        if CONTROL:
            c.config["name"] = "second"
        c.write_config()
        c.start(c.nodes)
        if c.command("cluster", "create", c.dir / "c/cluster.yaml").returncode:
            return False, "no cluster was founded"
        must("all nodes are ready", 60, lambda: c.ready(c.nodes))
        code = c.command("run", "list", "--token", token).returncode
        return code == 0, f"`run list` with the revoked token exits {code}"


play(case)
