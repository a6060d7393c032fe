package scenario

import (
	"bytes"
	"fmt"
	"os"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/frame"
)

// Load reads and checks a scenario file.
func Load(path string) (*Scenario, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	s, err := Parse(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return s, nil
}

// Parse reads and checks a scenario. An error names the line and the key.
func Parse(text []byte) (*Scenario, error) {
	var document yaml.Node
	if err := yaml.NewDecoder(bytes.NewReader(text)).Decode(&document); err != nil {
		return nil, fmt.Errorf("not a scenario: %w", err)
	}
	var err error
	top := value{node: document.Content[0], err: &err}.mapping()
	s := &Scenario{
		Source:   string(text),
		Name:     top.required("name").text(),
		Seed:     top.optional("seed").seed(),
		Duration: top.required("duration").duration(0, time.Millisecond),
		Deadline: top.optional("deadline").duration(15*time.Minute, time.Millisecond),
		Settle:   top.required("settle").duration(0, time.Millisecond),
	}
	s.readCluster(top.required("cluster").mapping())
	s.readLoad(top.required("load").mapping())
	s.readWAN(top.optional("wan").mapping())
	s.readFaults(top.optional("faults"))
	s.readExpect(top.optional("expect").mapping())
	top.close()
	if err != nil {
		return nil, err
	}
	return s, nil
}

func (s *Scenario) readCluster(m mapping) {
	defer m.close()
	readout := m.required("readout").mapping()
	s.Readout.Nodes = readout.required("nodes").integer(0, 1)
	s.Readout.Buffer = readout.required("buffer").duration(0, time.Millisecond)
	readout.close()

	sites := m.required("sites").mapping()
	if !sites.require(len(sites.keys()) == len(s.Sites), "there must be two sites") {
		return
	}
	for i, name := range sites.keys() {
		site := sites.required(name).mapping()
		reserved := name == cluster.Readout || name == Leader || name == Detector
		site.require(frame.CheckName(name) == nil && !reserved, "not a name for a site")
		s.Sites[i] = Site{
			Name:    name,
			Stores:  site.required("stores").integer(0, 1),
			Disks:   site.optional("disks").integer(1, 1),
			Workers: site.required("workers").integer(0, 0),
			Slots:   site.optional("slots").integer(1, 1),
		}
		site.close()
	}
}

func (s *Scenario) readLoad(m mapping) {
	defer m.close()
	work, queries := m.optional("work").mapping(), m.optional("queries").mapping()
	s.Load = Workload{
		Streams:   m.required("streams").integer(0, 1),
		Period:    m.required("period").duration(time.Second, 100*time.Microsecond),
		Rate:      m.required("rate").rate(),
		Skew:      m.optional("skew").number(0, 0, 10),
		SizeSigma: m.optional("size_sigma").number(0, 0, 5),
		Runs:      m.optional("runs").integer(1, 1),
		Work: Work{
			Mean:   work.optional("mean").duration(0, 0),
			Sigma:  work.optional("sigma").number(0, 0, 5),
			Output: work.optional("output").multiple(0),
		},
		Queries: Queries{
			Clients: queries.optional("clients").integer(0, 0),
			Every:   queries.optional("every").duration(time.Second, time.Millisecond),
		},
	}
	work.close()
	queries.close()
	frames := int64(s.Duration / s.Load.Period)
	m.require(frames >= int64(s.Load.Runs), "the duration is too short for a frame in each run")
	m.require(frames <= frame.MaxN, "the duration holds too many frames")
}

func (s *Scenario) readWAN(m mapping) {
	defer m.close()
	delay := m.optional("delay").duration(0, 0)
	s.WAN = WAN{
		Delay:       delay,
		Loss:        m.optional("loss").share(0),
		Link:        m.optional("link").number(0, 0, 1e6),
		ReadoutLink: m.optional("readout_link").number(0, 0, 1e6),
		MTU:         m.optional("mtu").integer(9000, 576),
		Queue:       m.optional("queue").duration(2*delay, 0),
		Window:      m.optional("window").size(),
	}
	m.require(s.WAN.Window == 0 || s.WAN.Window >= s.WAN.MTU, "the window must hold at least one packet")
	m.require(s.WAN.MTU <= 65535, "no packet is larger than 65535 bytes")
}

func (s *Scenario) readExpect(m mapping) {
	defer m.close()
	if v := m.optional("throttled"); !v.absent() {
		s.Expect.Throttled = new(v.boolean())
	}
	if v := m.optional("unsaved_at_most"); !v.absent() {
		s.Expect.UnsavedAtMost = new(v.share(0))
	}
	if v := m.optional("attempts_at_most"); !v.absent() {
		s.Expect.AttemptsAtMost = new(v.number(0, 0, 1e6))
	}
	for _, pair := range m.optional("excused").items() {
		if ends := pair.items(); pair.require(len(ends) == 2, "a span is [from, to]") {
			from := ends[0].duration(0, 0)
			s.Expect.Excused = append(s.Expect.Excused, Span{from, ends[1].duration(0, from)})
		}
	}
}
