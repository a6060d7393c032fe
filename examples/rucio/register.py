"""Registers a run's bundles in Rucio, as one closed dataset, once they have been copied to a storage element.

    butterfly bundles 7 --json | python register.py SCOPE RSE ARCHIVE_URL

The storage element must be non-deterministic, since a bundle's place in the archive is Butterfly's choice.
It is safe to run this again.
"""

import contextlib
import json
import sys

from rucio.client import Client
from rucio.common.exception import DataIdentifierAlreadyExists

BATCH = 1000  # Rucio's limit for one request

scope, rse, archive = sys.argv[1:]
bundles = json.load(sys.stdin)
dataset = "run-" + bundles[0]["archive_path"].split("/")[0]
files = [
    {
        "scope": scope,
        "name": b["archive_path"].split("/")[-1],
        "bytes": b["size"],
        "adler32": b["adler32"],
        "pfn": f"{archive}/{b['archive_path']}",
    }
    for b in bundles
]

rucio = Client()
with contextlib.suppress(DataIdentifierAlreadyExists):
    rucio.add_dataset(scope, dataset)
attached = {f["name"] for f in rucio.list_files(scope, dataset)}
new = [f for f in files if f["name"] not in attached]
for start in range(0, len(new), BATCH):
    rucio.attach_dids(scope, dataset, new[start : start + BATCH], rse=rse)
if rucio.get_did(scope, dataset)["open"]:
    rucio.close(scope, dataset)
print(f"{scope}:{dataset} has {len(files)} bundles at {rse}.")
