# One disk of each of Corbel's stores is too slow for its share of 50 MB frames. The other disks have room to spare.
name: slow-disk
seed: 1207
duration: 40s
deadline: 60s
settle: 90s
cluster:
  readout: {nodes: 1, buffer: 20s}
  sites:
    ridgeway: {stores: 2, workers: 6}
    corbel: {stores: 2, workers: 6, disks: 2}
load:
  streams: 3
  period: 1s
  rate: 120MB/s
  size_sigma: 0.3
  work: {mean: 1s, sigma: 0.3, output: 1%}
wan: {delay: 25ms, link: 0}
faults:
  - {at: 3s, for: 37s, do: slow_disk, target: corbel/store, disks: 1, to: 12MB/s}
expect: {throttled: false, unsaved_at_most: 0%}
