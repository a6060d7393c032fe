name: 200-machines
seed: 22
duration: 260s
deadline: 2m
settle: 240s
cluster:
  readout: {nodes: 20, buffer: 30s}
  sites:
    ridgeway: {stores: 8, workers: 750, slots: 10}
    corbel: {stores: 8, workers: 750, slots: 10}
load:
  streams: 60
  period: 1s
  rate: 12MB/s
  skew: 0.7
  size_sigma: 0.3
  work: {mean: 10s, sigma: 0.3, output: 5%}
  queries: {clients: 200, every: 10s}
wan: {delay: 25ms, loss: 0.1%, link: 1.5}
faults:
  - {at: 15s, for: 50s, do: sag, target: corbel, to: 40%}
  - {at: 80s, for: 20s, do: preempt, target: [ridgeway/worker, corbel/worker], share: 50%}
  - {at: 112s, for: 8s, do: power_loss, target: readout/buffer, count: 1}
  - {at: 112s, for: 8s, do: power_loss, target: corbel/store, count: 1}
  - {at: 112s, for: 8s, do: power_loss, target: ridgeway/control, count: 1}
  - {at: 140s, for: 67s, do: cut, target: corbel}
  - {at: 175s, for: 97s, do: wipe, target: ridgeway/store, count: 1}
  - {at: 175s, for: 202s, do: wipe, target: corbel/control, count: 1}
expect: {throttled: false, unsaved_at_most: 0.4%, attempts_at_most: 1.08}
