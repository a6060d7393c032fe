# All of Halcyon's 12 GB/s for two minutes, through its three failures.
# The failures are as long as disks of 24 GB allow; docs/testbed.md has the arithmetic.
name: true-rate-80
seed: 4474
duration: 120s
deadline: 120s
settle: 200s
cluster:
  readout: {nodes: 80, buffer: 15s}
  sites:
    ridgeway: {stores: 90, workers: 3000, slots: 12}
    corbel: {stores: 75, workers: 3000, slots: 12}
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
