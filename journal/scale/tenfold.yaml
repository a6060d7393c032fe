# Ten times Halcyon's frames and slots. It loses a ledger member and a keeper (so the seed draws
# them), and then half the workers for good, which leaves the rest 80% busy. One machine of 32 cores was too little.
name: tenfold
seed: 14
duration: 130s
deadline: 15m
settle: 90s
cluster:
  readout: {nodes: 12, buffer: 90s}
  sites:
    ridgeway: {stores: 4, workers: 30000, slots: 500}
    corbel: {stores: 4, workers: 30000, slots: 500}
load:
  streams: 2400
  period: 1s
  rate: 2400kB/s
  work: {mean: 10s, sigma: 0.3, output: 10%}
wan: {delay: 25ms, link: 0}
faults:
  - {at: 35s, for: 20s, do: kill, target: ridgeway/control, count: 1}
  - {at: 65s, do: preempt, target: [ridgeway/worker, corbel/worker], share: 50%}
  - {at: 38s, for: 20s, do: kill, target: ridgeway/control, count: 1}
expect: {throttled: false, unsaved_at_most: 0%}
