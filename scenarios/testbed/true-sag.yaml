# Halcyon's counts and times with small frames: Corbel's link sags for its full 20 minutes, and the debt is repaid while the detector runs.
name: true-sag
seed: 1200
duration: 2700s
deadline: 15m
settle: 300s
cluster:
  readout: {nodes: 8, buffer: 90s}
  sites:
    ridgeway: {stores: 3, workers: 3000, slots: 150}
    corbel: {stores: 3, workers: 3000, slots: 150}
load:
  streams: 240
  period: 1s
  rate: 12MB/s
  skew: 0.3
  size_sigma: 0.3
  runs: 4
  work: {mean: 10s, sigma: 0.3, output: 5%}
wan: {delay: 25ms, loss: 0.1%, link: 1.5}
faults:
  - {at: 60s, for: 1200s, do: sag, target: corbel, to: 40%}
  - {at: 600s, for: 60s, do: preempt, target: [ridgeway/worker, corbel/worker], share: 5%}
expect: {throttled: false, unsaved_at_most: 0%}
