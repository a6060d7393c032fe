package sizing

import (
	"fmt"
	"os"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/strictyaml"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// Faults can aim at the leader and the detector, so no site may have their names.
const (
	Leader   = "leader"
	Detector = "detector"
)

// Load reads and checks the part of a scenario file that sizes a cluster.
func Load(path string) (s Sizing, err error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return s, err
	}
	err = strictyaml.Read(text, func(top strictyaml.Mapping) {
		s = Read(top)
		for _, ofDrills := range []string{"name", "seed", "wan", "faults", "expect"} {
			top.Optional(ofDrills)
		}
	})
	if err != nil {
		return s, fmt.Errorf("%s: %w", path, err)
	}
	return s, nil
}

// Read takes the keys that size a cluster from the top level of a scenario.
func Read(top strictyaml.Mapping) Sizing {
	s := Sizing{
		Duration: top.Required("duration").Duration(0, time.Millisecond),
		Deadline: top.Optional("deadline").Duration(15*time.Minute, time.Millisecond),
		Settle:   top.Required("settle").Duration(0, time.Millisecond),
	}
	s.readCluster(top.Required("cluster").Mapping())
	s.readLoad(top.Required("load").Mapping())
	return s
}

func (s *Sizing) readCluster(m strictyaml.Mapping) {
	defer m.Close()
	readout := m.Required("readout").Mapping()
	s.Readout.Nodes = readout.Required("nodes").Integer(0, 1)
	s.Readout.Buffer = readout.Required("buffer").Duration(0, time.Millisecond)
	if standby := readout.Optional("standby"); !standby.Absent() {
		s.Readout.Standby = standby.Boolean()
	}
	readout.Close()

	sites := m.Required("sites").Mapping()
	if !sites.Require(len(sites.Keys()) == len(s.Sites), "there must be two sites") {
		return
	}
	for i, name := range sites.Keys() {
		site := sites.Required(name).Mapping()
		reserved := name == cluster.Readout || name == Leader || name == Detector
		site.Require(frame.CheckName(name) == nil && !reserved, "not a name for a site")
		s.Sites[i] = Site{
			Name:    name,
			Stores:  site.Required("stores").Integer(0, 1),
			Disks:   site.Optional("disks").Integer(1, 1),
			Workers: site.Required("workers").Integer(0, 0),
			Slots:   site.Optional("slots").Integer(1, 1),
		}
		site.Close()
	}
}

func (s *Sizing) readLoad(m strictyaml.Mapping) {
	defer m.Close()
	work, queries := m.Optional("work").Mapping(), m.Optional("queries").Mapping()
	s.Load = Workload{
		Streams:   m.Required("streams").Integer(0, 1),
		Period:    m.Required("period").Duration(time.Second, 100*time.Microsecond),
		Rate:      m.Required("rate").Rate(),
		Skew:      m.Optional("skew").Number(0, 0, 10),
		SizeSigma: m.Optional("size_sigma").Number(0, 0, 5),
		Runs:      m.Optional("runs").Integer(1, 1),
		Work: Work{
			Mean:   work.Optional("mean").Duration(0, 0),
			Sigma:  work.Optional("sigma").Number(0, 0, 5),
			Output: work.Optional("output").Multiple(0),
		},
		Queries: Queries{
			Clients: queries.Optional("clients").Integer(0, 0),
			Every:   queries.Optional("every").Duration(time.Second, time.Millisecond),
		},
	}
	work.Close()
	queries.Close()
	frames := int64(s.Duration / s.Load.Period)
	m.Require(frames >= int64(s.Load.Runs), "the duration is too short for a frame in each run")
	m.Require(frames <= frame.MaxN, "the duration holds too many frames")
}
