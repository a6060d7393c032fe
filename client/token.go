package client

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
)

// DiscoverToken finds the user's token by WLCG bearer token discovery: in
// $BEARER_TOKEN, the file $BEARER_TOKEN_FILE, $XDG_RUNTIME_DIR/bt_u$UID, then
// /tmp/bt_u$UID. It returns "" if there is none.
func DiscoverToken() (string, error) {
	token, _, err := discoverToken()
	return token, err
}

func discoverToken() (token, file string, _ error) {
	if token := strings.TrimSpace(os.Getenv("BEARER_TOKEN")); token != "" {
		return token, "", nil
	}
	for _, file := range tokenFiles() {
		data, err := os.ReadFile(file)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return "", "", fmt.Errorf("bearer token: %w", err)
		}
		if token := strings.TrimSpace(string(data)); token != "" {
			return token, file, nil
		}
	}
	return "", "", nil
}

// tokenFiles lists the files that discovery tries.
func tokenFiles() (files []string) {
	name := fmt.Sprintf("bt_u%d", os.Geteuid())
	if file := os.Getenv("BEARER_TOKEN_FILE"); file != "" {
		files = append(files, file)
	}
	if dir := os.Getenv("XDG_RUNTIME_DIR"); dir != "" {
		files = append(files, filepath.Join(dir, name))
	}
	return append(files, filepath.Join("/tmp", name))
}

// PreferUsersToken replaces the connection's token by the one that DiscoverToken finds, if it finds any.
func (conn *Connection) PreferUsersToken() error {
	token, file, err := discoverToken()
	if token != "" {
		conn.Token, conn.tokenFile, conn.tokenOfFile = token, file, token
	}
	return err
}

// A bearer gives the token for each request. If that came from a file, the file is read again each time, since
// tokens last an hour and work lasts ten. The Python client and the C++ sender have the same rules.
type bearer struct {
	file     string // empty if the token is fixed
	accepted atomic.Bool

	mu    sync.Mutex
	token string
	text  []byte // the file's, when it was last read
}

func newBearer(conn Connection) *bearer {
	b := &bearer{token: conn.Token}
	if conn.Token == conn.tokenOfFile {
		b.file = conn.tokenFile
	}
	for _, file := range tokenFiles() { // the caller may have it from DiscoverToken
		if b.file == "" && conn.Token != "" && tokenIn(readRegular(file)) == conn.Token {
			b.file = file
		}
	}
	if absolute, err := filepath.Abs(b.file); err == nil && b.file != "" {
		b.file = absolute
	}
	return b
}

// current gives the last token while the file has none, as when it is being written.
func (b *bearer) current() string {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.file == "" {
		return b.token
	}
	if text := readRegular(b.file); !bytes.Equal(text, b.text) {
		b.token, b.text = cmp.Or(tokenIn(text), b.token), text
	}
	return b.token
}

// mayBeRenewed reports whether a 401 is worth waiting out: the token has worked, so its renewal may just be late.
func (b *bearer) mayBeRenewed() bool { return b.file != "" && b.accepted.Load() }

// readRegular gives nothing for a file that cannot be read again, such as a pipe.
func readRegular(file string) (text []byte) {
	if info, err := os.Stat(file); err == nil && info.Mode().IsRegular() {
		text, _ = os.ReadFile(file)
	}
	return text
}

// tokenIn finds the token in a connection file, or in a file of its own.
func tokenIn(text []byte) string {
	var conn struct{ Token string }
	if words := strings.Fields(string(text)); len(words) == 1 && words[0][0] != '{' {
		return words[0]
	} else if json.Unmarshal(text, &conn) != nil {
		return ""
	}
	return conn.Token
}
