# Workers have hosts of their own. A store's host that also fed workers could not take in enough while Corbel was dark.
# The buffers and Ridgeway's stores share a zone, so that live frames and backfill share one cap into Corbel.
audit_one_in: 128
groups:
  - {name: buffer, count: 24, cores: 8, location: readout, zone: west, runs: [buffer]}
  - {name: ledger, count: 3, cores: 2, location: readout, runs: [ledger]}
  - {name: rstore, count: 46, cores: 8, location: ridgeway, zone: west, runs: [store]}
  - {name: rcontrol, count: 3, cores: 4, location: ridgeway, runs: [keeper, ledger]}
  - {name: robserver, count: 1, cores: 4, location: ridgeway, runs: [observer]}
  - {name: cstore, count: 36, cores: 8, location: corbel, runs: [store]}
  - {name: ccontrol, count: 3, cores: 4, location: corbel, runs: [keeper, ledger]}
  - {name: cobserver, count: 1, cores: 4, location: corbel, runs: [observer]}
  - {name: rworker, count: 19, cores: 4, location: ridgeway, runs: [worker]}
  - {name: cworker, count: 15, cores: 4, location: corbel, runs: [worker]}
