# A small production cluster: it survives a dark site and a restart at once.
# docs/cluster-file.md has every key, and docs/installing.md what to do with the file.
# Once the nodes have started, `butterfly cluster create` founds it. That needs three stores a site, and three members a location.
name: halcyon
sites: [ridgeway, corbel]

programs:
  # A program finds only the files of its dir that it lists under copy or link.
  prompt: {command: [/opt/halcyon/bin/reconstruct], resident: true}
  calibrate: {command: [/opt/halcyon/bin/calibrate]}

oidc:
  issuer: https://iam.halcyon.example/
  audience: https://butterfly.halcyon.example

archive:
  url: https://tape.halcyon.example/halcyon/raw
  credential: archive-token

nodes:
  # 90 s of six streams at 50 MB/s, since each of these two stands by for the other. docs/scale.md has the rule.
  - {name: flp-1, location: readout, role: buffer, addr: "flp-1.example:7000", dir: /data,
     streams: [tpc-0, tpc-1, tpc-2], capacity: 27GB}
  - {name: flp-2, location: readout, role: buffer, addr: "flp-2.example:7000", dir: /data,
     streams: [tpc-3, tpc-4, tpc-5], capacity: 27GB}

  - {name: rw-store-1, location: ridgeway, role: store, addr: "rw-store-1.example:7000", dir: /data}
  - {name: rw-store-2, location: ridgeway, role: store, addr: "rw-store-2.example:7000", dir: /data}
  - {name: rw-store-3, location: ridgeway, role: store, addr: "rw-store-3.example:7000", dir: /data}
  - {name: rw-keeper-1, location: ridgeway, role: keeper, addr: "rw-keeper-1.example:7000", dir: /data/keeper}
  - {name: rw-keeper-2, location: ridgeway, role: keeper, addr: "rw-keeper-2.example:7000", dir: /data/keeper}
  - {name: rw-batch, location: ridgeway, role: worker, slots: 8, max_slots: 3000}

  - {name: cb-store-1, location: corbel, role: store, addr: "cb-store-1.example:7000", dir: /data}
  - {name: cb-store-2, location: corbel, role: store, addr: "cb-store-2.example:7000", dir: /data}
  - {name: cb-store-3, location: corbel, role: store, addr: "cb-store-3.example:7000", dir: /data}
  - {name: cb-keeper-1, location: corbel, role: keeper, addr: "cb-keeper-1.example:7000", dir: /data/keeper}
  - {name: cb-keeper-2, location: corbel, role: keeper, addr: "cb-keeper-2.example:7000", dir: /data/keeper}
  - {name: cb-batch, location: corbel, role: worker, slots: 8, max_slots: 3000}

  # The ledger's members are fixed at its first start. Host names let a machine be replaced.
  - {name: ro-ledger-1, location: readout, role: ledger, addr: "ro-ledger-1.example:7000", dir: /data/ledger,
     etcd_peer: "ro-ledger-1.example:7001", etcd_client: "ro-ledger-1.example:7002"}
  - {name: ro-ledger-2, location: readout, role: ledger, addr: "ro-ledger-2.example:7000", dir: /data/ledger,
     etcd_peer: "ro-ledger-2.example:7001", etcd_client: "ro-ledger-2.example:7002"}
  - {name: ro-ledger-3, location: readout, role: ledger, addr: "ro-ledger-3.example:7000", dir: /data/ledger,
     etcd_peer: "ro-ledger-3.example:7001", etcd_client: "ro-ledger-3.example:7002"}
  - {name: rw-ledger-1, location: ridgeway, role: ledger, addr: "rw-ledger-1.example:7000", dir: /data/ledger,
     etcd_peer: "rw-ledger-1.example:7001", etcd_client: "rw-ledger-1.example:7002"}
  - {name: rw-ledger-2, location: ridgeway, role: ledger, addr: "rw-ledger-2.example:7000", dir: /data/ledger,
     etcd_peer: "rw-ledger-2.example:7001", etcd_client: "rw-ledger-2.example:7002"}
  - {name: rw-ledger-3, location: ridgeway, role: ledger, addr: "rw-ledger-3.example:7000", dir: /data/ledger,
     etcd_peer: "rw-ledger-3.example:7001", etcd_client: "rw-ledger-3.example:7002"}
  - {name: cb-ledger-1, location: corbel, role: ledger, addr: "cb-ledger-1.example:7000", dir: /data/ledger,
     etcd_peer: "cb-ledger-1.example:7001", etcd_client: "cb-ledger-1.example:7002"}
  - {name: cb-ledger-2, location: corbel, role: ledger, addr: "cb-ledger-2.example:7000", dir: /data/ledger,
     etcd_peer: "cb-ledger-2.example:7001", etcd_client: "cb-ledger-2.example:7002"}
  - {name: cb-ledger-3, location: corbel, role: ledger, addr: "cb-ledger-3.example:7000", dir: /data/ledger,
     etcd_peer: "cb-ledger-3.example:7001", etcd_client: "cb-ledger-3.example:7002"}
