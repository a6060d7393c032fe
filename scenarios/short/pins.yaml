# Ridgeway is destroyed while Corbel is dark, so the saved frames hang on the buffer's pins.
name: pins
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
  - {at: 2500ms, for: 10s, do: cut, target: corbel}
  - {at: 11500ms, for: 2s, do: wipe, target: ridgeway}
expect: {excused: [[11s, 20s]]}
