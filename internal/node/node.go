// Package node is the start-up that every role shares.
//
// Run locks the node's data directory, checks that it belongs to this node, loads the node's
// certificate, and sets up a log, metrics, a client and a server. It hands all of that to the role as a
// Node. A role reaches peers and data disks only through its Node, so the simulation can replace both.
package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/pprof"
	"os"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/base/statefile"
	"github.com/halcyon-daq/butterfly/internal/base/version"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/config/clustermap"
	"github.com/halcyon-daq/butterfly/internal/model/timing"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
	"github.com/halcyon-daq/butterfly/internal/transport/gossip"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
	"github.com/halcyon-daq/butterfly/internal/transport/wire/tlsrecord"
)

// A Node is what a role is handed.
type Node struct {
	Config   *cluster.Live
	Self     *cluster.Node
	Identity *auth.Identity
	Maps     *clustermap.Holder
	Gossip   *gossip.Service
	Log      *slog.Logger
	Metrics  *prometheus.Registry
	Client   *wire.Client
	Server   *wire.Server
	Env      Env
	// ClaimDisk, if set, reserves one of a buffer's or a store's data directories until its result is closed.
	// Those roles claim their disks one by one, so as to go on without the ones that fail.
	ClaimDisk func(*os.Root) (io.Closer, error)
	// DiskLabel is the cluster's name, which such a directory must keep with its data for ClaimDisk.
	DiskLabel string

	issuerKeys *auth.IssuerKeys // may be nil
}

// metricsMemory is what it takes to gather a node's metrics and compress them.
const metricsMemory = 2 << 20

// ErrRestart is what a role returns to be started again, with nothing in its memory.
var ErrRestart = errors.New("the node restarts")

var errJobRefused = errors.New(
	"the keepers refuse this job's credential: it was revoked, or the map does not list its worker")

// Run plays a role as the named node until ctx ends, with its data directory
// locked. It logs JSON to standard error.
func Run(ctx context.Context, env Env, config *cluster.Config, name string, role func(context.Context, *Node) error) error {
	log := slog.New(slog.NewJSONHandler(os.Stderr, nil))
	defer OnHangUp(func() {
		log.Info("ignoring SIGHUP: a node needs no signal to read a renewed certificate, and stops on SIGTERM",
			"node", name)
	})()
	for {
		err := runOnce(ctx, env, config, name, log, role)
		if !errors.Is(err, ErrRestart) {
			return err
		}
		log.Warn("restarting", "node", name, "reason", err)
	}
}

func runOnce(ctx context.Context, env Env, config *cluster.Config, name string, log *slog.Logger, role func(context.Context, *Node) error) error {
	n, err := New(env, config, name, log)
	if err != nil {
		return err
	}
	defer n.Client.Close()
	if n.Self.Role == cluster.Buffer || n.Self.Role == cluster.Store {
		n.DiskLabel = n.Config.Name
		n.ClaimDisk = n.Gossip.OnDisk(n.issuerKeys.OnDisk(n.claimDisk, n.Log))
	} else if n.Self.Dir != "" {
		if n.Self.Role == cluster.Ledger && config.MountCheck {
			if err := checkOffRoot(n.Self.Dir); err != nil {
				return err
			}
		}
		dir, err := statefile.OpenDir(n.Self.Dir)
		if err != nil {
			return err
		}
		defer dir.Close()
		lock, err := n.Gossip.OnDisk(n.issuerKeys.OnDisk(n.claimDir, n.Log))(dir)
		if err != nil {
			return err
		}
		defer lock.Close()
	}
	if err := tlsrecord.Check(); err != nil {
		return err
	}
	n.Log.Info(
		"starting",
		"build",
		version.Build(),
		"role",
		n.Self.Role,
		"location",
		n.Self.Location,
		"addr",
		n.Self.Addr,
		"pid",
		os.Getpid(),
		"aes",
		tlsrecord.Library(),
	)
	// A duration that is too short costs false alarms and needless work. A node that refused to start would cost frames.
	for _, problem := range timing.Check(config.Deadline, config.StoreGrace) {
		n.Log.Warn("a duration is too short", "problem", problem)
	}
	n.Gossip.CatchUp(ctx, env.Network)
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	go n.Gossip.Run(ctx)
	if n.Self.Role == cluster.Worker {
		go n.Gossip.Seek(ctx, env.Network)
	}
	if n.issuerKeys != nil {
		go n.issuerKeys.Follow(ctx, n.Log)
	}
	if env.JobCredential != "" {
		// A node may yet be given a new certificate. A job cannot be, and would only pester its keepers.
		go func() {
			if clock.Await(ctx, n.Gossip.Refused()) {
				stop(errJobRefused)
			}
		}()
	}
	if err := role(ctx, n); err != nil && (ctx.Err() == nil || !errors.Is(err, context.Canceled)) {
		return err
	}
	if errors.Is(context.Cause(ctx), errJobRefused) {
		return errJobRefused
	}
	n.Log.Info("stopped")
	return nil
}

// New loads a node's secrets. It touches neither its port nor its directory.
func New(env Env, config *cluster.Config, name string, log *slog.Logger) (*Node, error) {
	self := config.Node(name)
	if self == nil {
		return nil, fmt.Errorf("the cluster has no node named %q", name)
	}
	identity, err := env.identity(config, self)
	if err != nil {
		return nil, err
	}
	tokens, err := auth.NewTokens(identity)
	if err != nil {
		return nil, err
	}
	log = log.With("node", name)
	n := &Node{
		Config:   identity.Cluster,
		Self:     identity.Cluster.Node(name),
		Identity: identity,
		Log:      log,
		Metrics:  newRegistry(identity),
		Client:   wire.NewClient(identity, env.Network),
		Env:      env,
		Server:   wire.NewServer(identity, tokens, log),

		issuerKeys: tokens.IssuerKeys(),
	}
	n.Maps = clustermap.NewHolder(config, n.Self, identity, log)
	n.Gossip = gossip.New(n.Maps, n.Self, identity, n.Client, n.Server, log)
	return n, nil
}

func newRegistry(identity *auth.Identity) *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(
		collectors.NewGoCollector(),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "butterfly_build_info", Help: "1, with this node's build as a label.", ConstLabels: prometheus.Labels{"build": version.Build()},
		}, func() float64 { return 1 }),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "butterfly_certificate_expiry_timestamp_seconds",
			Help: "When this node's certificate expires.",
		}, func() float64 { return float64(identity.Leaf().NotAfter.Unix()) }),
	)
	return registry
}

// Serve answers on the node's port, if it has one, until ctx ends. Call it once,
// after the role's handlers are registered. /readyz reports what ready says.
func (n *Node) Serve(ctx context.Context, ready func() error) error {
	if n.Self.Addr == "" {
		<-ctx.Done()
		return nil
	}
	n.Server.Public("GET /healthz", auth.None, check())
	n.Server.Public("GET /readyz", auth.None, check(n.Identity.Revoked, n.Gossip.Understood, ready))
	metrics := plain(promhttp.HandlerFor(n.Metrics, promhttp.HandlerOpts{}).ServeHTTP)
	n.Server.Public("GET /metrics", auth.Read, func(w http.ResponseWriter, r *http.Request) error {
		if err := wire.Reserve(r.Context(), metricsMemory); err != nil {
			return err
		}
		return metrics(w, r)
	})
	n.Server.Public("GET /debug/pprof/", auth.Admin, plain(pprof.Index))
	n.Server.Public("GET /debug/pprof/profile", auth.Admin, plain(pprof.Profile))
	n.Server.Public("GET /debug/pprof/trace", auth.Admin, plain(pprof.Trace))
	listener, err := n.Env.Network.Listen(ctx, n.Self.Addr)
	if err != nil {
		if ctx.Err() != nil {
			return nil
		}
		return err
	}
	return n.Server.Serve(ctx, listener)
}

func check(problems ...func() error) func(http.ResponseWriter, *http.Request) error {
	return func(w http.ResponseWriter, _ *http.Request) error {
		for _, problem := range problems {
			if problem == nil {
				continue
			}
			if err := problem(); err != nil {
				return wire.Errorf(http.StatusServiceUnavailable, "%w", err)
			}
		}
		_, err := fmt.Fprintln(w, "ok")
		return err
	}
}

func plain(handler http.HandlerFunc) func(http.ResponseWriter, *http.Request) error {
	return func(w http.ResponseWriter, r *http.Request) error {
		handler(w, r)
		return nil
	}
}
