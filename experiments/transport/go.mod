module github.com/halcyon-daq/butterfly/experiments/transport

go 1.26.0

require (
	github.com/halcyon-daq/butterfly v0.0.0
	github.com/quic-go/quic-go v0.66.0
)

require (
	github.com/vishvananda/netlink v1.3.1 // indirect
	github.com/vishvananda/netns v0.0.5 // indirect
	golang.org/x/crypto v0.58.0 // indirect
	golang.org/x/net v0.62.0 // indirect
	golang.org/x/sys v0.51.0 // indirect
)

replace github.com/halcyon-daq/butterfly => ../..
