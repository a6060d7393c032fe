package auth

import (
	"bytes"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/google/renameio/v2"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/cluster"
)

// The secrets directory. A machine needs only its own nodes' subdirectories.
//
//	ca.pem                    the authority's certificate, for clients
//	authority.pem             the same with its key; needed only by Init
//	connect.json              the addresses that clients need
//	tokens/NAME               a bearer token, for clients
//	nodes/NODE/ca.pem
//	nodes/NODE/node.pem       the node's certificate and key
//	nodes/NODE/tokens.json    the tokens' hashes and scopes
//	nodes/KEEPER/lease.key    with which a site's keepers seal leases
const (
	caFile        = "ca.pem"
	authorityFile = "authority.pem"
	connectFile   = "connect.json"
	pairFile      = "node.pem"
	hashesFile    = "tokens.json"
	leaseKeyFile  = "lease.key"
)

// The static tokens that Init makes.
const (
	AdminToken     = "admin"
	ReaderToken    = "reader"
	DetectorToken  = "detector"
	PhysicistToken = "physicist"
)

var staticTokens = []staticToken{
	{Name: AdminToken, Scopes: []Scope{Read, Write, Control, Process, Admin}},
	{Name: PhysicistToken, Scopes: []Scope{Read, Process}},
	{Name: ReaderToken, Scopes: []Scope{Read}},
	{Name: DetectorToken, Scopes: []Scope{Write, Control}},
}

// CAPath is the file by which clients recognise the cluster's nodes.
func CAPath(c *cluster.Config) string { return filepath.Join(c.Secrets, caFile) }

// ReadToken reads one of the static tokens.
func ReadToken(c *cluster.Config, name string) (string, error) {
	text, err := os.ReadFile(tokenPath(c, name))
	token := strings.TrimSpace(string(text))
	if err == nil && token == "" {
		err = fmt.Errorf("%s is empty", tokenPath(c, name))
	}
	return token, err
}

func tokenPath(c *cluster.Config, name string) string {
	return filepath.Join(c.Secrets, "tokens", name)
}
func nodeDir(c *cluster.Config, name string) string { return filepath.Join(c.Secrets, "nodes", name) }

// Init makes whatever is missing from the secrets directory, or no longer fits
// the cluster file, and lists the files that it wrote. With renew, it reissues
// every node's certificate.
func Init(c *cluster.Config, renew bool) (written []string, err error) {
	s := &secrets{config: c, now: time.Now()}
	if err := s.loadAuthority(); err != nil {
		return s.written, err
	}
	if err := s.loadTokens(); err != nil {
		return s.written, err
	}
	for _, n := range c.Nodes {
		if err := s.equip(n, renew); err != nil {
			return s.written, fmt.Errorf("node %s: %w", n.Name, err)
		}
	}
	conn := Connection(c)
	conn.CA = caFile // beside it, wherever the two are copied
	text, err := json.MarshalIndent(conn, "", "  ")
	if err == nil {
		err = s.write(filepath.Join(c.Secrets, connectFile), append(text, '\n'), 0o644)
	}
	return s.written, err
}

// Connection is how a client reaches the cluster, but for its token.
func Connection(c *cluster.Config) client.Connection {
	conn := client.Connection{CA: CAPath(c), Sites: map[string][]string{}, Streams: map[string]string{}}
	for _, n := range c.Select("", cluster.Keeper) {
		conn.Sites[n.Location] = append(conn.Sites[n.Location], "https://"+n.Addr)
	}
	for _, n := range c.Select("", cluster.Buffer) {
		for _, stream := range n.Streams {
			conn.Streams[stream] = "https://" + n.Addr
		}
	}
	return conn
}

type secrets struct {
	config    *cluster.Config
	now       time.Time
	authority tls.Certificate
	ca        []byte // the content of every caFile
	hashes    []byte // the content of every hashesFile
	written   []string
}

func (s *secrets) loadAuthority() error {
	path := filepath.Join(s.config.Secrets, authorityFile)
	pair, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		pair, err = s.newAuthority(path)
	}
	if err != nil {
		return err
	}
	if s.authority, err = tls.X509KeyPair(pair, pair); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	s.ca = encodePEM("CERTIFICATE", s.authority.Leaf.Raw)
	return s.write(CAPath(s.config), s.ca, 0o644)
}

func (s *secrets) newAuthority(path string) ([]byte, error) {
	// A second authority would split the cluster in two.
	if entries, _ := os.ReadDir(nodeDir(s.config, "")); len(entries) > 0 {
		return nil, fmt.Errorf("%s is missing, yet nodes have certificates: run this where that file is kept", path)
	}
	pair, err := sign(caTemplate(s.config, s.now), nil)
	if err != nil {
		return nil, err
	}
	return pair, s.write(path, pair, 0o600)
}

func (s *secrets) loadTokens() (err error) {
	var hashes []staticToken
	for _, t := range staticTokens {
		token, err := ReadToken(s.config, t.Name)
		if errors.Is(err, fs.ErrNotExist) {
			token = rand.Text()
			err = s.write(tokenPath(s.config, t.Name), []byte(token+"\n"), 0o600)
		}
		if err != nil {
			return err
		}
		t.SHA256 = hashToken(token)
		hashes = append(hashes, t)
	}
	s.hashes, err = json.MarshalIndent(hashes, "", "  ")
	return err
}

func (s *secrets) equip(n *cluster.Node, renew bool) error {
	dir := nodeDir(s.config, n.Name)
	if err := s.write(filepath.Join(dir, caFile), s.ca, 0o644); err != nil {
		return err
	}
	if err := s.write(filepath.Join(dir, hashesFile), s.hashes, 0o644); err != nil {
		return err
	}
	if n.Role == cluster.Keeper {
		if err := s.writeLeaseKey(dir, n.Location); err != nil {
			return err
		}
	}
	path := filepath.Join(dir, pairFile)
	roots := x509.NewCertPool()
	roots.AddCert(s.authority.Leaf)
	old, err := tls.LoadX509KeyPair(path, path)
	if !renew && err == nil && checkFit(old.Leaf, s.config, n, roots) == nil && s.now.Before(old.Leaf.NotAfter) {
		return nil
	}
	pair, err := sign(nodeTemplate(s.config, n, s.now), &s.authority)
	if err != nil {
		return err
	}
	return s.write(path, pair, 0o600)
}

// writeLeaseKey derives a site's key from the authority's, so a keeper that is added later gets the same.
func (s *secrets) writeLeaseKey(dir, site string) error {
	secret, err := x509.MarshalPKCS8PrivateKey(s.authority.PrivateKey)
	if err != nil {
		return err
	}
	key, err := hkdf.Key(sha256.New, secret, nil, "leases of "+site, sha256.Size)
	if err != nil {
		return err
	}
	return s.write(filepath.Join(dir, leaseKeyFile), key, 0o600)
}

// LoadLeaseKey reads the key that a keeper shares with the others of its site.
func LoadLeaseKey(c *cluster.Config, self *cluster.Node) ([]byte, error) {
	path := filepath.Join(nodeDir(c, self.Name), leaseKeyFile)
	key, err := os.ReadFile(path)
	if err == nil && len(key) != sha256.Size {
		err = fmt.Errorf("%s is not a key", path)
	}
	if err != nil {
		return nil, fmt.Errorf("%w (run `butterfly init`, and copy that file to this machine)", err)
	}
	return key, nil
}

// write replaces a file at one instant, unless it is already right.
func (s *secrets) write(path string, content []byte, mode fs.FileMode) error {
	if old, err := os.ReadFile(path); err == nil && bytes.Equal(old, content) {
		return nil
	}
	dir := filepath.Dir(path)
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	if err := renameio.WriteFile(path, content, mode, renameio.WithTempDir(dir)); err != nil {
		return err
	}
	s.written = append(s.written, path)
	return nil
}
