package main

import (
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/halcyon-daq/butterfly/client"
)

func init() {
	cmd := &cobra.Command{
		Use:   "events",
		Short: "List what has happened in the cluster, or follow it",
		Long: `List what has happened in the cluster, or follow it: runs that were opened, ended or
settled, passes that became complete, losses, late results and changes of verdict.

With --json, each line has a cursor. Give the last one to --after, to go on from there.
It exits 4 if the log no longer has that event, so that some may have been missed.`,
		Args: cobra.NoArgs,
	}
	var query client.EventQuery
	cmd.Flags().StringVar(&query.After, "after", "", "begin behind the event with this `cursor`")
	cmd.Flags().BoolVar(&query.Follow, "follow", false, "go on with each new event")
	cmd.Flags().Func("since", "only the events from this `time` on: 2027-03-01, 2027-03-01T14:00:00Z, or 12h ago",
		func(text string) (err error) {
			query.Since, _, err = parseTime(text)
			return err
		})
	root.AddCommand(connected(cmd, func(ctx context.Context, s *session, _ []string) error {
		for e, err := range s.client.Events(ctx, query) {
			if err == nil {
				err = s.print(e, func(w io.Writer) { printEvent(w, e) })
			}
			if err != nil {
				return err
			}
		}
		return nil
	}))
}

func printEvent(w io.Writer, e client.Event) {
	text := e.Text
	if e.Topic != "" {
		text = fmt.Sprintf("%s: %s (%s, seen from %s)", strings.ToUpper(e.Level), text, e.Topic, e.Site)
	}
	if !e.LastRunning.IsZero() {
		text += ", and last ran at about " + e.LastRunning.UTC().Format(time.RFC3339)
	}
	fmt.Fprintf(w, "%s  %-15s  %s\n", e.Time.UTC().Format(time.RFC3339), e.Kind, firstLine(text))
}
