version: "2"
run:
  allow-parallel-runners: true
issues:
  max-issues-per-linter: 0
  max-same-issues: 0
linters:
  default: none
  enable: [depguard, errcheck, govet, ineffassign, staticcheck, unused]
  exclusions:
    rules:
      # What must be durable is synced, and that error is checked. Nor is there anybody to tell of a failed print.
      - linters: [errcheck]
        text: '(\.Close|fmt\.Fprint(f|ln)?|os\.Remove(All)?)` is not checked'
      - linters: [errcheck]
        path: _test\.go
  settings:
    staticcheck:
      checks: [all, -QF*, -ST1000, -ST1003, -ST1013]
    depguard:
      rules:
        decisions:
          files:
            - "**/internal/model/{frame,inventory,parity,task,work,timing}/*.go"
            - "**/internal/flow/link/*.go"
            - "**/internal/{buffer/custody,store/retention}/*.go"
            - "**/internal/keeper/{catalog,repair,dispatch,results,health}/*.go"
            - "!$test"
          deny:
            - {pkg: net, desc: decisions do no I/O}
            - {pkg: os, desc: decisions do no I/O}
            - {pkg: go.etcd.io, desc: decisions do no I/O}
            - {pkg: github.com/halcyon-daq/butterfly/internal/transport/wire, desc: decisions do no I/O}
            - {pkg: github.com/halcyon-daq/butterfly/internal/storage/disk, desc: decisions do no I/O}
            - {pkg: github.com/halcyon-daq/butterfly/internal/node, desc: decisions do no I/O}
            - {pkg: github.com/halcyon-daq/butterfly/internal/ledger, desc: decisions do no I/O}
            - {pkg: github.com/halcyon-daq/butterfly/internal/base/clock, desc: decisions are told the time}
        custody:
          files:
            - "**/internal/{buffer,store,storage,worker,transport/protocol}/**"
            - "!$test"
          deny:
            - {pkg: go.etcd.io, desc: saving a frame never waits for the ledger; only keepers reach it}
            - {pkg: github.com/halcyon-daq/butterfly/internal/ledger, desc: only keepers reach the ledger}
            - {pkg: github.com/halcyon-daq/butterfly/internal/keeper, desc: what roles share has a package of its own}
        product:
          files:
            - "**/{cmd/butterfly,client,program,examples,internal}/**"
            - "!$test"
          deny:
            - {pkg: github.com/halcyon-daq/butterfly/lab, desc: what a site installs has no code that breaks or measures it}
