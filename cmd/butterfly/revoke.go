package main

import (
	"context"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/command/cli"
)

func init() {
	cmd := &cobra.Command{
		Use:   "revoke NODE | NODE/JOB | token:NAME",
		Short: "Shut out a node's certificate, a batch job or a static token",
		Long: `Shut out a node's present certificate and all its earlier ones, at every node,
with no restart. A worker's batch jobs go with it; NODE/JOB shuts out one alone.
token:NAME does the same for a static token. It needs the admin token.

There is no undoing it, but what "butterfly init --renew NAME" issues afterwards works.
To replace a credential with no pause, issue the new one first, put it to use, and
name its file with --keep. The admin and detector tokens can only be replaced that way.

Once a name has been revoked, the same command leaves its replacement alone. It
prints the --serial with which to revoke that too.

"butterfly redo" lists a worker's results, and makes them again.

On a terminal it asks first if the cluster would lack something that it needs.`,
		Args: cobra.MaximumNArgs(1),
	}
	keep := cmd.Flags().String("keep", "", "revoke only what was issued before the node.pem or token in this `FILE`")
	serial := cmd.Flags().Int64("serial", 0, "revoke the credential with this serial `NUMBER`, and all earlier ones")
	// These three have no gain to measure, and are off because the plain command asks and then revokes. Use --dry-run to see what a revocation
	// would stop, --yes in a script that has checked that, since a revocation is for good, and --list to see earlier ones. journal/revocation.md
	// is about revocation, but not about these switches.
	dryRun := cmd.Flags().Bool("dry-run", false, "say what would be revoked, and change nothing")
	yes := cmd.Flags().BoolP("yes", "y", false, "do not ask")
	list := cmd.Flags().Bool("list", false, "list what has been revoked")
	root.AddCommand(connected(cmd, func(ctx context.Context, s *session, args []string) (err error) {
		if *list != (len(args) == 0) {
			return cli.UsageError(errors.New("give one name to revoke, or --list"))
		}
		if *list {
			return listRevoked(ctx, s)
		}
		req := client.RevokeRequest{Name: args[0], Serial: *serial, DryRun: *dryRun}
		if req.Keep, err = readKept(*keep); err != nil {
			return cli.UsageError(err)
		}
		if !*yes && !*dryRun && s.interactive() {
			if err := confirmRevoking(ctx, s, req); err != nil {
				return err
			}
		}
		outcome, err := s.client.Revoke(ctx, req)
		if err != nil {
			return err
		}
		return s.print(outcome, func(w io.Writer) { printRevocation(w, req, outcome) })
	}))
}

// readKept reads a token, or a certificate without the key beside it, which must not leave this machine.
func readKept(path string) (string, error) {
	if path == "" {
		return "", nil
	}
	text, err := os.ReadFile(path)
	if err != nil {
		return "", err
	}
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		if block.Type == "CERTIFICATE" {
			return string(pem.EncodeToMemory(block)), nil
		}
	}
	if words := strings.Fields(string(text)); len(words) == 1 {
		return words[0], nil
	}
	return "", fmt.Errorf("%s holds neither a certificate nor a token", path)
}

func confirmRevoking(ctx context.Context, s *session, req client.RevokeRequest) error {
	req.DryRun = true
	outcome, err := s.client.Revoke(ctx, req)
	if err != nil || outcome.Warning == "" || outcome.Already {
		return err
	}
	if s.confirm(ctx, outcome.Warning+"\nRevoke it?") {
		return nil
	}
	return errors.New("nothing was revoked")
}

func printRevocation(w io.Writer, req client.RevokeRequest, outcome client.Revocation) {
	verb := "is revoked"
	switch {
	case outcome.Already:
		verb = "was already revoked"
	case req.DryRun:
		verb = "would be revoked"
	}
	fmt.Fprintf(w, "%s %s: %s.\n", outcome.Name, verb, extent(outcome.Revoked))
	if outcome.Warning != "" {
		fmt.Fprintln(w, outcome.Warning)
	}
	if len(outcome.Unreached) > 0 {
		fmt.Fprintf(w, "These nodes have not confirmed it, and will hear of it when they are back: %s.\n", strings.Join(outcome.Unreached, ", "))
	}
	if req.Keep == "" && !req.DryRun && !outcome.Issued.IsZero() {
		fmt.Fprintf(w, "To issue a new credential: butterfly init --cluster FILE --renew %s\n", outcome.Name)
	}
}

func extent(r client.Revoked) string {
	if r.Issued.IsZero() {
		return "every credential of that job"
	}
	return "every credential issued up to " + r.Issued.Format(time.RFC3339)
}

func listRevoked(ctx context.Context, s *session) error {
	list, err := s.client.Revocations(ctx)
	return s.printAnswer(list, err, func(w io.Writer) {
		cli.Row(w, "NAME", "REVOKED")
		for _, r := range list {
			cli.Row(w, r.Name, extent(r))
		}
	})
}
