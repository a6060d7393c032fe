package cluster

import (
	"strings"
	"testing"
)

// Bug 703.
func TestAStoreOnTheOtherSitesNetworkIsRefused(t *testing.T) {
	file := strings.NewReplacer(`"i:2"`, `"192.0.2.1:2"`, `"j:3"`, `"198.51.100.1:2"`).Replace(valid) +
		"site_networks: {a: [192.0.2.0/24], b: [198.51.100.0/24]}\n"
	if _, err := Parse("cluster.yaml", []byte(file)); err != nil {
		t.Fatal(err)
	}
	_, err := Parse("cluster.yaml", []byte(strings.Replace(file, "198.51.100.1:2", "192.0.2.2:2", 1)))
	if err == nil || !strings.Contains(err.Error(), "line 7: nodes[2].location: b-store is listed at b") {
		t.Errorf("a store of b on the network of a: %v", err)
	}
}
