# 392 hosts and 1,274 cores. Each of three zones has a third of the cap into Corbel.
audit_one_in: 256
groups:
  - {name: buffer-a, count: 27, cores: 4, location: readout, zone: west-a, runs: [buffer]}
  - {name: buffer-b, count: 27, cores: 4, location: readout, zone: west-b, runs: [buffer]}
  - {name: buffer-c, count: 27, cores: 4, location: readout, zone: west-c, runs: [buffer]}
  - {name: rstore-a, count: 54, cores: 3, location: ridgeway, zone: west-a, runs: [store, worker]}
  - {name: rstore-b, count: 54, cores: 3, location: ridgeway, zone: west-b, runs: [store, worker]}
  - {name: rstore-c, count: 54, cores: 3, location: ridgeway, zone: west-c, runs: [store, worker]}
  - {name: cstore, count: 138, cores: 3, location: corbel, runs: [store, worker]}
  - {name: ledger, count: 3, cores: 2, location: readout, runs: [ledger]}
  - {name: rcontrol, count: 3, cores: 6, location: ridgeway, runs: [keeper, ledger]}
  - {name: ccontrol, count: 3, cores: 6, location: corbel, runs: [keeper, ledger]}
  - {name: robserver, count: 1, cores: 4, location: ridgeway, runs: [observer]}
  - {name: cobserver, count: 1, cores: 4, location: corbel, runs: [observer]}
