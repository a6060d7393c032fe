# Three tenths of true-rate-80.yaml's hosts, with one cap into Corbel.
audit_one_in: 128
groups:
  - {name: buffer, count: 24, cores: 3, location: readout, zone: west, runs: [buffer]}
  - {name: rstore, count: 27, cores: 4, location: ridgeway, zone: west, runs: [store, worker]}
  - {name: cstore, count: 23, cores: 4, location: corbel, runs: [store, worker]}
  - {name: ledger, count: 3, cores: 1, location: readout, runs: [ledger]}
  - {name: rcontrol, count: 3, cores: 3, location: ridgeway, runs: [keeper, ledger]}
  - {name: ccontrol, count: 3, cores: 3, location: corbel, runs: [keeper, ledger]}
  - {name: robserver, count: 1, cores: 2, location: ridgeway, runs: [observer]}
  - {name: cobserver, count: 1, cores: 2, location: corbel, runs: [observer]}
