# Each host has the load that it has in true-rate-80.yaml. Workers run on the stores' hosts.
# The buffers and Ridgeway's stores share a zone, so that live frames and backfill share one cap into Corbel.
audit_one_in: 128
groups:
  - {name: buffer, count: 24, cores: 8, location: readout, zone: west, runs: [buffer]}
  - {name: ledger, count: 3, cores: 2, location: readout, runs: [ledger]}
  - {name: rstore, count: 25, cores: 8, location: ridgeway, zone: west, runs: [store, worker]}
  - {name: rcontrol, count: 3, cores: 4, location: ridgeway, runs: [keeper, ledger]}
  - {name: robserver, count: 1, cores: 4, location: ridgeway, runs: [observer]}
  - {name: cstore, count: 24, cores: 8, location: corbel, runs: [store, worker]}
  - {name: ccontrol, count: 3, cores: 4, location: corbel, runs: [keeper, ledger]}
  - {name: cobserver, count: 1, cores: 4, location: corbel, runs: [observer]}
