package wire

import (
	"context"
	"crypto/tls"
	"errors"
	"log"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
	"github.com/halcyon-daq/butterfly/internal/transport/wire/batch"
)

const (
	// headerTimeout also bounds the TLS handshake. Clients pool connections that they
	// have opened and not yet used, and a detector does not repeat a PUT that meets a closing one.
	headerTimeout = 2 * time.Minute
	maxHeader     = 64 << 10
	maxCalls      = 1 << 16 // at once on one connection; each may be a long poll
	shutdownGrace = 2 * time.Second
)

// A Server is a node's handlers. Register them all before Serve.
type Server struct {
	// Refused, if it is set before Serve, is shown each request that is about to be answered with an error.
	Refused func(*http.Request, error)

	// TellOfRevoked, if it is set before Serve, adds headers to any answer at auth.RevokedPath, whatever the token.
	TellOfRevoked func(http.Header, *http.Request)

	// Observe, if set, is shown each call as it arrives, and then how it ended. The simulation's checkers use it.
	Observe func(req any) (ended func(error))

	config     *cluster.Live
	identity   *auth.Identity
	tokens     *auth.Tokens
	log        *slog.Logger
	mux        *http.ServeMux
	public     map[string]auth.Scope
	callers    map[string][]cluster.Role
	versionLog rate.Sometimes
	limiter    limiter
	places     places

	readers, admin, monitoring, decodings, answers *budget
}

// NewServer makes a server with no handlers.
func NewServer(identity *auth.Identity, tokens *auth.Tokens, log *slog.Logger) *Server {
	limitOf := func(name string) cluster.Limit { return identity.Cluster.Now().Limit(name) }
	return &Server{
		config: identity.Cluster, identity: identity, tokens: tokens, log: log,
		mux: http.NewServeMux(), public: map[string]auth.Scope{}, callers: map[string][]cluster.Role{},
		versionLog: rate.Sometimes{Interval: time.Minute}, limiter: limiter{limitOf: limitOf},
		places:     places{taken: map[account]int{}},
		readers:    newBudget(readersBudget, readersShare).withSpare(),
		admin:      newBudget(readersShare, readersShare),
		monitoring: newBudget(2*metricsShare, metricsShare),
		decodings:  newBudget(decodingBudget, decodingShare),
		answers:    newBudget(answersBudget, answersShare).withSpare().forWorkers(),
	}
}

// Bulk serves a ServeMux pattern to nodes with one of the given roles.
func (s *Server) Bulk(pattern string, callers []cluster.Role, fn func(http.ResponseWriter, *http.Request, Peer) error) {
	s.toNodes(pattern, callers, func(w http.ResponseWriter, r *http.Request, from Peer) error {
		// Asked at each request, since a connection can outlast the map that let it in.
		if err := s.identity.Listed(from); err != nil {
			return Errorf(http.StatusForbidden, "%w", err)
		}
		return fn(w, r, from)
	})
}

// toNodes is Bulk for all that have a node's certificate, whether or not the cluster's map lists them.
func (s *Server) toNodes(
	pattern string, callers []cluster.Role, fn func(http.ResponseWriter, *http.Request, Peer) error,
) {
	s.callers[pattern] = callers
	s.handle(pattern, func(w http.ResponseWriter, r *http.Request) error {
		from, ok := auth.PeerOf(r.TLS)
		if !ok {
			return Errorf(http.StatusUnauthorized, "this needs a node's certificate")
		}
		if !slices.Contains(callers, from.Role) {
			return Errorf(http.StatusForbidden, "%s is a %s, which may not do this", from.Name, from.Role)
		}
		ConnectionOf(r.Context()).caller.Store(r.TLS)
		w.Header()[versionHeader] = ownVersion
		if err := checkVersion(from.Name, r.Header); err != nil {
			s.versionLog.Do(func() { s.log.Error("refusing a node's messages", "error", err) })
			return err
		}
		return fn(w, r, from)
	})
}

// NodeRoutes gives the patterns that are served to nodes, and the roles that each admits.
func (s *Server) NodeRoutes() map[string][]cluster.Role { return s.callers }

func (s *Server) handle(pattern string, fn func(http.ResponseWriter, *http.Request) error) {
	s.mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
		watched := w.(*response) // route made it
		err := fn(w, r)
		if err == nil {
			return
		}
		if watched.begun.Load() {
			panic(http.ErrAbortHandler) // so that a part of an answer cannot pass for the whole
		}
		if Status(err) == 0 && r.Context().Err() == nil {
			s.log.Warn("request failed", "method", r.Method, "path", r.URL.Path, "error", err)
		}
		if s.Refused != nil {
			s.Refused(r, err)
		}
		watched.refuse(r, err)
	})
}

// route is the ServeMux, but with problem documents, and without its habit of
// redirecting a path that has ".." in it to wherever that leads.
func (s *Server) route(w http.ResponseWriter, r *http.Request) {
	watched, r := watchExchange(w, r)
	defer watched.finish()
	defer watched.visitor.parsed(r)()
	if !s.welcome(watched, r) {
		hangUp(r)
		return
	}
	if !plainPath(r.URL.Path) {
		watched.refuse(r, Errorf(http.StatusBadRequest, `a path may have no empty, "." or ".." part`))
		return
	}
	if fallback, pattern := s.mux.Handler(r); pattern == "" {
		refusal := &statusOnly{header: w.Header()}
		fallback.ServeHTTP(refusal, r)
		watched.refuse(r, Errorf(refusal.status, "this node does not serve %.20s %.200s", r.Method, r.URL.Path))
		return
	}
	s.mux.ServeHTTP(watched, r)
}

func plainPath(path string) bool {
	path += "/"
	return !strings.Contains(path[:len(path)-1], "//") && !strings.Contains(path, "/./") && !strings.Contains(path, "/../")
}

// statusOnly keeps the status that net/http would answer with, and drops its text.
type statusOnly struct {
	header http.Header
	status int
}

func (s *statusOnly) Header() http.Header         { return s.header }
func (s *statusOnly) WriteHeader(status int)      { s.status = status }
func (s *statusOnly) Write(p []byte) (int, error) { return len(p), nil }

// Listen opens the port of a node's address. It keeps to the address's IP if
// this machine has it. A host name, or an IP that belongs to a router in front
// of the machine, does not tell which interface is meant, so it takes them all.
func Listen(ctx context.Context, addr string) (net.Listener, error) {
	host, port, err := net.SplitHostPort(addr)
	if err != nil {
		return nil, err
	}
	config := net.ListenConfig{Control: controlSocket}
	config.SetMultipathTCP(false)
	if host == "localhost" || net.ParseIP(host) != nil {
		if l, err := config.Listen(ctx, "tcp", addr); !errors.Is(err, syscall.EADDRNOTAVAIL) {
			return suitingListener{l}, err
		}
	}
	l, err := config.Listen(ctx, "tcp", ":"+port)
	return suitingListener{l}, err
}

// protocols leaves out HTTP/2. Uploads on one such connection share a window: those that
// wait for room in a buffer would fill it, and those that have room would never get their bytes.
var protocols = []string{callsProtocol, "http/1.1"}

// complaints logs what net/http says of failed connections, but not of each one in a flood.
type complaints struct {
	log  *slog.Logger
	pace *rate.Limiter
}

func (c complaints) Write(line []byte) (int, error) {
	if text := strings.TrimSpace(string(line)); strings.Contains(text, "panic") || c.pace.Allow() {
		c.log.Warn(text)
	}
	return len(line), nil
}

// Serve answers requests until ctx ends, which also ends their contexts.
func (s *Server) Serve(ctx context.Context, l net.Listener) error {
	var open connections
	server := &http.Server{
		Handler:           http.HandlerFunc(s.route),
		BaseContext:       func(net.Listener) context.Context { return ctx },
		ConnContext:       open.begin,
		ConnState:         open.change,
		ReadHeaderTimeout: headerTimeout,
		MaxHeaderBytes:    maxHeader,
		IdleTimeout:       2 * IdleTimeout, // clients leave first, so none writes into a closing connection
		ErrorLog:          log.New(complaints{s.log, rate.NewLimiter(1, 100)}, "", 0),
		TLSNextProto:      map[string]func(*http.Server, *tls.Conn, http.Handler){callsProtocol: serveCalls},

		DisableGeneralOptionsHandler: true, // the lobby must hear of every request
	}
	failed := make(chan error, 1)
	port := newLobby(batch.Listener{Listener: l})
	port.serverName = s.identity.Self().Name
	go func() { failed <- server.Serve(s.identity.BulkListener(port, protocols, headerTimeout)) }()
	defer server.Close()
	select {
	case err := <-failed:
		return err
	case <-ctx.Done():
		grace, cancel := context.WithTimeout(context.Background(), shutdownGrace)
		defer cancel()
		_ = server.Shutdown(grace) // Close deals with the stragglers
		return nil
	}
}
