# The sites lose each other, and both go on committing through the readout.
name: rivals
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
  - {at: 5s, for: 5s, do: cut, target: ridgeway, from: corbel}
expect: {throttled: false, unsaved_at_most: 0%}
