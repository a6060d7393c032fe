"""A processing program: makes a ROOT file of each frame's hits. Run the cluster with `butterfly up ... -- python reconstruct.py`."""

import json
import tempfile
from pathlib import Path

import numpy as np
import uproot

import butterfly

SAMPLE = np.dtype([("channel", "u1"), ("hit", "u1"), ("adc", "<u2")])
CHANNELS = 32
NOMINAL_PEDESTAL = 400


def reconstruct(task: butterfly.Task) -> bytes:
    """The parameter that is named after the stream, if there is one, is a JSON list of its channels' pedestals."""
    pedestals = np.full(CHANNELS, NOMINAL_PEDESTAL)
    if task.stream in task.parameters:
        pedestals = np.array(json.loads(task.parameters[task.stream]))
    samples = np.frombuffer(task.data, SAMPLE)
    hits = samples[samples["hit"] == 1]
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory, "hits.root")
        with uproot.recreate(path) as file:
            file.mktree("hits", {"channel": hits["channel"], "energy": hits["adc"] - pedestals[hits["channel"]].astype(float)})
        return path.read_bytes()


if __name__ == "__main__":
    butterfly.serve(reconstruct)
