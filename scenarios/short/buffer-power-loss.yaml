# The buffer loses power while it alone has the frames that it has acknowledged.
name: buffer-power-loss
seed: 1
duration: 14s
deadline: 60s
settle: 60s
cluster:
  readout: {nodes: 1, buffer: 16s}
  sites:
    ridgeway: {stores: 2, workers: 8, slots: 4}
    corbel: {stores: 2, workers: 8, slots: 4}
load:
  streams: 3
  period: 1s
  rate: 1MB/s
  work: {mean: 1s, output: 5%}
  queries: {clients: 2, every: 1s}
wan: {delay: 25ms, link: 3}
faults:
  - {at: 3500ms, for: 7s, do: cut, target: [ridgeway, corbel]}
  - {at: 8500ms, for: 1s, do: power_loss, target: readout/buffer}
expect: {excused: [[3s, 11s]]}
