"""What the scripts of this folder share. Run them from the root of a checkout, as root."""

import contextlib
import ctypes
import errno
import os
import select
import shutil
import socket
import struct
import subprocess
import sys
import threading
import time
import traceback

from cluster import binary
from promises.rig import Rig, give_up, must

CONTROL = "control" in sys.argv
T0 = time.monotonic()


def say(*words):
    print(f"[{time.monotonic() - T0:5.1f}]", *words, flush=True)


def play(case):
    """`case` returns (the fault was seen, one line). A set-up that fails exits 2."""
    try:
        bug, line = case()
    except (SystemExit, Exception) as failure:
        if not isinstance(failure, SystemExit):
            traceback.print_exc()
        print("SET-UP FAILED:", failure)
        sys.exit(2)
    print(("BUG: " if bug else "ok: ") + line)
    sys.exit(1 if bug else 0)


def own_namespaces():
    """Runs this program again with a network and mounts of its own, so that the machine's are left alone."""
    if os.environ.get("FIELD_HAS_OWN_NAMESPACES"):
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        return
    if os.geteuid() or not all(map(shutil.which, ("unshare", "ip", "mount"))):
        give_up("this needs root, unshare, ip and mount")
    binary()
    os.execvpe(
        "unshare",
        ["unshare", "--net", "--mount", "--propagation", "private", sys.executable, *sys.argv],
        {**os.environ, "FIELD_HAS_OWN_NAMESPACES": "1", "RIG_HAS_OWN_NETWORK": "1"},
    )


class NameServer:
    """Answers for the names in `hosts`, on loopback, unless it is `silent`."""

    def __init__(self, address, hosts):
        self.address, self.hosts, self.silent = address, hosts, False
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.socket.bind((address, 53))
        threading.Thread(target=self.serve, daemon=True).start()

    def serve(self):
        while True:
            query, asker = self.socket.recvfrom(2048)
            labels, at = [], 12
            while query[at]:
                labels.append(query[at + 1 : at + 1 + query[at]].decode().lower())
                at += 1 + query[at]
            found = self.hosts.get(".".join(labels))
            record = (
                struct.pack(">HHHIH", 0xC00C, 1, 1, 3600, 4) + socket.inet_aton(found)
                if found and query[at + 1 : at + 3] == b"\0\1"
                else b""
            )
            if not self.silent:
                self.socket.sendto(
                    query[:2] + struct.pack(">5H", 0x8580 if found else 0x8583, 1, bool(record), 0, 0) + query[12 : at + 5] + record, asker
                )


class Named(Rig):
    """A cluster whose nodes have host names, as in docs/cluster-file.md. Two name servers know them. It needs own_namespaces()."""

    def __init__(self, network="127.1.0", **keys):
        self.hosts, self.network = {}, network
        super().__init__(**keys)

    def add(self, location, role, i, **keys):
        node = super().add(location, role, i, **keys)
        host = node["name"] + ".example"
        self.hosts[host] = f"{self.network}.{len(self.hosts) + 1}"
        for key in {"addr", "etcd_peer", "etcd_client"} & set(node):
            node[key] = node["line"][key] = host + ":" + node[key].split(":")[1]
        return node

    def write_config(self):
        if not hasattr(self, "servers"):
            assert os.environ.get("FIELD_HAS_OWN_NAMESPACES")
            self.servers = [NameServer(f"{self.network}.{last}", self.hosts) for last in (53, 54)]
            (self.dir / "resolv.conf").write_text("".join(f"nameserver {server.address}\n" for server in self.servers))
            subprocess.run(["mount", "--bind", self.dir / "resolv.conf", "/etc/resolv.conf"], check=True)
        super().write_config()

    def by_number(self, url):
        """The same address, for a client that needs no name server. Its certificate check must then leave the name out."""
        host = url.split("//")[1].split(":")[0]
        return url.replace(host, self.hosts[host])


class NetworkMount:
    """An empty FUSE filesystem that stands for /eos or an NFS mount. While `hung` it answers nothing. It needs own_namespaces()."""

    def __init__(self, path):
        assert os.environ.get("FIELD_HAS_OWN_NAMESPACES")
        self.path, self.hung, self.ended, self.device = path, False, False, os.open("/dev/fuse", os.O_RDWR | os.O_NONBLOCK)
        os.makedirs(path)
        options = f"fd={self.device},rootmode=40000,user_id=0,group_id=0,allow_other"
        if ctypes.CDLL(None).mount(b"server", os.fsencode(path), b"fuse", 0, options.encode()):
            give_up("FUSE cannot be mounted")
        self.server = threading.Thread(target=self.serve, daemon=True)
        self.server.start()

    def serve(self):
        init, lookup, getattr_, opendir, readdir, releasedir, unanswered = 26, 1, 3, 27, 28, 29, (2, 36, 42)
        answers = {
            init: struct.pack("<4I2H2I", 7, 31, 0, 0, 8, 8, 4096, 1).ljust(64, b"\0"),
            opendir: bytes(16),
            readdir: b"",
            releasedir: b"",
            getattr_: struct.pack("<Q2I6Q10I", 0, 0, 0, 1, *[0] * 8, 0o40755, 2, 0, 0, 0, 4096, 0),
        }
        while not self.ended:
            if self.hung or not select.select([self.device], [], [], 0.05)[0] or self.hung:
                time.sleep(0.01)
                continue
            with contextlib.suppress(OSError):
                _, kind, number = struct.unpack_from("<2IQ", os.read(self.device, 1 << 17))
                body, error = answers.get(kind, b""), 0 if kind in answers else -errno.ENOENT if kind == lookup else -errno.ENOSYS
                if kind not in unanswered:
                    os.write(self.device, struct.pack("<IiQ", 16 + len(body), error, number) + body)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.ended = True
        self.server.join()
        os.close(self.device)
        subprocess.run(["umount", "--lazy", "--no-canonicalize", self.path])


@contextlib.contextmanager
def second_machine():
    """Makes a machine at 10.9.1.1, gives this one 10.9.0.1 to 10.9.0.54, and yields the
    words that run a command there. It needs own_namespaces()."""
    assert os.environ.get("FIELD_HAS_OWN_NAMESPACES")
    holder = subprocess.Popen(["unshare", "--net", "sleep", "600"])
    try:
        must("it has a network of its own", 10, lambda: os.readlink(f"/proc/{holder.pid}/ns/net") != os.readlink("/proc/self/ns/net"))
        there = ["nsenter", "--target", str(holder.pid), "--net"]
        here = [
            f"link add near type veth peer name far netns {holder.pid}",
            "link set near up",
            *(f"addr add 10.9.0.{i}/16 dev near" for i in range(1, 55)),
        ]
        for prefix, lines in (([], here), (there, ["link set lo up", "link set far up", "addr add 10.9.1.1/16 dev far"])):
            subprocess.run([*prefix, "ip", "-batch", "-"], input="\n".join(lines) + "\n", text=True, check=True)
        yield there
    finally:
        holder.kill()
        holder.wait()


@contextlib.contextmanager
def replacement(c, node, there):
    """Gives a node's host name to the second machine, and runs the node there with an empty directory."""
    (c.dir / "new" / node["dir"]).mkdir(parents=True)
    shutil.copy(c.dir / "c/cluster.yaml", c.dir / "new")
    shutil.copytree(c.dir / "c/secrets", c.dir / "new/secrets")
    c.hosts[node["name"] + ".example"] = "10.9.1.1"
    with open(c.dir / "logs/new", "ab") as log:
        process = subprocess.Popen(
            [*there, binary(), node["role"], "--cluster", c.dir / "new/cluster.yaml", "--node", node["name"]], stdout=log, stderr=log
        )
    try:
        must("the new machine is ready", 60, lambda: c.ready([node]))
        yield
    finally:
        process.kill()
        process.wait()
