# 1,000 hosts and 1,025 cores, with one node on each. The stores have zones of their own, which are small enough to cap.
audit_one_in: 16
groups:
  - {name: buffer, count: 80, cores: 1, location: readout, zone: west, runs: [buffer]}
  - {name: rstore, count: 115, cores: 1, location: ridgeway, zone: west, runs: [store]}
  - {name: cstore, count: 115, cores: 1, location: corbel, zone: east, runs: [store]}
  - {name: rworker, count: 334, cores: 1, location: ridgeway, runs: [worker]}
  - {name: cworker, count: 334, cores: 1, location: corbel, runs: [worker]}
  - {name: ledger, count: 3, cores: 1, location: readout, runs: [ledger]}
  - {name: rledger, count: 3, cores: 1, location: ridgeway, runs: [ledger]}
  - {name: cledger, count: 3, cores: 1, location: corbel, runs: [ledger]}
  - {name: rkeeper, count: 3, cores: 4, location: ridgeway, runs: [keeper]}
  - {name: ckeeper, count: 3, cores: 4, location: corbel, runs: [keeper]}
  - {name: robserver, count: 4, cores: 2, location: ridgeway, runs: [observer]}
  - {name: cobserver, count: 3, cores: 2, location: corbel, runs: [observer]}
