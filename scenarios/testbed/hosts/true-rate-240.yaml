# 485 hosts and 1,700 cores. Each of two zones has half of the cap into Corbel.
audit_one_in: 256
groups:
  - {name: buffer-a, count: 120, cores: 3, location: readout, zone: west-a, runs: [buffer]}
  - {name: buffer-b, count: 120, cores: 3, location: readout, zone: west-b, runs: [buffer]}
  - {name: rstore-a, count: 62, cores: 4, location: ridgeway, zone: west-a, runs: [store, worker]}
  - {name: rstore-b, count: 62, cores: 4, location: ridgeway, zone: west-b, runs: [store, worker]}
  - {name: cstore, count: 110, cores: 4, location: corbel, runs: [store, worker]}
  - {name: ledger, count: 3, cores: 2, location: readout, zone: west-a, runs: [ledger]}
  - {name: rcontrol, count: 3, cores: 6, location: ridgeway, zone: west-a, runs: [keeper, ledger]}
  - {name: ccontrol, count: 3, cores: 6, location: corbel, runs: [keeper, ledger]}
  - {name: robserver, count: 1, cores: 4, location: ridgeway, zone: west-a, runs: [observer]}
  - {name: cobserver, count: 1, cores: 4, location: corbel, runs: [observer]}
