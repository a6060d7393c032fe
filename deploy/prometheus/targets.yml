# An entry for each node of the cluster file that has an addr. The alerts need all three labels.
# Workers need no entry: their keepers count them.
- {targets: ["ro-01.example.org:7400"], labels: {node: readout-buffer-0, location: readout, role: buffer}}
- {targets: ["ro-etcd.example.org:7400"], labels: {node: readout-ledger-0, location: readout, role: ledger}}
- {targets: ["rw-disk-01.example.org:7400"], labels: {node: ridgeway-store-0, location: ridgeway, role: store}}
- {targets: ["rw-head-01.example.org:7400"], labels: {node: ridgeway-keeper-0, location: ridgeway, role: keeper}}
