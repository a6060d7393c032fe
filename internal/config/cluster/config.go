// Package cluster reads the cluster file, which describes a deployment and which every node has.
//
// Load parses the file, fills in defaults, and checks it, so that a mistake is reported with its line
// before any node starts. A Placement says which stores are the homes of a key. It depends on the file
// alone, so all nodes agree on it without asking each other. docs/cluster-file.md lists every setting.
package cluster

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"
)

// Readout is the location of the buffer nodes. The other two locations are the sites.
const Readout = "readout"

// A Role is what a node does. It is written in the node's certificate.
type Role string

// The five roles.
const (
	Buffer Role = "buffer"
	Store  Role = "store"
	Keeper Role = "keeper"
	Ledger Role = "ledger"
	Worker Role = "worker"
)

// Config is a cluster file, checked and with its defaults filled in.
type Config struct {
	// Name tells this cluster's disks and certificates from another's.
	Name string `yaml:"name"`
	// Secrets is the directory that `butterfly init` fills, relative to the file.
	Secrets string `yaml:"secrets,omitempty"`
	// Sites names the two host sites.
	Sites [2]string `yaml:"sites,flow"`
	// Rehearsal declares that the cluster's data does not matter, so that it may be too small to keep the promises, or
	// lie on one computer. There is no gain to measure. Set it only for tests. See journal/an-operator-founds.md.
	Rehearsal bool `yaml:"rehearsal,omitempty"`
	// SiteNetworks lists the networks of each site's stores, which shows a store that is listed at the wrong one.
	// Round trips show that unasked, so set it if the sites are under 2 ms apart.
	// See journal/bugs/bug-703-wrong-site-and-unmounted-ledger.md.
	SiteNetworks map[string][]string `yaml:"site_networks,omitempty"`

	// MaxRate caps the bytes a second that a site's stores take over its link, by site. There is no gain to measure.
	// Set it while others need that link. See journal/a-capped-link.md.
	MaxRate map[string]Rate `yaml:"max_rate,omitempty"`

	// MaxFrame bounds a frame and an output.
	MaxFrame Size `yaml:"max_frame,omitempty"`
	// PinShare is the share of a buffer that pinned frames may fill.
	PinShare float64 `yaml:"pin_share"`
	// Hold is how a site keeps frames that the other lacks. Empty means HoldAuto.
	Hold Hold `yaml:"hold,omitempty"`
	// FileShare is the share of a store at which it takes no new files.
	FileShare float64 `yaml:"file_share"`
	// MountCheck makes buffers and stores use only data directories that are mount points, and keeps ledger members off the root filesystem.
	MountCheck bool `yaml:"mount_check"`
	// Deadline is how long after its close a frame's prompt result is due.
	Deadline time.Duration `yaml:"deadline,omitempty"`
	// ScrubPeriod is the time within which a store rereads all that it has.
	ScrubPeriod time.Duration `yaml:"scrub_period,omitempty"`
	// StoreGrace is how long a store may be silent before its site replaces its copies.
	StoreGrace time.Duration `yaml:"store_grace,omitempty"`
	// DeleteGrace is how long the deletion of a run can be undone, before its copies are removed.
	DeleteGrace time.Duration `yaml:"delete_grace,omitempty"`

	// StandbyCount is how many other buffers take each stream's frames too, so that its sender can turn to them.
	StandbyCount int `yaml:"standby_count"`
	// Standbys names the standbys of some streams, in the order to try them, in place of those that Takers would pick.
	Standbys map[string][]string `yaml:"standbys,omitempty"`

	// BundleSize is how many bytes of frames a bundle has, give or take a frame.
	BundleSize Size `yaml:"bundle_size,omitempty"`
	// Archive, if set, must have a run's bundles before the run can be deleted.
	// That keeps a deletion from taking the last copies; there is no gain to measure. It is unset because only the site knows its archive. Set it
	// before the first real run is deleted. See journal/archive.md.
	Archive *Archive `yaml:"archive,omitempty"`
	// Retention archives runs and frees their room, unasked.
	Retention Retention `yaml:"retention,omitempty"`

	// Processing is false in a cluster that only keeps frames. See Processes.
	Processing *bool `yaml:"processing,omitempty"`
	// Programs are all that workers will run, by name. The prompt pass runs "prompt".
	Programs map[string]Program `yaml:"programs,omitempty"`
	// Passes are begun for every run, together with its prompt pass. The one named prompt has the defaults of that.
	Passes map[string]Pass `yaml:"passes,omitempty"`
	// CalibrationWait is how long frames wait for a file of the form newest:PASS. See WaitForCalibration.
	CalibrationWait *time.Duration `yaml:"calibration_wait,omitempty"`
	// OIDC, if set, is an issuer whose tokens are accepted beside the cluster's own.
	// That gives each user a token without a change to the nodes; the gain was not measured. It is unset because it trusts another service. Set it
	// if the collaboration has an issuer. See journal/trust.md.
	OIDC *OIDC `yaml:"oidc,omitempty"`
	// Limits bounds what readers take, by identity. See Limit.
	Limits map[string]Limit `yaml:"limits,omitempty"`

	Nodes []*Node `yaml:"nodes"`

	path    string
	text    []byte
	written time.Time
	origin  Origin
	entries map[*Node]*Entry // set by a Live; see Entry
}

// A Node is one process.
type Node struct {
	Name     string `yaml:"name"`
	Location string `yaml:"location"`
	Role     Role   `yaml:"role"`
	// Addr is the host and port at which others reach the node. A worker needs none.
	Addr string `yaml:"addr,omitempty"`
	// Machine names the computer that the node runs on. It defaults to the host in
	// Addr, except that each node on loopback is a machine of its own.
	Machine string `yaml:"machine,omitempty"`
	// Dir holds the node's data and nothing else.
	Dir string `yaml:"dir,omitempty"`
	// Disks are the data directories of a store that has several, one on each
	// filesystem. If Dir is given too, they lie inside it.
	Disks []string `yaml:"disks,omitempty,flow"`

	// Streams are those that a buffer takes.
	Streams []string `yaml:"streams,omitempty,flow"`
	// Capacity is how many bytes of frames a buffer holds.
	Capacity Size `yaml:"capacity,omitempty"`
	// Draining tells a site to move everything off this store.
	// That lets the store be taken away with no copy lost. It is off because such a store gets nothing new: turn it on before you retire one. How
	// long a drain takes at full size was not measured. See journal/operations.md.
	Draining bool `yaml:"draining,omitempty"`
	// Slots is how many frames a worker's process works on at once.
	Slots int `yaml:"slots,omitempty"`
	// MaxSlots, if set, bounds the slots of all the processes that run as this worker. See SlotsInAll.
	MaxSlots int `yaml:"max_slots,omitempty"`
	// Memory is what the tasks of a worker's process may use together. By default it is the machine's or the cgroup's.
	Memory Size `yaml:"memory,omitempty"`
	// Resources are those of each of a worker's processes.
	Resources Resources `yaml:"resources,flow,omitempty"`
	// EtcdPeer and EtcdClient are the host and port of a ledger member's two etcd listeners.
	EtcdPeer   string `yaml:"etcd_peer,omitempty"`
	EtcdClient string `yaml:"etcd_client,omitempty"`

	newest *atomic.Pointer[Entry] // set by a Live; see Now
}

// DataDirs lists the directories that the node writes to: its disks, or else its one Dir, if it has one.
func (n *Node) DataDirs() []string {
	if len(n.Disks) == 0 && n.Dir != "" {
		return []string{n.Dir}
	}
	return n.Disks
}

// SlotsInAll is how many slots a worker's processes may have between them.
func (n *Node) SlotsInAll() int { return cmp.Or(n.Now().MaxSlots, n.Now().Slots) }

// A Program is a command that workers may run on frames.
type Program struct {
	Command []string `yaml:"command,flow,omitempty"`
	// Script is a line for `bash -euo pipefail`, in place of Command. Arguments gives whichever is set.
	Script string `yaml:"script,omitempty"`
	// Dir has the program's files. With none, its working directory is empty.
	Dir string `yaml:"dir,omitempty"`
	// Copy and Link are the paths below Dir that each process finds in its working directory, as private copies or as
	// symbolic links. If neither is given, all of a small Dir is copied.
	Copy Paths `yaml:"copy,flow,omitempty"`
	Link Paths `yaml:"link,flow,omitempty"`
	// Stdin is StdinFile or StdinPipe. Empty means a file.
	Stdin string `yaml:"stdin,omitempty"`
	// Build, if set, lists all the files, directories and digests that identify the program's build, in place of
	// Command and the copies.
	Build []string `yaml:"build,flow,omitempty"`
	// ID, if set, is the program_id of the build that new passes take, in place of the one that most workers have.
	ID string `yaml:"id,omitempty"`
	// Resident programs start once and are fed frame after frame.
	// That saves a start for each frame: 47 ms of CPU for the drill's program on a loaded machine, and some 13 ms for the sandbox. It is off
	// because the program must speak the resident protocol, and keeps its memory between frames. Turn it on for one that does, and is slow to
	// start. See journal/drills.md and journal/sandbox.md.
	Resident bool `yaml:"resident,omitempty"`
	// Shared programs start once on a worker, and work on all its slots' frames at once.
	// That saves a process for each slot: 60 processes served 60,000 slots of the drill's light program, of which each resident copy took
	// 4.2 MB and nine threads. It is off because the program must take its frames on sockets, and one crash ends all its attempts.
	// Turn it on for such a program if workers have many slots, or its memory is large.
	// See journal/ten-times.md, journal/drills.md and journal/first-version-at-scale.md.
	Shared bool `yaml:"shared,omitempty"`
	// Unconfined programs run outside the sandbox, and can read their worker's key.
	// That lets them run on a machine that has no sandbox, and saves 13 ms of each start (about 50 from a worker with a heap of 500 MiB). It is
	// off because a program with the key can act as the worker. Turn it on only for a trusted program that cannot run in the sandbox. See
	// journal/sandbox.md.
	Unconfined bool `yaml:"unconfined,omitempty"`
	// WeakSandbox lets the program run in a sandbox that hides its worker's key, but cannot hide other jobs' keys or
	// protect other nodes' data. There is no gain to measure. Turn it on only for a trusted program, when a worker asks
	// for it. See journal/declared-directories.md.
	WeakSandbox bool `yaml:"weak_sandbox,omitempty"`
	// Unwatched programs are not traced. That lets them use a debugger, a sanitizer or a setuid helper, or run on a
	// machine that forbids tracing. It is off because a stage that is killed or fails may then go unnoticed, and each
	// result comes a second later. Turn it on when a worker asks for it. See journal/declared-directories.md.
	Unwatched bool `yaml:"unwatched,omitempty"`
	// MaxOutput, if set, bounds one output in place of MaxFrame.
	MaxOutput Size `yaml:"max_output,omitempty"`
	// Slots, if set, is how many of a worker's slots one task takes.
	Slots int `yaml:"slots,omitempty"`
	// Timeout and Memory, if set, bound the time that one task runs and the memory that its processes use together.
	Timeout time.Duration `yaml:"timeout,omitempty"`
	Memory  Size          `yaml:"memory,omitempty"`
	// Needs says how many of each of a worker's Resources one task has to itself.
	Needs map[string]int `yaml:"needs,flow,omitempty"`
}

// OIDC says whose JSON Web Tokens are accepted.
type OIDC struct {
	Issuer string `yaml:"issuer"`
	// Audience is the name by which the issuer's tokens address this cluster.
	Audience string `yaml:"audience"`
	// CA, if set, is trusted for the issuer's certificate, in place of the system's authorities.
	CA string `yaml:"ca,omitempty"`
}

// An Archive is storage outside the cluster that keeps bundles.
type Archive struct {
	// URL is the address below which a bundle lies at RUN/STREAM/NAME.
	URL string `yaml:"url"`
	// S3Region, if set, says that URL leads into an S3 bucket. Otherwise it is WebDAV.
	S3Region string `yaml:"s3_region,omitempty"`
	// DiskOnly says that the archive has no Tape REST API, and is trusted without tape.
	// That lets runs be deleted with such an archive; there is no gain to measure. It is off because a Tape REST API that is down looks like none,
	// and a run would then be deleted before it is on tape. Turn it on for S3, or for an archive that truly has no tape. See journal/archive.md.
	DiskOnly bool `yaml:"disk_only,omitempty"`
	// TrustTape lets copies go once the archive says that a bundle is on tape, though the tape has not given it back.
	// That saves reading each run from tape once. It is off because a tape that spoils bundles would then cost their
	// frames. Turn it on if the site verifies its own tapes. See journal/a-copy-goes-on-proof.md.
	TrustTape bool `yaml:"trust_tape,omitempty"`
	// Credential is a file on each keeper's machine, with a bearer token or S3's ACCESS_KEY:SECRET_KEY.
	Credential string `yaml:"credential,omitempty"`
	// CA, if set, is trusted for the archive's certificate, in place of the system's authorities.
	CA string `yaml:"ca,omitempty"`
}

// ProvesTape reports whether the archive's tape must give a bundle back before any other copy may go.
func (a *Archive) ProvesTape() bool { return a != nil && !a.DiskOnly && !a.TrustTape }

// Demand says where a run must be before it is deleted. It is empty if there is no archive.
func (a *Archive) Demand() string {
	switch {
	case a == nil:
		return ""
	case a.DiskOnly:
		return "on disk at " + a.URL
	}
	return "on tape at " + a.URL
}

// Defaults is a configuration with all that a file may leave out.
func Defaults() *Config {
	return &Config{
		Secrets:     "secrets",
		MaxFrame:    1e9,
		PinShare:    0.25,
		FileShare:   0.02,
		MountCheck:  true,
		Deadline:    15 * time.Minute,
		ScrubPeriod: 30 * 24 * time.Hour,
		StoreGrace:  10 * time.Minute,
		DeleteGrace: 24 * time.Hour,
		BundleSize:  10e9,
		Retention:   defaultRetention(),

		StandbyCount: 1,
	}
}

// MaxOutput is the most bytes that one output of a program may have.
func (c *Config) MaxOutput(program string) int64 {
	return int64(cmp.Or(c.Programs[program].MaxOutput, c.MaxFrame))
}

// Locations lists the readout and then the two sites.
func (c *Config) Locations() []string { return []string{Readout, c.Sites[0], c.Sites[1]} }

// Node finds a node by name, or returns nil.
func (c *Config) Node(name string) *Node {
	if i := slices.IndexFunc(c.Nodes, func(n *Node) bool { return n.Name == name }); i >= 0 {
		return c.Nodes[i]
	}
	return nil
}

// Select lists the nodes with a role, in the file's order: those in one
// location, or all of them if location is empty.
func (c *Config) Select(location string, role Role) []*Node {
	var nodes []*Node
	for _, n := range c.Nodes {
		if n.Role == role && (location == "" || n.Location == location) {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

// Names lists some nodes' names.
func Names(nodes []*Node) []string {
	names := make([]string, len(nodes))
	for i, n := range nodes {
		names[i] = n.Name
	}
	return names
}

// OtherSite is the site that is not the given one.
func (c *Config) OtherSite(site string) string {
	if site == c.Sites[0] {
		return c.Sites[1]
	}
	return c.Sites[0]
}

// SiteNumber is 0 for one site and 1 for the other. All nodes agree on it, in whichever order their files list them.
func (c *Config) SiteNumber(site string) int {
	if site > c.OtherSite(site) {
		return 0
	}
	return 1
}

// Streams lists every stream, buffer by buffer.
func (c *Config) Streams() []string {
	var streams []string
	for _, n := range c.Select("", Buffer) {
		streams = append(streams, c.Entry(n).Streams...)
	}
	return streams
}
