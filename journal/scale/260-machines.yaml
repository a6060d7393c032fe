name: 260-machines
seed: 23
duration: 260s
deadline: 2m
settle: 240s
cluster:
  readout: {nodes: 80, buffer: 30s}
  sites:
    ridgeway: {stores: 16, workers: 3000, slots: 47}
    corbel: {stores: 16, workers: 3000, slots: 47}
load:
  streams: 240
  period: 1s
  rate: 12MB/s
  skew: 0.7
  size_sigma: 0.3
  work: {mean: 10s, sigma: 0.3, output: 5%}
  queries: {clients: 900, every: 10s}
wan: {delay: 25ms, loss: 0.1%, link: 1.5}
faults:
  - {at: 16s, for: 50s, do: sag, target: corbel, to: 40%}
  - {at: 80s, for: 22s, do: preempt, target: [ridgeway/worker, corbel/worker], share: 50%}
  - {at: 112s, for: 11s, do: power_loss, target: readout/buffer, count: 1}
  - {at: 112s, for: 11s, do: power_loss, target: corbel/store, count: 1}
  - {at: 112s, for: 11s, do: power_loss, target: ridgeway/control, count: 1}
  - {at: 142s, for: 65s, do: cut, target: corbel}
  - {at: 175s, for: 81s, do: wipe, target: ridgeway/store, count: 1}
  - {at: 175s, for: 127s, do: wipe, target: corbel/control, count: 1}
expect: {throttled: false, unsaved_at_most: 0.4%, attempts_at_most: 1.08}
