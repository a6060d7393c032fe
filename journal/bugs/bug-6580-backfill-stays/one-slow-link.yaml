name: one-slow-link
seed: 7121
duration: 100s
deadline: 60s
settle: 120s
cluster:
  readout: {nodes: 2, buffer: 15s}
  sites:
    ridgeway: {stores: 6, workers: 16, slots: 16}
    corbel: {stores: 6, workers: 16, slots: 16}
load:
  streams: 12
  period: 1s
  rate: 6MB/s
  skew: 0.5
  size_sigma: 0.3
  work: {mean: 500ms, sigma: 0.3, output: 5%}
wan: {delay: 25ms, loss: 0.05%, link: 2}
faults:
  - {at: 1s, do: slow_link, target: corbel/store, count: 1, to: 300kB/s}
  - {at: 5s, for: 45s, do: cut, target: corbel}
expect: {throttled: false, unsaved_at_most: 0%}
