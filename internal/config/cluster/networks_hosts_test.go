package cluster

import "testing"

// Bug 703.
func TestSitesOnOneNetworkListTheirStoresHosts(t *testing.T) {
	for hosts, right := range map[string]bool{"{a: [i], b: [j]}": true, "{a: [i, j], b: [192.0.2.0/24]}": false} {
		if _, err := Parse("cluster.yaml", []byte(valid+"site_networks: "+hosts+"\n")); (err == nil) != right {
			t.Errorf("%s: %v", hosts, err)
		}
	}
}
