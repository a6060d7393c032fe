# The buffers and Ridgeway's stores share a zone, so that live frames and backfill share one cap into Corbel.
audit_one_in: 32
groups:
  - {name: buffer, count: 8, cores: 8, location: readout, zone: west, runs: [buffer]}
  - {name: ledger, count: 3, cores: 1, location: readout, runs: [ledger]}
  - {name: rstore, count: 20, cores: 4, location: ridgeway, zone: west, runs: [store]}
  - {name: rcontrol, count: 3, cores: 2, location: ridgeway, runs: [keeper, ledger]}
  - {name: rworker, count: 8, cores: 4, location: ridgeway, runs: [worker]}
  - {name: robserver, count: 1, cores: 4, location: ridgeway, runs: [observer]}
  - {name: cstore, count: 20, cores: 4, location: corbel, runs: [store]}
  - {name: ccontrol, count: 3, cores: 2, location: corbel, runs: [keeper, ledger]}
  - {name: cworker, count: 8, cores: 4, location: corbel, runs: [worker]}
  - {name: cobserver, count: 1, cores: 4, location: corbel, runs: [observer]}
