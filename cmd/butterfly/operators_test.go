package main

import (
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

// printedBy plays a command beside one keeper.
func printedBy(t *testing.T, keeper http.HandlerFunc, cmd *cobra.Command, args ...string) (string, error) {
	s, _ := sessionWith(t, keeper)
	path := filepath.Join(t.TempDir(), "connect.json")
	text, err := json.Marshal(s.conn)
	if err = errors.Join(err, os.WriteFile(path, text, 0o600)); err != nil {
		t.Fatal(err)
	}
	var out strings.Builder
	cmd.SetOut(&out)
	cmd.SetErr(io.Discard)
	cmd.SilenceUsage = true
	cmd.SetArgs(append(args, "--connect", path, "--token", "any", "--patience", "0s"))
	err = cmd.ExecuteContext(t.Context())
	return out.String(), err
}

func behindWith(answer any) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set(client.BehindHeader, "it is cut off")
		_ = json.NewEncoder(w).Encode(answer) // a failure shows at the client
	}
}

// Bug 3746.
func TestTheAdviceOnALossSparesOldDisks(t *testing.T) {
	for _, reason := range []string{"never_received", "destroyed"} {
		if got := advice(gap{state: client.Lost, reason: reason}); !strings.Contains(got, "butterfly salvage") {
			t.Errorf("the advice is %q", got)
		}
	}
}

// Bug 3748.
func TestAMapThatMayBeOldIsPrintedInDoubt(t *testing.T) {
	keeper := behindWith(client.ClusterMap{Epoch: 1, File: []byte("name: old\n")})
	out, err := printedBy(t, keeper, showClusterCommand())
	if out != "name: old\n" || !errors.Is(err, client.ErrBehind) {
		t.Errorf("cluster show prints %q, and ends with %v", out, err)
	}
	s, _ := sessionWith(t, keeper)
	if _, err := signedRequest(t.Context(), s, &cluster.Config{Secrets: t.TempDir()}); err != nil {
		t.Errorf("cluster apply does not get as far as the ledger: %v", err)
	}
	var list strings.Builder
	s, _ = sessionWith(t, behindWith([]client.Revoked{{Name: "stolen"}}))
	s.out, s.client.Patience = &list, 0
	err = listRevoked(t.Context(), s)
	if !strings.Contains(list.String(), "stolen") || !errors.Is(err, client.ErrBehind) {
		t.Errorf("revoke --list prints %q, and ends with %v", &list, err)
	}
}

// Bug 3749.
func TestDeletePromisesNoRoomThatLateFramesKeep(t *testing.T) {
	for late, want := range []string{"freed in about 1s", "its room is not freed"} {
		keeper := func(w http.ResponseWriter, _ *http.Request) {
			_ = json.NewEncoder(w).Encode(map[string]any{"run": 1, "grace_s": 0.5, "late": late}) // as above
		}
		if out, err := printedBy(t, keeper, runDeleteCommand(), "1"); !strings.Contains(out, want) {
			t.Errorf("with %d late frames, it prints %q, and ends with %v", late, out, err)
		}
	}
}
