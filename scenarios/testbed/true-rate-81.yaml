# Two thirds of true-rate-120.yaml, on the same stores.
name: true-rate-81
seed: 4474
duration: 120s
deadline: 120s
settle: 200s
cluster:
  readout: {nodes: 81, buffer: 15s}
  sites:
    ridgeway: {stores: 162, workers: 3078, slots: 19}
    corbel: {stores: 138, workers: 3036, slots: 22}
load:
  streams: 162
  period: 1s
  rate: 8100MB/s
  size_sigma: 0.3
  work: {mean: 10s, sigma: 0.3, output: 5%}
wan: {delay: 25ms, loss: 0.1%, link: 1.5}
faults:
  - {at: 10s, for: 18s, do: sag, target: corbel, to: 40%}
  - {at: 38s, for: 12s, do: preempt, target: [ridgeway/worker, corbel/worker], share: 30%}
  - {at: 55s, for: 18s, do: cut, target: corbel}
expect: {throttled: false, unsaved_at_most: 0%}
