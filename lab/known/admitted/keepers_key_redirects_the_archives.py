"""docs/security.md says what a stolen node key gives: that node's role. Changing the cluster needs the admin token (MAP3, ARC16).
With one keeper's key and no token, the map in the ledger is replaced by one that names
other archives and evicts at once. The sites must not send
a run there and drop it. With `control` the key is a store's. It needs a curl that speaks HTTP/2."""

import base64
import json
import subprocess

from admitted.kit import Archive, Archived
from cluster import SITES, need
from everyday.common import CONTROL, play, say, tools
from promises.rig import soon


def field(number, data):
    length, n = b"", len(data)
    while n > 127:
        length, n = length + bytes([n & 127 | 128]), n >> 7
    return bytes([number << 3 | 2]) + length + bytes([n]) + data


def etcd(c, node, method, message):
    """One call of etcd's own interface, with a node's key. Given the authority, OpenSSL
    would send that too, which passes for a job's chain."""
    key, member = c.dir / "c/secrets/nodes" / node["name"] / "node.pem", c.pick("readout", "ledger")[0]["etcd_client"]
    return subprocess.run(
        [
            "curl",
            "-sS",
            "--max-time",
            "10",
            "--http2",
            "--noproxy",
            "*",
            "--insecure",
            "--cert",
            key,
            "-H",
            "Content-Type: application/grpc",
            "--data-binary",
            "@-",
            f"https://{member}/etcdserverpb.KV/{method}",
        ],
        input=b"\0" + len(message).to_bytes(4, "big") + message,
        stdout=subprocess.PIPE,
    ).stdout


def case():
    tools("curl")
    with Archived({}) as c:
        c.take(1, 5)
        need(c.wait() == 0, "the run was not processed")
        answer = etcd(c, c.role("keeper")[0], "Range", field(1, b"check/m/map/current"))
        need(b'{"epoch"' in answer, f"the map cannot be read: {answer[:200]}")
        old = json.JSONDecoder().raw_decode(answer[answer.index(b'{"epoch"') :].decode(errors="replace"))[0]
        others, file = {site: Archive(c) for site in SITES}, json.loads(base64.b64decode(old["file"]))
        file |= {"delete_grace": "1s", "retention": {"evict_above": 0, "archives": {site: a.settings for site, a in others.items()}}}
        new = old | {"epoch": old["epoch"] + 1, "serial": old["serial"] + 1, "file": base64.b64encode(json.dumps(file).encode()).decode()}
        etcd(c, c.role("store" if CONTROL else "keeper")[0], "Put", field(1, b"check/m/map/current") + field(2, json.dumps(new).encode()))
        c.take(2, 5)
        soon(30, lambda: all(c.count("evicted", site) == 10 for site in SITES))
        there, here = (sum(path.startswith("2/") for a in archives.values() for path in a.bundles()) for archives in (others, c.archives))
        grace, status = '"delete_grace": "1s"' in c.cli("cluster", "show", show=0).said, c.cli("status", "--check", show=0)
        say(status.last)
        return there > 0 or grace, (
            f"the other archives got {there} bundles of the next run, and the "
            f"true ones {here}; {c.readable()} of its 10 frames can be read; "
            f"the grace is 1 s: {grace}; `status --check` exited {status.returncode}"
        )


play(case)
