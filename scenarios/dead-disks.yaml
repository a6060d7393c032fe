# Disks die and hang under buffers, which must relay, and then under all the stores of a site. Last, a slow disk must not be taken for dead.
name: dead-disks
seed: 17
duration: 150s
deadline: 60s
settle: 120s
cluster:
  readout: {nodes: 4, buffer: 12s}
  sites:
    ridgeway: {stores: 3, workers: 30, disks: 2}
    corbel: {stores: 3, workers: 30, disks: 2}
load:
  streams: 12
  period: 1s
  rate: 8MB/s
  skew: 0.8
  size_sigma: 0.3
  work: {mean: 1s, sigma: 0.3, output: 5%}
  queries: {clients: 10, every: 1s}
wan: {delay: 25ms, loss: 0.1%, link: 2}
faults:
  - {at: 10s, for: 15s, do: fail_disk, target: readout/buffer, count: 2}
  - {at: 35s, for: 20s, do: hang_disk, target: readout/buffer}
  - {at: 60s, for: 20s, do: hang_disk, target: corbel/store}
  - {at: 90s, for: 20s, do: fail_disk, target: ridgeway/store}
  - {at: 120s, for: 20s, do: slow_disk, target: corbel/store, count: 1, to: 200kB/s}
