# Bug 6300. The readout's round trip grows to 0.8 s. The links have four times the data rate, and nothing is lost on them.
# No frame is refused, but those of the first seconds are saved late.
# The route is short again before the run ends, since the drill gives a keeper only two seconds to end a run.
name: far-readout
seed: 63
duration: 30s
deadline: 60s
settle: 40s
cluster:
  readout: {nodes: 2, buffer: 15s}
  sites:
    ridgeway: {stores: 3, workers: 6, slots: 2}
    corbel: {stores: 3, workers: 6, slots: 2}
load:
  streams: 4
  period: 1s
  rate: 4MB/s
  size_sigma: 0.2
  work: {mean: 1s, sigma: 0.2, output: 5%}
  queries: {clients: 2, every: 1s}
wan: {delay: 25ms, link: 4}
faults:
  - {at: 3s, for: 24s, do: reroute, target: readout, to: 400ms}
expect: {throttled: false, unsaved_at_most: 0%}
