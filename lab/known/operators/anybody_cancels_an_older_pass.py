"""Bug 955. Only its owner or an admin may cancel a pass. The admin begins one under f8cda1f, and the cluster is upgraded."""

from signal import SIGTERM

from operators.kit import CKSUM, Farm, old_binary, play


def main() -> tuple[bool, str]:
    c = Farm(workers=1, programs={"prompt": CKSUM})
    c.exe = old_binary()
    with c:
        c.ok("run", "start", 1)
        c.ok("reprocess", 1, "production")
        c.stop(c.nodes, SIGTERM)
        c.exe = None
        c.write_config()
        c.up(c.nodes)
        c.settle()
        done = c.command("pass", "cancel", 1, "production", "--token", (c.dir / "c/secrets/tokens/physicist").read_text().strip())
        return done.returncode == 0, f"a physicist's cancel of the admin's pass exited {done.returncode}: {done.stderr.strip()}"


play(main)
