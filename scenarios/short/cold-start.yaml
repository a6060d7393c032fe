# Random scenario 15. After the whole cluster lost power, a keeper answered before it had heard its site's stores,
# and so called frames unknown that it had called saved.
name: cold-start
seed: 15
duration: 59s
deadline: 30s
settle: 80s
cluster:
  readout: {nodes: 2, buffer: 11s}
  sites:
    ridgeway: {stores: 4, workers: 6, slots: 1}
    corbel: {stores: 2, workers: 6, slots: 1}
load:
  streams: 5
  period: 1000ms
  rate: 2MB/s
  skew: 0.7
  size_sigma: 0.3
  runs: 1
  work: {mean: 400ms, sigma: 0.3, output: 10%}
  queries: {clients: 4, every: 1s}
wan: {delay: 25ms, loss: 0.5%, link: 2, mtu: 9000, queue: 50ms}
faults:
  - {at: 6s, for: 11s, do: skip, target: detector, count: 1}
  - {at: 7s, for: 1s, do: kill, target: corbel/store, count: 1}
  - {at: 19s, for: 5s, do: burst, target: detector, by: 2}
  - {at: 23s, for: 2s, do: power_loss, target: [readout, ridgeway, corbel]}
  - {at: 24s, do: poison, target: detector, count: 1}
  - {at: 53s, for: 10s, do: skew_clock, target: readout/buffer, count: 1, by: -10m}
  - {at: 55s, for: 7s, do: sag, target: corbel, to: 60%}
expect:
  attempts_at_most: 2
  excused: [[23s, 30s], [23s, 29s]]
