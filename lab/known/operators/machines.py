"""The cluster of lab/known/operators/kit.py, in which each machine also has only its own copy of its secrets."""

import shutil
import threading
import time

from cluster import SITES  # noqa: F401
from operators.kit import CONTROL, Farm, Sender, content, play  # noqa: F401
from promises.rig import give_up, must, own_network, soon  # noqa: F401

RW, CB = SITES
BEGAN = time.time()


def say(*words):
    print(f"[{time.time() - BEGAN:5.1f}]", *words, flush=True)


class Ops(Farm):
    def file_of(self, node):
        return self.dir / "m" / node["name"] / "cluster.yaml"

    def install(self, nodes):
        for node in nodes:
            home = self.file_of(node).parent
            if not home.exists():
                home.mkdir(parents=True)
                (home / "data").symlink_to(self.dir / "c/data")
            shutil.copy(self.dir / "c/cluster.yaml", self.file_of(node))
        self.hand_out(nodes)

    def hand_out(self, nodes):
        for node in nodes:
            place = f"secrets/nodes/{node['name']}"
            shutil.copytree(self.dir / "c" / place, self.file_of(node).parent / place, dirs_exist_ok=True)

    def do(self, *argv, **options):
        done = self.command(*argv, **options)
        say(
            "$",
            *argv,
            "->",
            done.returncode,
            "\n" + "\n".join(line for line in (done.stdout + done.stderr).splitlines() if line and "To be signed" not in line)[:2500],
        )
        return done

    def show_apply(self, *flags):
        self.write_config()
        return self.do("cluster", "apply", self.dir / "c/cluster.yaml", *flags)

    def verdicts(self, site=RW):
        done = self.command("status", "--site", site, "--check")
        say(
            "status",
            site,
            done.returncode,
            " ".join((done.stdout.split("\n\n")[0:2] and "\n".join(done.stdout.split("\n\n")[:2]) + done.stderr).split())[:1100],
        )

    def load(self, run):
        self.ok("run", "start", run)
        self.senders, self.halt = [Sender(self, run, s) for s in self.info["streams"]], threading.Event()

        def loop():
            while not self.halt.wait(1):
                for sender in self.senders:
                    sender.next()

        self.loader = threading.Thread(target=loop, daemon=True)
        self.loader.start()

    def unload(self):
        self.halt.set()
        self.loader.join()
        for s in self.senders:
            code = s.end()
            s.words.seek(0)
            say("sender", s.stream, s.count, "exit", code, s.words.read()[-400:].strip())
        self.finish(s.run, s.count)
        return s.count

    def audit(self, run, frames, seconds=40):
        self.do("wait", run, "--timeout", f"{seconds}s")
        soon(20, lambda: self.command("gaps", run).returncode == 0) or self.do("gaps", run)
        self.do("verify", run)
        bad = [
            (site, s, n, got[0])
            for site in SITES
            for s in self.info["streams"]
            for n in range(frames)
            if not (got := self.get(site, f"runs/{run}/streams/{s}/frames/{n}?local=true"))[1].startswith(content(run, s, n))
        ]
        say("AUDIT", run, "bad:", len(bad), bad[:6])

    def is_drained(self, node):
        return f"{node['name']} is drained" in " ".join(self.command("status").stdout.split())

    def __exit__(self, *_):
        for sender in getattr(self, "senders", []):
            sender.process.kill()
        super().__exit__()
