"""Every client waits 30 s for a new token if one that has worked is denied (TOK4).
A script reads one file after another by its butterfly:// address, as uproot does. Its token expires, and its file is renewed 5 s late.
Each address gets a new client, for which the token has never worked, so the script dies
with 401 at once. With `control` it keeps one Client."""

import os
import subprocess
import sys
import time

from clients.kit import SOURCE, shape
from cluster import need, until
from everyday.common import CONTROL, C, Issuer, play, replace

READER = """
import butterfly.filesystem, fsspec, time
fsspec.register_implementation("butterfly", butterfly.filesystem.ButterflyFileSystem, clobber=True)
client = butterfly.Client()
for n in range(25):
    %s
    print(n, flush=True)
    time.sleep(1)
""" % ("client.get(1, 's000', 0)" if CONTROL else "fsspec.open('butterfly://runs/1/streams/s000/frames/0').open().read()")


def case():
    with C(shape=shape()) as c:
        issuer, file = Issuer(c), c.dir / "token"
        c.take(1, 1)
        replace(file, issuer.token("storage.read:/", life=10))
        env = {**os.environ, "BEARER_TOKEN": "", "BEARER_TOKEN_FILE": str(file), "BUTTERFLY_CONNECT": c.connect, "PYTHONPATH": SOURCE}
        with subprocess.Popen(
            [sys.executable, "-B", "-c", READER], env=env, text=True, stdout=subprocess.PIPE, stderr=subprocess.PIPE
        ) as reader:
            until("the token has expired", 20, lambda: c.http("GET", f"{c.keeper}/v1/runs", token=file.read_text())[0] == 401)
            time.sleep(5)
            replace(file, issuer.token("storage.read:/"))
            read, error = reader.communicate(timeout=90)
        need(read and (reader.returncode == 0 or "401" in error), "the token never worked: " + error[-300:])
        return reader.returncode != 0, f"{len(read.split())} of 25 files were read. {error.strip().rpartition(chr(10))[2]}"


play(case)
