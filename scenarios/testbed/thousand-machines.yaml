# Halcyon's counts on 1,000 machines, with frames of 250 kB, through its three failures.
# The sag and the cut outlast the buffers, also if they take half a minute to reach every host.
name: thousand-machines
seed: 4475
duration: 300s
deadline: 120s
settle: 240s
cluster:
  readout: {nodes: 80, buffer: 30s}
  sites:
    ridgeway: {stores: 115, workers: 3000, slots: 9}
    corbel: {stores: 115, workers: 3000, slots: 9}
load:
  streams: 240
  period: 1s
  rate: 60MB/s
  skew: 0.7
  size_sigma: 0.3
  work: {mean: 10s, sigma: 0.3, output: 5%}
  queries: {clients: 900, every: 10s}
wan: {delay: 25ms, loss: 0.1%, link: 1.5}
faults:
  - {at: 20s, for: 70s, do: sag, target: corbel, to: 40%}
  - {at: 120s, for: 20s, do: preempt, target: [ridgeway/worker, corbel/worker], share: 30%}
  - {at: 160s, for: 70s, do: cut, target: corbel}
expect: {throttled: false, unsaved_at_most: 0%}
