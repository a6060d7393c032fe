# The rules for new Go code and tests, on top of .golangci.yml. scripts/lint says since which commit a line is new.
version: "2"
run:
  allow-parallel-runners: true
issues:
  max-issues-per-linter: 0
  max-same-issues: 0
  uniq-by-line: false
linters:
  default: none
  enable: [gocyclo, lll]
  settings:
    gocyclo:
      min-complexity: 15
    lll:
      line-length: 120
      tab-width: 4
