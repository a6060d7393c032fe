# Halcyon's counts and times with small frames: Corbel is dark for its full two hours, and is then repaid while the detector runs.
# The link has no cap, since at 1.5 times the rate the debt would take over four hours to repay.
name: true-length
seed: 7200
duration: 8160s
deadline: 15m
settle: 600s
cluster:
  readout: {nodes: 8, buffer: 90s}
  sites:
    ridgeway: {stores: 3, workers: 3000, slots: 150}
    corbel: {stores: 3, workers: 3000, slots: 150}
load:
  streams: 240
  period: 1s
  rate: 480kB/s
  skew: 0.3
  size_sigma: 0.3
  runs: 12
  work: {mean: 10s, sigma: 0.3, output: 5%}
wan: {delay: 25ms, loss: 0.1%, link: 0}
faults:
  - {at: 60s, for: 7200s, do: cut, target: corbel}
  - {at: 600s, every: 3600s, until: 8000s, for: 60s, do: preempt, target: [ridgeway/worker, corbel/worker], share: 5%}
expect: {throttled: false, unsaved_at_most: 0%}
