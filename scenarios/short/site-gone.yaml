# Ridgeway is destroyed, and never comes back. Corbel must carry on alone.
name: site-gone
seed: 1
duration: 25s
deadline: 60s
settle: 30s
cluster:
  readout: {nodes: 1, buffer: 16s}
  sites:
    ridgeway: {stores: 3, workers: 8, slots: 4}
    corbel: {stores: 3, workers: 8, slots: 4}
load:
  streams: 3
  period: 1s
  rate: 1MB/s
  work: {mean: 1s, output: 5%}
  queries: {clients: 2, every: 1s}
wan: {delay: 25ms, link: 3}
faults: [{at: 8s, do: wipe, target: ridgeway}]
expect: {throttled: false}
