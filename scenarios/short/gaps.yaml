# A stream falls silent in the middle of the run, and another at its end.
name: gaps
seed: 1
duration: 14s
deadline: 60s
settle: 60s
cluster:
  readout: {nodes: 1, buffer: 16s}
  sites:
    ridgeway: {stores: 2, workers: 8, slots: 4}
    corbel: {stores: 2, workers: 8, slots: 4}
load:
  streams: 3
  period: 1s
  rate: 1MB/s
  work: {mean: 1s, output: 5%}
  queries: {clients: 2, every: 1s}
wan: {delay: 25ms, link: 3}
faults:
  - {at: 3s, for: 3s, do: skip, target: detector, count: 1}
  - {at: 12s, do: skip, target: detector, count: 1}
expect: {throttled: false, unsaved_at_most: 0%}
