package cluster

import (
	"os"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/strictyaml"
)

const valid = `name: test
sites: [a, b]
programs: {prompt: {command: [./bin/x, y/z]}}
nodes:
  - {name: buffer, location: readout, role: buffer, addr: "h:1", dir: d, streams: [s0, s1], capacity: 1.5GB}
  - {name: a-store, location: a, role: store, addr: "i:2", dir: /d}
  - {name: b-store, location: b, role: store, addr: "j:3", dir: d, disks: [one, two]}
  - {name: a-keeper, location: a, role: keeper, addr: "h:4", dir: d}
  - {name: b-keeper, location: b, role: keeper, addr: "h:5", dir: d}
  - name: worker
    location: b
    role: worker
  - {name: l0, location: readout, role: ledger, addr: "x:1", etcd_peer: "x:2", etcd_client: "x:3", dir: d}
  - {name: l1, location: a, role: ledger, addr: "y:1", etcd_peer: "y:2", etcd_client: "y:3", dir: d}
  - {name: l2, location: b, role: ledger, addr: "z:1", etcd_peer: "z:2", etcd_client: "z:3", dir: d}
`

func TestDefaultsAndPaths(t *testing.T) {
	c, err := Parse("/etc/butterfly/cluster.yaml", []byte(valid+"pin_share: 0\n"))
	if err != nil {
		t.Fatal(err)
	}
	got := []any{c.Secrets, c.Nodes[0].Dir, c.Nodes[1].Dir, c.Programs["prompt"].Command, c.Nodes[0].Capacity, c.Node("worker").Slots, c.Deadline, c.PinShare}
	want := []any{"/etc/butterfly/secrets", "/etc/butterfly/d", "/d", []string{"/etc/butterfly/bin/x", "y/z"}, Size(1.5e9), 1, 15 * time.Minute, 0.0}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got %v\nwant %v", got, want)
	}
}

func TestDisksAndMachines(t *testing.T) {
	text := strings.NewReplacer("i:2", "127.0.0.1:2", "j:3", "127.0.0.1:3").Replace(valid)
	c, err := Parse("/etc/cluster.yaml", []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	got := []any{c.Nodes[0].Machine, c.Nodes[1].Machine, c.Nodes[1].DataDirs(), c.Nodes[2].DataDirs(), len(c.Node("worker").DataDirs())}
	want := []any{"h", "a-store", []string{"/d"}, []string{"/etc/d/one", "/etc/d/two"}, 0}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got %v\nwant %v", got, want)
	}
}

func TestMistakesNameLineAndKey(t *testing.T) {
	const end = "\"z:3\", dir: d}\n"
	for _, c := range []struct{ old, new, want string }{
		{"name: test", "nmae: test", "line 1: nmae: unknown key"},
		{"name: test", "name: ../x", "line 1: name: "},
		{"name: test\n", "", "line 1: name: missing"},
		{"[a, b]", "[a, b", "line 1"},
		{"[a, b]", "[a]", "line 2: sites: expected a list of 2"},
		{"[a, b]", "[a, a]", "line 2: sites: the two sites have the same name"},
		{"[a, b]", "[a, readout]", "line 2: sites[1]: "},
		{"[./bin/x, y/z]", "./bin/x", "line 3: programs.prompt.command: expected a list"},
		{"[./bin/x, y/z]", "[]", "line 3: programs.prompt.command: missing"},
		{"1.5GB", "lots", "line 5: nodes[0].capacity: expected a size"},
		{", capacity: 1.5GB", "", "line 5: nodes[0].capacity: missing"},
		{"[s0, s1]", "[s0, s0]", "line 5: nodes[0].streams[1]: the stream s0 is already used on line 5"},
		{"[s0, s1]", "[s0, ..]", "line 5: nodes[0].streams[1]: "},
		{end, end + "site_networks: {a: [10.0.0.0/8]}", "line 16: site_networks: has no network of b"},
		{end, end + "site_networks: {a: [10.0.0.0/8], b: [10.1.0.0/16]}", "line 16: site_networks.a[0]: overlaps"},
		{end, end + "site_networks: {a: [10.0.0.0/8], b: [192.0.2.1]}", "line 16: site_networks.b[0]: must"},
		{end, end + "max_rate: {readout: 1GB/s}", "line 16: max_rate.readout: is not one of the sites"},
		{end, end + "max_rate: {a: 5kB/s}", "line 16: max_rate.a: must be at least 1MiB/s"},
		{end, end + "max_rate: {a: 10Gb/s}", "line 16: max_rate.a: expected a rate in bytes a second"},
		{`"i:2"`, `"h"`, "line 6: nodes[1].addr: "},
		{`"i:2"`, `"0.0.0.0:2"`, "line 6: nodes[1].addr: "},
		{`"i:2"`, `"h:65536"`, "line 6: nodes[1].addr: "},
		{`"j:3"`, `"i:2"`, "line 7: nodes[2].addr: the address i:2 is already used on line 6"},
		{`"j:3"`, `"I:3"`, "line 7: nodes[2].machine: a-store and b-store are both on the machine i"},
		{`"j:3"`, `"i.:3"`, "line 7: nodes[2].machine: a-store and b-store are both on the machine i"},
		{`"j:3"`, `"j:3", machine: H`, "line 7: nodes[2].machine: buffer and b-store are both on the machine h"},
		{`"j:3"`, `"j:3", machine: h`, "line 7: nodes[2].machine: buffer and b-store are both on the machine h"},
		{"nodes:", "standby_count: -1\nnodes:", "line 4: standby_count: must not be negative"},
		{"nodes:", "standbys: {s9: []}\nnodes:", "line 4: standbys.s9: no buffer has the stream"},
		{"nodes:", "standbys: {s0: [a-store]}\nnodes:", "line 4: standbys.s0[0]: there is no buffer named"},
		{"nodes:", "standbys: {s0: [buffer]}\nnodes:", "line 4: standbys.s0[0]: buffer is the stream's own buffer"},
		{", dir: /d", "", "line 6: nodes[1].dir: missing"},
		{"dir: /d", `dir: "s3://bucket/x"`, "line 6: nodes[1].dir: must be a local directory"},
		{"[one, two]", `[one, "s3://bucket/x"]`, "line 7: nodes[2].disks[1]: must be a local directory"},
		{"[one, two]", "[one, ./one]", "line 7: nodes[2].disks[1]: "},
		{"[one, two]", "[one, one/two]", "line 7: nodes[2].disks[1]: "},
		{"[one, two]", "[one, /two]", "line 7: nodes[2].disks[1]: /two is outside the store's dir"},
		{"1.5GB", "1.5GB, disks: [one]", "line 5: nodes[0].disks: a buffer does not take"},
		{"b-store", "A-store", "line 7: nodes[2].name: the name a-store is already used on line 6"},
		{"dir: /d", "dir: /d, draining: true", "line 4: nodes: a has no store"},
		{"location: a, role: keeper", "location: b, role: keeper", "line 4: nodes: a has no keeper"},
		{"    location: b", "    location: readout", "line 11: nodes[5].location: a worker is at a or b"},
		{"role: worker", "role: boss", "line 12: nodes[5].role: "},
		{"role: worker", "role: worker\n    slots: 1.5", "line 13: nodes[5].slots: expected a whole number"},
		{"role: worker", "role: worker\n    slots: -1", "line 13: nodes[5].slots: must be more"},
		{"role: worker", "role: worker\n    capacity: 1GB", "line 13: nodes[5].capacity: a worker does not take"},
		{"role: worker", "role: worker\n    role: store", "line 13: nodes[5].role: already given on line 12"},
		{"role: worker", "role: worker\n  -", "line 13: nodes[6]: expected keys and values"},
		{"l2, location: b", "l2, location: a", "line 4: nodes: b has no ledger member"},
		{"l2, location: b", "l2, location: a", "line 4: nodes: a has 2 of the 3 ledger members"},
		{end, end + "deadline: 900", "line 16: deadline: expected a duration"},
		{end, end + "pin_share: .nan", "line 16: pin_share: must be from 0 to 1"},
		{end, end + "oidc: {issuer: 'https://i'}", "line 16: oidc.audience: missing"},
		{end, end + "oidc: {issuer: 'http://i', audience: a}", "line 16: oidc.issuer: "},
	} {
		_, err := Parse("f.yaml", []byte(strings.Replace(valid, c.old, c.new, 1)))
		if err == nil || !strings.Contains(err.Error(), "f.yaml: "+c.want) {
			t.Errorf("%q for %q: got %v, want %s", c.new, c.old, err, c.want)
		}
	}
}

func TestTheDocumentedExample(t *testing.T) {
	page, err := os.ReadFile("../../../docs/cluster-file.md")
	if err != nil {
		t.Fatal(err)
	}
	_, example, _ := strings.Cut(string(page), "```yaml\n")
	example, _, _ = strings.Cut(example, "```")
	c, err := Parse("example", []byte(example))
	if err == nil {
		err = c.CheckFitForData()
	}
	if err != nil {
		t.Error(err)
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(valid))
	f.Add([]byte(strings.Replace(valid, "y/z", `"“a”", "b\_c"`, 1)))
	f.Add([]byte("nodes: &a [*a, {<<: *a}]\nprograms: {? [a] : b}"))
	f.Fuzz(func(t *testing.T, text []byte) {
		c, err := Parse("/f.yaml", text)
		if err != nil {
			return
		}
		if text, err = strictyaml.Marshal(c); err == nil {
			_, err = Parse("/f.yaml", text)
		}
		if err != nil {
			t.Errorf("what was accepted cannot be written and read again: %v", err)
		}
	})
}

func TestAnAddressIsOneMachineHoweverItIsSpelled(t *testing.T) {
	for a, b := range map[string]string{"2001:db8::1": "2001:DB8:0:0::0001", "192.0.2.1": "::ffff:192.0.2.1"} {
		if canonicalHost(a) != canonicalHost(b) {
			t.Errorf("%s and %s pass for two machines", a, b)
		}
	}
}
