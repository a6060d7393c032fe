name: two-slow-of-three
seed: 6580
duration: 80s
deadline: 60s
settle: 150s
cluster:
  readout: {nodes: 2, buffer: 15s}
  sites:
    ridgeway: {stores: 3, workers: 16, slots: 16}
    corbel: {stores: 3, workers: 16, slots: 16}
load:
  streams: 8
  period: 1s
  rate: 4MB/s
  skew: 0
  size_sigma: 0.3
  work: {mean: 500ms, sigma: 0.3, output: 5%}
wan: {delay: 25ms, link: 3}
faults:
  - {at: 10s, for: 40s, do: cut, target: corbel}
  - {at: 1s, do: slow_link, target: corbel/store, count: 2, to: 500kB/s}
expect: {throttled: false, unsaved_at_most: 0%}
