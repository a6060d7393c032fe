# true-rate-80.yaml's load and faults, with one stream to a buffer and more stores, for 500 hosts of uneven speed.
name: true-rate-240
seed: 4474
duration: 120s
deadline: 120s
settle: 200s
cluster:
  readout: {nodes: 240, buffer: 15s}
  sites:
    ridgeway: {stores: 124, workers: 3100, slots: 25}
    corbel: {stores: 110, workers: 2970, slots: 27}
load:
  streams: 240
  period: 1s
  rate: 12000MB/s
  size_sigma: 0.3
  work: {mean: 10s, sigma: 0.3, output: 5%}
wan: {delay: 25ms, loss: 0.1%, link: 1.5}
faults:
  - {at: 10s, for: 18s, do: sag, target: corbel, to: 40%}
  - {at: 38s, for: 12s, do: preempt, target: [ridgeway/worker, corbel/worker], share: 30%}
  - {at: 55s, for: 18s, do: cut, target: corbel}
expect: {throttled: false, unsaved_at_most: 0%}
