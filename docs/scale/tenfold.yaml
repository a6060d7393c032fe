# Ten times Halcyon's frames on one machine. A slot's program is a process, so there are 1,500 slots and
# very little work. It needs some twenty cores to itself.
name: tenfold
seed: 14
duration: 150s
deadline: 15m
settle: 180s
cluster:
  readout: {nodes: 24, buffer: 90s}
  sites:
    ridgeway: {stores: 8, workers: 750, slots: 50}
    corbel: {stores: 8, workers: 750, slots: 50}
load:
  streams: 2400
  period: 1s
  rate: 2400kB/s
  work: {mean: 50ms, sigma: 0.3, output: 10%}
wan: {delay: 25ms, link: 0}
faults:
  - {at: 30s, for: 15s, do: kill, target: ridgeway/control, count: 1}
  - {at: 55s, for: 20s, do: preempt, target: [ridgeway/worker, corbel/worker], share: 50%}
  - {at: 90s, for: 30s, do: cut, target: corbel}
expect: {throttled: false, unsaved_at_most: 0%}
