package cluster

// Hold is how a site keeps frames safe from the loss of a machine while the other site lacks them. See docs/parity.md.
type Hold string

const (
	// HoldAuto makes a second copy, or a parity while the stores are too busy for that. It is the default.
	HoldAuto Hold = "auto"
	// HoldByCopy always makes a second copy. It leaves the link a sixth more room than parity, but needs disks of twice
	// the data rate. Set it if the link has less than a fifth to spare. See journal/parity.md.
	HoldByCopy Hold = "copy"
	// HoldByParity always makes a parity, so an outage fills about 1.2 times its data in place of twice. It is off
	// since a rebuild reads up to nine times as much as a copy does. Set it if room is short. See journal/parity.md.
	HoldByParity Hold = "parity"
	// HoldByTwoParities has held frames survive any two stores. It is off since it costs the link a third more than
	// the data rate. Set it if the link has that to spare. See journal/parity.md.
	HoldByTwoParities Hold = "two_parities"
)

var holds = []Hold{"", HoldAuto, HoldByCopy, HoldByParity, HoldByTwoParities}
