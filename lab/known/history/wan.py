"""Slow, long and lossy links between a Farm's locations, inside the play's own network namespace. wan.cpp carries the packets."""

import hashlib
import itertools
import os
import subprocess
import tempfile
import threading
from pathlib import Path

from cluster import SITES
from history.kit import Farm
from promises.rig import LOCATIONS

SOUND = {"rate": 0, "delay": 0, "jitter": 0, "loss": 0, "queue": 0.1, "largest": 0, "fair": 0}
ENDS = (*LOCATIONS, "far")
FAR = 61003


def carrier():
    source = Path(__file__).with_name("wan.cpp")
    built = Path(tempfile.gettempdir(), "butterfly-wan-" + hashlib.sha256(source.read_bytes()).hexdigest()[:12])
    if not built.exists():
        subprocess.run(["g++", "-O2", "-std=c++17", source, "-o", new := f"{built}.{os.getpid()}"], check=True)
        os.rename(new, built)
    return built


class FarFarm(Farm):
    """`link` describes each site's link when nothing is wrong. With None, there are no links, and this is a plain Farm.
    The node named `far` stands behind a link of its own, which has that name."""

    def __init__(self, *args, link=None, far=None, **settings):
        super().__init__(*args, **settings)
        self.far = far
        self.link, self.severed, self.carrier, self.talking = link, [], None, threading.Lock()

    def __enter__(self):
        if self.link is not None:
            assert os.environ.get("RIG_HAS_OWN_NETWORK")
            self.carrier = subprocess.Popen([carrier()], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
            self.mend()
            for device, (key, value) in itertools.product(
                ("all", "wan"), {"route_localnet": "1", "accept_local": "1", "rp_filter": "0"}.items()
            ):
                Path(f"/proc/sys/net/ipv4/conf/{device}/{key}").write_text(value)  # these belong to the namespace
            subprocess.run(
                ["ip", "-batch", "-"],
                check=True,
                text=True,
                input="link set wan up txqueuelen 20000\nrule add pref 20 lookup local\nrule del pref 0\n"
                "rule add pref 10 fwmark 1 lookup 10\nroute add default dev wan table 10\n",
            )
        return super().__enter__()

    def __exit__(self, *_):
        super().__exit__()
        if self.carrier:
            self.carrier.kill()
            self.carrier.wait()

    def end_of(self, node):
        return "far" if node["name"] == self.far else node["location"]

    def start(self, nodes):
        for node in nodes:
            with self.talking:
                self.group = lambda _, node=node: 61000 + ENDS.index(self.end_of(node))
                super().start([node])
                del self.group

    def tell(self, line=""):
        """Returns the bytes that have entered each location."""
        with self.talking:
            print(line, file=self.carrier.stdin, flush=True)
            return dict(zip(ENDS, map(int, self.carrier.stdout.readline().split()[2::4]), strict=True))

    def impair(self, location, ways=(0, 1), **how):
        """Way 1 leads into the location."""
        for way in ways:
            self.tell(" ".join(map(str, [ENDS.index(location), way, *(SOUND | (self.link if location in SITES else {}) | how).values()])))

    def mend(self):
        for location in ENDS:
            self.impair(location)

    def write_config(self):
        super().write_config()
        if self.carrier:
            self.sever(self.severed)  # new nodes are behind the links and cuts too

    def sever(self, pairs):
        if not self.carrier:
            return super().sever(pairs)
        self.severed, rules = pairs, [f"ct state new meta skgid {group} ct mark set {group}" for group in range(61000, FAR + 1)]
        for (a, here), (b, there) in itertools.permutations(enumerate(ENDS), 2):
            if ports := ", ".join(
                n[key].split(":")[1]
                for n in self.nodes
                if self.end_of(n) == there
                for key in ("addr", "etcd_peer", "etcd_client")
                if key in n
            ):
                these = f"meta l4proto tcp ct mark {61000 + a} ct original proto-dst {{ {ports} }}"
                if {here, there} in map(set, pairs):
                    rules.append(f"{these} drop")
                rules += [
                    f"{these} tcp flags syn tcp option maxseg size set 1460",
                    f"{these} ct direction original ip dscp set {1 + 4 * a + b} meta mark set 1",
                    f"{these} ct direction reply ip dscp set {1 + 4 * b + a} meta mark set 1",
                ]
        Path("/proc/sys/net/netfilter/nf_conntrack_tcp_be_liberal").write_text("1")
        # Nothing that the kernel cannot place may pass round the links.
        rules[:0] = ["ct state invalid drop"]
        subprocess.run(
            ["nft", "-f", "-"],
            check=True,
            text=True,
            input="flush ruleset\ntable ip wan {\nchain out {\ntype route hook output priority 0\n" + "\n".join(rules) + "\n}\n}\n",
        )
