"""From raw frames to a plot: `python spectrum.py RUN PLOT.png`, on a cluster whose prompt program is reconstruct.py.

A simulated detector watches a source with one line. Each channel adds its own pedestal, which smears the line until it is calibrated away.
"""

import json
import sys

import fsspec
import numpy as np
import uproot
from matplotlib.figure import Figure
from reconstruct import CHANNELS, NOMINAL_PEDESTAL, SAMPLE

import butterfly

FRAMES, SAMPLES, LINE, NOISE = 3, 16384, 300, 6

run, plot = int(sys.argv[1]), sys.argv[2]
client, fs = butterfly.Client(), fsspec.filesystem("butterfly")

# Take a run. This is the readout's part.
random = np.random.default_rng(1)
client.start_run(run)
for stream in client.streams:
    true_pedestals = random.normal(NOMINAL_PEDESTAL, 25, CHANNELS)
    for frame in range(FRAMES):
        samples = np.zeros(SAMPLES, SAMPLE)
        samples["channel"], samples["hit"] = random.integers(CHANNELS, size=SAMPLES), random.random(SAMPLES) < 0.9
        samples["adc"] = random.normal(true_pedestals[samples["channel"]] + np.where(samples["hit"], LINE, 0), NOISE).round()
        client.send(run, stream, frame, samples.tobytes())
client.end_run(run, FRAMES)
client.wait(run)

# Measure each channel's pedestal in the raw frames, where it was read with no hit. Then process the run again.
pedestals = {}
for stream in client.streams:
    samples = np.frombuffer(b"".join(fs.cat(f"runs/{run}/streams/{stream}/frames/*").values()), SAMPLE)
    empty = samples[samples["hit"] == 0]
    pedestals[stream] = json.dumps((np.bincount(empty["channel"], empty["adc"]) / np.bincount(empty["channel"])).tolist())
client.begin_pass(run, "calibrated", parameters=pedestals)
client.wait(run, "calibrated")

# Read both passes' ROOT files where they are.
figure = Figure(figsize=(7, 4), layout="constrained")
axes = figure.subplots()
for name in ("prompt", "calibrated"):
    files = {f"butterfly://{path}": "hits" for path in fs.glob(f"runs/{run}/passes/{name}/streams/*/frames/*")}
    energy = uproot.concatenate(files, ["energy"], library="np")["energy"]
    label = f"{name}: width {energy.std():.1f}"
    axes.hist(energy, bins=(np.arange(LINE - 90, LINE + 91, 2) + 0.5).tolist(), histtype="step", linewidth=1.5, label=label)
    print(f"{label}, from {len(energy)} hits in {len(files)} frames")
axes.set(title=f"Run {run}, before and after calibration", xlabel="Energy (ADC counts)", ylabel="Hits in 2 counts")
axes.legend(title="Pass", frameon=False)
figure.savefig(plot, dpi=110)
