# The readout and Ridgeway share a zone, so that all that enters Corbel shares one cap.
audit_one_in: 1024
groups:
  - {name: buffer, count: 1, cores: 2, location: readout, zone: west, runs: [buffer, ledger]}
  - {name: rstore, count: 3, cores: 2, location: ridgeway, zone: west, runs: [store]}
  - {name: rcontrol, count: 1, cores: 3, location: ridgeway, zone: west, runs: [keeper, ledger, observer]}
  - {name: rworker, count: 1, cores: 2, location: ridgeway, zone: west, runs: [worker]}
  - {name: cstore, count: 3, cores: 2, location: corbel, runs: [store]}
  - {name: ccontrol, count: 1, cores: 4, location: corbel, runs: [keeper, ledger, worker, observer]}
