"""An XRootD redirector answers a PUT with 307 and `Connection: Keep-Alive`, and hangs up.
A store sends it the bundle all the same: it waits only one second
for `100 Continue`, and net/http sends the body after any answer that keeps the
connection. The store then sees a broken pipe, and not the redirect.

This starts a real redirector with two data servers. The control names one of the data
servers as the archive. With `small`, the bundles fit a socket's buffer.
It needs xrootd, cmsd, `unshare` and `ip`."""

import contextlib
import subprocess
import sys

from cluster import need, until
from everyday.common import CONTROL, play, tools
from outside.kit import Small, installed, own
from promises.rig import soon

PORTS = {"door": 1094, "a": 1095, "b": 1096}
SETTINGS = """all.role {role}
all.manager localhost:3121
if exec xrootd
xrd.port {port}
xrd.protocol http:{port} libXrdHttp.so
xrd.tls {folder}/ca {folder}/key
xrd.tlsca noverify
http.desthttps yes
xrootd.chksum adler32
fi
cms.delay startup 2
cms.space min 1g 1g
all.export /
oss.localroot {folder}/{name}/data
all.adminpath {folder}/{name}
all.pidpath {folder}/{name}
"""


@contextlib.contextmanager
def servers():
    with installed({}) as folder:
        subprocess.run(
            [
                "openssl",
                "req",
                "-x509",
                "-newkey",
                "rsa:2048",
                "-nodes",
                "-subj",
                "/CN=localhost",
                "-days",
                "2",
                "-addext",
                "subjectAltName=IP:127.0.0.1,DNS:localhost",
                "-keyout",
                folder / "key",
                "-out",
                folder / "ca",
            ],
            check=True,
            capture_output=True,
        )
        for name, port in PORTS.items():
            (folder / name / "data/raw").mkdir(parents=True)
            (folder / name / "settings").write_text(
                SETTINGS.format(role="manager" if name == "door" else "server", port=port, folder=folder, name=name)
            )
        subprocess.run(["chown", "-R", "nobody", folder], check=True)
        running = []
        try:
            for name in PORTS:
                for program in "cmsd", "xrootd":
                    with open(folder / f"{name}.{program}", "w") as log:
                        running.append(
                            subprocess.Popen(
                                [program, "-n", name, "-c", folder / name / "settings", "-R", "nobody"],
                                cwd=folder / name,
                                stdout=log,
                                stderr=log,
                            )
                        )
            until("the redirector has both servers", 40, lambda: (folder / "door.cmsd").read_text().count("logged in") >= 3)
            yield folder
            need(all(p.poll() is None for p in running), "a server has died")
        finally:
            for process in running:
                process.kill()
                process.wait()


def case():
    tools("xrootd", "cmsd", "ip")
    subprocess.run("ip link set lo up && hostname localhost", shell=True, check=True)
    size = 20_000 if "small" in sys.argv else 30_000_000
    with servers() as folder:

        class Archive:
            settings = {"url": f"https://localhost:{PORTS['a' if CONTROL else 'door']}/raw", "ca": str(folder / "ca"), "disk_only": True}

        def arrived():
            return len({path.name for path in folder.glob("*/data/raw/1/*/*.tar")})

        with Small([Archive], bundle_size=f"{size // 1000}kB", capacity="200MB") as c:
            c.take(1, 3, size=size)
            if soon(100, lambda: arrived() == 3):
                return False, "all three bundles are in the archive"
            need(
                list(folder.glob("*/data/raw/manifests/site-ridgeway")),
                "not even the site's mark could be written: " + c.complaints("stuck"),
            )
            return True, f"after 100 s the archive has {arrived()} of 3 bundles; status: {c.complaints('is stuck:')}"


own("--net", "--uts")
play(case)
