# Twenty frames in a row crash the program, on a farm that is 84% busy. While it finds out whose
# fault that is, one worker fails everything for a while, and both sites restart and forget what they had found.
name: poison-burst
seed: 21
duration: 90s
deadline: 30s
settle: 60s
cluster:
  readout: {nodes: 2, buffer: 12s}
  sites:
    ridgeway: {stores: 2, workers: 5}
    corbel: {stores: 2, workers: 5}
load:
  streams: 8
  period: 1s
  rate: 2MB/s
  size_sigma: 0.3
  work: {mean: 1s, sigma: 0.3, output: 5%}
  queries: {clients: 2, every: 1s}
wan: {delay: 25ms, link: 2}
faults:
  - {at: 10s, do: poison, target: detector, count: 20}
  - {at: 12s, for: 15s, do: black_hole, target: corbel/worker, count: 1}
  - {at: 18s, for: 2s, do: kill, target: [ridgeway, corbel]}
expect: {throttled: false, unsaved_at_most: 0%}
