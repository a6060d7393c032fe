# Workers run on the stores' hosts. Half of the buffers and half of Ridgeway's stores make a zone, and each such zone has
# half of the cap into Corbel, since a testbed may not cap 144 Gbit/s in one place.
audit_one_in: 256
groups:
  - {name: buffer-a, count: 40, cores: 4, location: readout, zone: west-a, runs: [buffer]}
  - {name: buffer-b, count: 40, cores: 4, location: readout, zone: west-b, runs: [buffer]}
  - {name: rstore-a, count: 45, cores: 4, location: ridgeway, zone: west-a, runs: [store, worker]}
  - {name: rstore-b, count: 45, cores: 4, location: ridgeway, zone: west-b, runs: [store, worker]}
  - {name: cstore, count: 75, cores: 4, location: corbel, runs: [store, worker]}
  - {name: ledger, count: 3, cores: 3, location: readout, runs: [ledger]}
  - {name: rcontrol, count: 3, cores: 6, location: ridgeway, runs: [keeper, ledger]}
  - {name: ccontrol, count: 3, cores: 6, location: corbel, runs: [keeper, ledger]}
  - {name: robserver, count: 1, cores: 4, location: ridgeway, runs: [observer]}
  - {name: cobserver, count: 1, cores: 4, location: corbel, runs: [observer]}
