package scenario

import (
	"fmt"
	"os"

	"github.com/halcyon-daq/butterfly/internal/base/strictyaml"
	"github.com/halcyon-daq/butterfly/internal/config/sizing"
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
	s := &Scenario{Source: string(text)}
	err := strictyaml.Read(text, func(top strictyaml.Mapping) {
		s.Name = top.Required("name").Text()
		s.Seed = top.Optional("seed").Seed()
		if flood := top.Optional("flood"); !flood.Absent() {
			s.Flood = flood.Boolean()
		}
		s.Sizing = sizing.Read(top)
		s.readWAN(top.Optional("wan").Mapping())
		s.readFaults(top.Optional("faults"))
		s.readExpect(top.Optional("expect").Mapping())
	})
	if err != nil {
		return nil, err
	}
	return s, nil
}

func (s *Scenario) readWAN(m strictyaml.Mapping) {
	defer m.Close()
	delay := m.Optional("delay").Duration(0, 0)
	s.WAN = WAN{
		Delay:       delay,
		Loss:        m.Optional("loss").Share(0),
		Link:        m.Optional("link").Number(0, 0, 1e6),
		ReadoutLink: m.Optional("readout_link").Number(0, 0, 1e6),
		MTU:         m.Optional("mtu").Integer(9000, 576),
		Queue:       m.Optional("queue").Duration(2*delay, 0),
		Window:      m.Optional("window").Size(),
	}
	m.Require(s.WAN.Window == 0 || s.WAN.Window >= s.WAN.MTU, "the window must hold at least one packet")
	m.Require(s.WAN.MTU <= 65535, "no packet is larger than 65535 bytes")
}

func (s *Scenario) readExpect(m strictyaml.Mapping) {
	defer m.Close()
	if v := m.Optional("throttled"); !v.Absent() {
		s.Expect.Throttled = new(v.Boolean())
	}
	if v := m.Optional("unsaved_at_most"); !v.Absent() {
		s.Expect.UnsavedAtMost = new(v.Share(0))
	}
	if v := m.Optional("attempts_at_most"); !v.Absent() {
		s.Expect.AttemptsAtMost = new(v.Number(0, 0, 1e6))
	}
	for _, pair := range m.Optional("excused").Items() {
		if ends := pair.Items(); pair.Require(len(ends) == 2, "a span is [from, to]") {
			from := ends[0].Duration(0, 0)
			s.Expect.Excused = append(s.Expect.Excused, Span{from, ends[1].Duration(0, from)})
		}
	}
}
