name: 16-buffers-at-150MBps
seed: 30
duration: 60s
deadline: 2m
settle: 120s
cluster:
  readout: {nodes: 16, buffer: 90s}
  sites:
    ridgeway: {stores: 16, workers: 128, slots: 8}
    corbel: {stores: 16, workers: 128, slots: 8}
load:
  streams: 48
  period: 1s
  rate: 2400MB/s
  work: {mean: 1s, output: 5%}
wan: {delay: 25ms, loss: 0.1%}
expect: {throttled: false, unsaved_at_most: 0%}
