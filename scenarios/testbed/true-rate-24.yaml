# Three tenths of true-rate-80.yaml, with the same load on each buffer and store. Play it first.
# The failures are as long as disks of 24 GB allow; docs/testbed.md has the arithmetic.
name: true-rate-24
seed: 4473
duration: 120s
deadline: 120s
settle: 200s
cluster:
  readout: {nodes: 24, buffer: 15s}
  sites:
    ridgeway: {stores: 27, workers: 900, slots: 12}
    corbel: {stores: 23, workers: 900, slots: 12}
load:
  streams: 72
  period: 1s
  rate: 3600MB/s
  size_sigma: 0.3
  work: {mean: 10s, sigma: 0.3, output: 5%}
wan: {delay: 25ms, loss: 0.1%, link: 1.5}
faults:
  - {at: 10s, for: 18s, do: sag, target: corbel, to: 40%}
  - {at: 38s, for: 12s, do: preempt, target: [ridgeway/worker, corbel/worker], share: 30%}
  - {at: 55s, for: 18s, do: cut, target: corbel}
expect: {throttled: false, unsaved_at_most: 0%}
