package auth

import (
	"bytes"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/google/renameio/v2"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/base/statefile"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

// The secrets directory. A machine needs only its own nodes' subdirectories.
//
//	ca.pem                    the authority's certificate, for clients
//	authority.pem             the same with its key; needed only by Init
//	connect.json              the addresses that clients need
//	issued.json               the serial of the latest certificate or token under each name
//	unused                    there until a cluster has been founded with these credentials; see founding.go
//	tokens/NAME               a bearer token, for clients
//	nodes/NODE/ca.pem
//	nodes/NODE/node.pem       the node's certificate and key
//	nodes/KEEPER/issued.json  a copy, by which a keeper knows what `revoke` means by a name
//	nodes/NODE/issued.json    for a buffer or a store, a copy as old as its certificate; see Identity.Doubt
//	nodes/KEEPER/lease.key    the key of leases' MACs, which a site's keepers share
//	nodes/BUFFER/streams      those that it may take before it has heard from the cluster; see streams.go
const (
	caFile        = "ca.pem"
	authorityFile = "authority.pem"
	connectFile   = "connect.json"
	pairFile      = "node.pem"
	issuedFile    = "issued.json"
	leaseKeyFile  = "lease.key"
	streamsFile   = "streams"
	unusedFile    = "unused"
)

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
// the cluster file, and lists the files that it wrote. With renew, it reissues the
// named credentials (NODE or token:NAME), or every node's if none is named.
func Init(c *cluster.Config, renew bool, names ...string) (written []string, err error) {
	for _, name := range names {
		token, isToken := strings.CutPrefix(name, TokenPrefix)
		if c.Node(name) == nil && (!isToken || staticScopes[token] == nil) {
			return nil, fmt.Errorf("the cluster has no node or token named %q", name)
		}
	}
	s := &secrets{config: c, now: time.Now()}
	if err := s.loadAuthority(renew); err != nil {
		return s.written, err
	}
	list, err := readIssued(filepath.Join(c.Secrets, issuedFile))
	if err != nil {
		return s.written, err
	}
	s.issued, s.replaced = list.Serials, list.Replaced
	wiped := s.isRenamed()
	if wiped {
		if err := s.write(unusedPath(c), nil, 0o644); err != nil {
			return s.written, err
		}
	}
	for _, name := range slices.Sorted(maps.Keys(staticScopes)) {
		// A wipe forgets which tokens were revoked. These two are revoked only once they have been replaced.
		mayBeRevoked := wiped && name != AdminToken && name != DetectorToken
		if err := s.issueToken(name, mayBeRevoked || renew && slices.Contains(names, TokenPrefix+name)); err != nil {
			return s.written, fmt.Errorf("token %s: %w", name, err)
		}
		if wiped { // an earlier release noted no replacements
			s.replaced[TokenPrefix+name] = s.issued[TokenPrefix+name] - 1
		}
	}
	if err := s.initStreams(); err != nil {
		return s.written, err
	}
	for _, n := range c.Nodes {
		if err := s.issueNodeSecrets(n, renew && (len(names) == 0 || slices.Contains(names, n.Name))); err != nil {
			return s.written, fmt.Errorf("node %s: %w", n.Name, err)
		}
	}
	if err := s.writeIssued(); err != nil {
		return s.written, err
	}
	conn := Connection(c)
	conn.CA = caFile // beside it, wherever the two are copied
	err = s.write(filepath.Join(c.Secrets, connectFile), statefile.JSON(conn), 0o644)
	return s.written, err
}

// Connection is how a client reaches the cluster, but for its token.
func Connection(c *cluster.Config) client.Connection {
	conn := client.Connection{CA: CAPath(c), Sites: map[string][]string{}, Streams: map[string]string{}}
	for _, n := range c.Select("", cluster.Keeper) {
		conn.Sites[n.Location] = append(conn.Sites[n.Location], "https://"+n.Addr)
	}
	conn.Standbys = map[string][]string{}
	for stream, takers := range c.Takers() {
		conn.Streams[stream] = "https://" + takers[0].Addr
		for _, n := range takers[1:] {
			conn.Standbys[stream] = append(conn.Standbys[stream], "https://"+n.Addr)
		}
	}
	return conn
}

type secrets struct {
	config    *cluster.Config
	now       time.Time
	authority tls.Certificate
	ca        []byte  // the content of every caFile
	issued    Serials // also of nodes that have left, whose names may be used again
	replaced  Serials // see issuedList
	written   []string
}

// isRenamed reports whether the nodes' certificates were issued under another name of the cluster, as before a wipe.
func (s *secrets) isRenamed() bool {
	return slices.ContainsFunc(s.config.Nodes, func(n *cluster.Node) bool {
		path := filepath.Join(nodeDir(s.config, n.Name), pairFile)
		old, err := tls.LoadX509KeyPair(path, path)
		return err == nil && !slices.Contains(old.Leaf.Subject.Organization, s.config.Name)
	})
}

func (s *secrets) loadAuthority(mustExist bool) error {
	path := filepath.Join(s.config.Secrets, authorityFile)
	pair, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) && mustExist {
		return fmt.Errorf("%s is missing, so there is nothing to renew: check `secrets` in the cluster file, and run this where that file is kept", path)
	}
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
	if err := s.write(unusedPath(s.config), nil, 0o644); err != nil {
		return nil, err
	}
	pair, err := sign(caTemplate(s.config, s.now), nil)
	if err != nil {
		return nil, err
	}
	return pair, s.write(path, pair, 0o600)
}

// nextSerial is above every earlier one. It is the time if that is higher still, so
// that serials go on rising after the directory has been restored from a backup.
func (s *secrets) nextSerial(name string) int64 {
	serial := s.now.UnixMicro()
	for _, earlier := range s.issued {
		serial = max(serial, earlier+1)
	}
	s.issued[name] = serial
	return serial
}

// IssueTime is about when the credential with a serial was issued, for people to read.
func IssueTime(serial int64) time.Time { return time.UnixMicro(serial).UTC().Truncate(time.Second) }

const issuedVersion = 2

type issuedList struct {
	Version int     `json:"version"`
	Serials Serials `json:"serials"`
	// Replaced has the serial up to which each token has been replaced. A founding revokes those.
	Replaced Serials `json:"replaced,omitempty"`
}

// readIssued takes a missing file for an empty list.
func readIssued(path string) (issuedList, error) {
	list := issuedList{Serials: Serials{}, Replaced: Serials{}}
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return list, nil
	}
	if err == nil {
		err = json.Unmarshal(text, &list)
	}
	if err == nil && (list.Version != issuedVersion || list.Serials == nil || list.Replaced == nil) {
		err = fmt.Errorf("it has version %d, and this build reads lists of version %d", list.Version, issuedVersion)
	}
	if err != nil {
		return issuedList{}, fmt.Errorf("reading %s: %w", path, err)
	}
	return list, nil
}

func (s *secrets) writeIssued() error {
	dirs := []string{s.config.Secrets}
	for _, keeper := range s.config.Select("", cluster.Keeper) {
		dirs = append(dirs, nodeDir(s.config, keeper.Name))
	}
	for _, dir := range dirs {
		if err := s.writeIssuedIn(dir); err != nil {
			return err
		}
	}
	return nil
}

func (s *secrets) writeIssuedIn(dir string) error {
	return s.write(
		filepath.Join(dir, issuedFile),
		statefile.JSON(issuedList{issuedVersion, s.issued, s.replaced}),
		0o644,
	)
}

// keep notes a credential that need not be issued again.
func (s *secrets) keep(c Credential) { s.issued[c.Name] = max(s.issued[c.Name], c.Serial) }

// issueToken writes a static token, unless the one that is there is sound and is not to be renewed.
// An admin's token from an earlier release keeps its serial, and gains a key.
func (s *secrets) issueToken(name string, renew bool) error {
	old, err := os.ReadFile(tokenPath(s.config, name))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	token := strings.TrimSpace(string(old))
	credential, err := verifyToken(token, s.authority.Leaf)
	if !renew && err == nil && credential.Name == TokenPrefix+name {
		s.keep(credential)
	} else {
		issuedBefore := s.issued[TokenPrefix+name] != 0 || err == nil
		serial := s.nextSerial(TokenPrefix + name)
		if issuedBefore {
			s.replaced[TokenPrefix+name] = serial - 1
		}
		token, err = signToken(name, serial, &s.authority)
	}
	if err == nil && name == AdminToken && !strings.Contains(token, keyMark) {
		token, err = withAdminKey(token, &s.authority)
	}
	if err != nil {
		return err
	}
	return s.write(tokenPath(s.config, name), []byte(token+"\n"), 0o600)
}

// issueNodeSecrets writes the files that one node needs. It keeps a certificate that still fits, unless that is to be renewed.
func (s *secrets) issueNodeSecrets(n *cluster.Node, renew bool) error {
	dir := nodeDir(s.config, n.Name)
	if err := s.write(filepath.Join(dir, caFile), s.ca, 0o644); err != nil {
		return err
	}
	if n.Role == cluster.Keeper {
		if err := s.writeLeaseKey(dir, n.Location); err != nil {
			return err
		}
	}
	if old := s.fittingCertificate(n); !renew && old != nil && s.now.Before(old.NotAfter) {
		s.keep(Credential{n.Name, old.SerialNumber.Int64()})
		return nil
	}
	pair, err := sign(nodeTemplate(s.config, n, s.nextSerial(n.Name), s.now), &s.authority)
	if err != nil {
		return err
	}
	if n.Role == cluster.Buffer || n.Role == cluster.Store {
		if err := s.writeIssuedIn(dir); err != nil {
			return err
		}
	}
	return s.write(filepath.Join(dir, pairFile), pair, 0o600)
}

// fittingCertificate is the one that a node has been issued, if that fits the cluster file, or nil.
func (s *secrets) fittingCertificate(n *cluster.Node) *x509.Certificate {
	path, roots := filepath.Join(nodeDir(s.config, n.Name), pairFile), x509.NewCertPool()
	roots.AddCert(s.authority.Leaf)
	old, err := tls.LoadX509KeyPair(path, path)
	if err != nil || checkFit(old.Leaf, s.config, n, roots) != nil {
		return nil
	}
	return old.Leaf
}

// writeLeaseKey derives a site's key from the authority's, so a keeper that is added later gets the same.
func (s *secrets) writeLeaseKey(dir, site string) error {
	secret := assert.Must(x509.MarshalPKCS8PrivateKey(s.authority.PrivateKey))
	key := assert.Must(hkdf.Key(sha256.New, secret, nil, "leases of "+site, sha256.Size))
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
