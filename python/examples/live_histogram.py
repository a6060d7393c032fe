"""A live energy spectrum: `python live_histogram.py PLOT.png [RUN]`, of frames in the format of reconstruct.py.

With no run it follows whichever is being taken, and begins a new histogram with each. It redraws the plot about once a second.
"""

import os
import sys
import time

import numpy as np
from matplotlib.figure import Figure
from reconstruct import NOMINAL_PEDESTAL, SAMPLE

import butterfly

EDGES = np.arange(-0.5, 600, 4)

plot, only_run = sys.argv[1], int(sys.argv[2]) if len(sys.argv) > 2 else None
run, counts, seen, skipped, drawn = None, np.zeros(len(EDGES) - 1, int), 0, 0, 0.0


def draw() -> None:
    title = f"Run {run}: {counts.sum()} hits in {seen} slices, {skipped} skipped"
    figure = Figure(figsize=(7, 4), layout="constrained")
    axes = figure.subplots()
    axes.stairs(counts, EDGES)
    axes.set(title=title, xlabel="Energy (ADC counts)", ylabel="Hits in 4 counts")
    figure.savefig(f"{plot}.new", format="png")
    os.replace(f"{plot}.new", plot)  # so that a viewer never sees half a picture
    print(title, flush=True)


for time_slice in butterfly.Client().slices(only_run):
    if time_slice.run != run:
        run, counts, seen, skipped = time_slice.run, np.zeros_like(counts), 0, 0
    for data in time_slice.frames.values():
        samples = np.frombuffer(data, SAMPLE)
        counts += np.histogram(samples["adc"][samples["hit"] != 0].astype(int) - NOMINAL_PEDESTAL, EDGES)[0]
    seen, skipped = seen + 1, skipped + time_slice.skipped
    if time.monotonic() - drawn > 1:
        draw()
        drawn = time.monotonic()
draw()
