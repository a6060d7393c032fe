audit_one_in: 1024
groups:
  - {name: buffer, count: 1, cores: 2, location: readout, runs: [buffer, ledger]}
  - {name: rstore, count: 3, cores: 2, location: ridgeway, runs: [store]}
  - {name: rcontrol, count: 1, cores: 3, location: ridgeway, runs: [keeper, ledger, observer]}
  - {name: rworker, count: 1, cores: 2, location: ridgeway, runs: [worker]}
  - {name: cstore, count: 3, cores: 2, location: corbel, runs: [store]}
  - {name: ccontrol, count: 1, cores: 3, location: corbel, runs: [keeper, ledger, worker, observer]}
