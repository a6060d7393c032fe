package node_test

import (
	"context"
	"crypto/tls"
	"fmt"
	"maps"
	"net"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/buffer"
	"github.com/halcyon-daq/butterfly/internal/command/local"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/keeper"
	"github.com/halcyon-daq/butterfly/internal/node"
	"github.com/halcyon-daq/butterfly/internal/store"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

const accessTable = "testdata/access.txt"

// tokenScopes repeats docs/security.md.
var tokenScopes = map[string][]string{
	auth.AdminToken:     {"read", "process", "write", "control", "declare", "admin"},
	auth.PhysicistToken: {"read", "process"},
	auth.ReaderToken:    {"read"},
	auth.DetectorToken:  {"write", "control", "declare"},
}

// rowsOf gives, for each route of a role, the scope or the roles that the table admits.
func rowsOf(role cluster.Role) map[string][]string {
	rows := map[string][]string{}
	for line := range strings.Lines(string(assert.Must(os.ReadFile(accessTable)))) {
		if fields := strings.Fields(line); len(fields) > 3 && fields[0] == string(role) {
			rows[fields[1]+" "+fields[2]] = fields[3:]
		}
	}
	return rows
}

// A watchedNetwork tells when its node listens, by when that has all its routes.
type watchedNetwork struct {
	wire.TCP
	listening chan struct{}
}

func (w watchedNetwork) Listen(ctx context.Context, addr string) (net.Listener, error) {
	defer close(w.listening)
	return w.TCP.Listen(ctx, addr)
}

type role = func(context.Context, *node.Node) error

// serve runs a node until the test ends, and gives whom each of its routes admits.
func serve(t *testing.T, config *cluster.Config, self *cluster.Node, run role) map[string][]string {
	env, network, ended := node.System, watchedNetwork{listening: make(chan struct{})}, make(chan error, 1)
	env.Network = network
	var server *wire.Server
	go func() {
		defer close(ended)
		ended <- node.Run(t.Context(), env, config, self.Name, func(ctx context.Context, n *node.Node) error {
			server = n.Server
			return run(ctx, n)
		})
	}()
	t.Cleanup(func() { <-ended })
	select {
	case <-network.listening:
	case err := <-ended:
		t.Fatal(err)
	}
	routes := map[string][]string{}
	for route, scope := range server.PublicRoutes() {
		if routes[route] = []string{string(scope)}; scope == auth.None {
			routes[route] = []string{"anybody"}
		}
	}
	for route, callers := range server.NodeRoutes() {
		for _, caller := range slices.Sorted(slices.Values(callers)) {
			routes[route] = append(routes[route], string(caller))
		}
	}
	return routes
}

// A caller has a token, a node's key, or neither.
type caller struct {
	name, token string
	tls         *tls.Config
	rights      []string
}

func callersOf(config *cluster.Config, to *cluster.Node) []caller {
	outside := &tls.Config{RootCAs: assert.Must(auth.LoadCA(auth.CAPath(config))), MinVersion: tls.VersionTLS13}
	callers := []caller{{name: "a stranger", tls: outside}}
	for name, scopes := range tokenScopes {
		callers = append(callers, caller{name, assert.Must(auth.ReadToken(config, name)), outside, scopes})
	}
	for _, role := range []cluster.Role{cluster.Buffer, cluster.Store, cluster.Keeper, cluster.Ledger, cluster.Worker} {
		id := assert.Must(auth.LoadIdentity(config, config.Select("", role)[0]))
		callers = append(callers, caller{name: string(role), tls: id.ClientTLS(to), rights: []string{string(role)}})
	}
	return callers
}

var wildcard = regexp.MustCompile(`\{[\w.]+\}`)

// tryForbidden asks for each route that does not admit the caller.
func (c caller) tryForbidden(t *testing.T, to *cluster.Node, rows map[string][]string) {
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: c.tls}}
	defer client.CloseIdleConnections()
	for route, admitted := range rows {
		has := func(right string) bool { return right == "anybody" || slices.Contains(c.rights, right) }
		if slices.ContainsFunc(admitted, has) {
			continue
		}
		method, path, _ := strings.Cut(strings.TrimSuffix(wildcard.ReplaceAllString(route, "1"), "{$}"), " ")
		req := assert.Must(http.NewRequestWithContext(t.Context(), method, "https://"+to.Addr+path, nil))
		if c.token != "" {
			req.Header.Set("Authorization", "Bearer "+c.token)
		}
		resp := assert.Must(client.Do(req))
		resp.Body.Close()
		if resp.StatusCode != http.StatusUnauthorized && resp.StatusCode != http.StatusForbidden {
			t.Errorf("%s gets %d for %s", c.name, resp.StatusCode, route)
		}
	}
}

func TestEveryRouteAdmitsOnlyThoseOfItsRow(t *testing.T) {
	c := assert.Must(local.Prepare(t.TempDir(), local.DefaultShape(), "butterfly"))
	defer c.Stop()
	for name, run := range map[cluster.Role]role{
		cluster.Buffer: buffer.Run, cluster.Store: store.Run, cluster.Keeper: keeper.Run,
	} {
		t.Run(string(name), func(t *testing.T) {
			self, rows := c.Config.Select("", name)[0], rowsOf(name)
			routes := serve(t, c.Config, self, run)
			for _, route := range slices.Sorted(maps.Keys(routes)) {
				if !slices.Equal(routes[route], rows[route]) {
					row := fmt.Sprint(name, " ", route, " ", strings.Join(routes[route], " "))
					t.Errorf("%s lacks the row: %s", accessTable, row)
				}
			}
			if len(rows) > len(routes) {
				t.Errorf("%s has rows that are no routes", accessTable)
			}
			for _, caller := range callersOf(c.Config, self) {
				caller.tryForbidden(t, self, rows)
			}
		})
	}
}
