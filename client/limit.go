package client

// The kinds of Limit.
const (
	LimitSender       = "sender"        // one that sends to the named buffer, or the network in between
	LimitBuffer       = "buffer"        // its disk, its processor or its way to the sites
	LimitLink         = "link"          // the named site's
	LimitWindow       = "window"        // the named site lets fewer copies cross than its link has carried
	LimitStoreDisk    = "store_disk"    // the named store's, or those of all the named site's
	LimitStoreNetwork = "store_network" // the same for a network, or the processor that serves it
	LimitWorkers      = "workers"       // there are too few, or the named one is slow
)

// A Limit is something that holds the cluster back now.
type Limit struct {
	Kind string `json:"kind"`
	// Name is that of a machine or a site. It is empty if all the machines of that kind are meant.
	Name string `json:"name,omitempty"`
	// Slow says that one machine is much slower than its peers.
	Slow bool `json:"slow,omitempty"`
	// Detail is a sentence with the evidence.
	Detail string `json:"detail"`
}

// String is the kind and the name.
func (l Limit) String() string {
	if l.Name == "" {
		return l.Kind
	}
	return l.Kind + " " + l.Name
}
