name: 30-machines
seed: 21
duration: 260s
deadline: 2m
settle: 240s
cluster:
  readout: {nodes: 4, buffer: 30s}
  sites:
    ridgeway: {stores: 3, workers: 150, slots: 38}
    corbel: {stores: 3, workers: 150, slots: 38}
load:
  streams: 12
  period: 1s
  rate: 6MB/s
  skew: 0.7
  size_sigma: 0.3
  work: {mean: 10s, sigma: 0.3, output: 5%}
  queries: {clients: 20, every: 10s}
wan: {delay: 25ms, loss: 0.1%, link: 1.5}
faults:
  - {at: 18s, for: 50s, do: sag, target: corbel, to: 40%}
  - {at: 82s, for: 22s, do: preempt, target: [ridgeway/worker, corbel/worker], share: 50%}
  - {at: 114s, for: 10s, do: power_loss, target: readout/buffer, count: 1}
  - {at: 114s, for: 10s, do: power_loss, target: corbel/store, count: 1}
  - {at: 114s, for: 10s, do: power_loss, target: ridgeway/control, count: 1}
  - {at: 143s, for: 65s, do: cut, target: corbel}
  - {at: 177s, for: 71s, do: wipe, target: ridgeway/store, count: 1}
  - {at: 177s, for: 109s, do: wipe, target: corbel/control, count: 1}
expect: {throttled: false, unsaved_at_most: 2.0%, attempts_at_most: 1.08}
