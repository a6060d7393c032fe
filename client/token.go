package client

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

// DiscoverToken finds the user's token by WLCG bearer token discovery: in
// $BEARER_TOKEN, the file $BEARER_TOKEN_FILE, $XDG_RUNTIME_DIR/bt_u$UID, then
// /tmp/bt_u$UID. It returns "" if there is none.
func DiscoverToken() (string, error) {
	if token := strings.TrimSpace(os.Getenv("BEARER_TOKEN")); token != "" {
		return token, nil
	}
	name := fmt.Sprintf("bt_u%d", os.Geteuid())
	var paths []string
	if path := os.Getenv("BEARER_TOKEN_FILE"); path != "" {
		paths = append(paths, path)
	}
	if dir := os.Getenv("XDG_RUNTIME_DIR"); dir != "" {
		paths = append(paths, filepath.Join(dir, name))
	}
	for _, path := range append(paths, filepath.Join("/tmp", name)) {
		data, err := os.ReadFile(path)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return "", fmt.Errorf("bearer token: %w", err)
		}
		if token := strings.TrimSpace(string(data)); token != "" {
			return token, nil
		}
	}
	return "", nil
}
