package client

// A LedgerMember is a member of the ledger as a keeper last found it.
type LedgerMember struct {
	Name     string `json:"name"`
	Location string `json:"location"`
	Serving  bool   `json:"serving"`
	Leads    bool   `json:"leads,omitempty"`
	// Problem says why the member does not serve, and OutSeconds for how long it has not.
	Problem    string  `json:"problem,omitempty"`
	OutSeconds float64 `json:"out_s,omitempty"`
}
