package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"reflect"
	"strings"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/command/cli"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// A session is what a command that talks to a cluster works with.
type session struct {
	// client prefers the chosen site, and turns to the other if that does not answer.
	client *client.Client
	conn   client.Connection
	// site is the one that the user chose, or empty.
	site string
	json bool
	in   io.Reader
	// out takes the answer, and notes takes what is only for a person's eyes.
	out, notes io.Writer
}

// connected gives a command the flags that find a cluster, and runs it with a session.
func connected(cmd *cobra.Command, run func(ctx context.Context, s *session, args []string) error) *cobra.Command {
	flags := cmd.Flags()
	path := flags.String("connect", "", "the connection `file` that init or up wrote (default $BUTTERFLY_CONNECT)")
	site := flags.String("site", "", "the site to ask first (default $BUTTERFLY_SITE)")
	token := flags.String("token", "", "a bearer token (default: WLCG discovery, then the connection file's)")
	// This gives programs a form to parse; there is no gain to measure. It is off because people read text. Turn it on in scripts. No journal
	// entry is about it.
	asJSON := flags.Bool("json", false, "print JSON")
	patience := flags.Duration("patience", client.DefaultPatience, "how long to keep trying while nothing answers")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		s := &session{
			site: cmp.Or(*site, os.Getenv("BUTTERFLY_SITE")), json: *asJSON,
			in: cmd.InOrStdin(), out: cmd.OutOrStdout(), notes: cli.ForPeople(cmd.ErrOrStderr()),
		}
		if err := s.connect(cmp.Or(*path, os.Getenv("BUTTERFLY_CONNECT")), *token); err != nil {
			return cli.UsageError(err)
		}
		defer s.client.Close()
		s.client.Patience = *patience
		return withExitCode(run(cmd.Context(), s, args))
	}
	return cmd
}

func (s *session) connect(path, token string) (err error) {
	if path == "" {
		return errors.New("which cluster? Give --connect FILE, or set BUTTERFLY_CONNECT")
	}
	if s.conn, err = client.Load(path); err != nil {
		return err
	}
	if token != "" {
		s.conn.Token = token
	} else if err := s.conn.PreferUsersToken(); err != nil {
		return err
	}
	if s.client, err = client.New(s.conn, s.site); err == nil {
		s.client.AsItIs = true // a command fetches such an output, and then exits 3
	}
	return err
}

func withExitCode(err error) error {
	switch status := client.StatusOf(err); {
	case errors.Is(err, client.ErrUnreachable):
		return cli.Exit(exitUnreachable, err)
	case errors.Is(err, client.ErrIncomplete), status == http.StatusFailedDependency:
		return cli.Exit(exitUnfinished, err)
	case errors.Is(err, client.ErrRefused), status == http.StatusConflict, status == http.StatusRequestEntityTooLarge:
		return cli.Exit(exitRefused, err)
	case status == http.StatusNotFound, status == http.StatusGone:
		return cli.Exit(exitNotFound, err)
	case status == http.StatusUnauthorized, status == http.StatusForbidden:
		return cli.Exit(exitDenied, fmt.Errorf("%w; give --token, or set BEARER_TOKEN_FILE", err))
	case status == http.StatusBadRequest:
		return cli.UsageError(err)
	}
	return err
}

// onRun is for the commands whose first argument is a run.
func onRun(cmd *cobra.Command, fn func(ctx context.Context, s *session, run uint64, args []string) error) *cobra.Command {
	return connected(cmd, func(ctx context.Context, s *session, args []string) error {
		run, err := frame.ParseRun(args[0])
		if err != nil {
			return cli.UsageError(err)
		}
		return fn(ctx, s, run, args[1:])
	})
}

// parseParameters reads the values of --param.
func parseParameters(pairs []string) (map[string]string, error) {
	return parsePairs("parameter", pairs)
}

func parsePairs(what string, pairs []string) (map[string]string, error) {
	parameters := map[string]string{}
	for _, pair := range pairs {
		name, value, ok := strings.Cut(pair, "=")
		if !ok || name == "" {
			return nil, cli.UsageError(fmt.Errorf("%s %q is not NAME=VALUE", what, pair))
		}
		if !utf8.ValidString(pair) { // JSON would carry other bytes
			return nil, cli.UsageError(fmt.Errorf("%s %q is not UTF-8", what, pair))
		}
		if _, twice := parameters[name]; twice {
			return nil, cli.UsageError(fmt.Errorf("%s %q is given twice", what, name))
		}
		parameters[name] = value
	}
	return parameters, nil
}

// print writes a value as one line of JSON if that was asked for, and otherwise as forPeople does.
func (s *session) print(value any, forPeople func(w io.Writer)) error {
	return cli.Print(s.out, s.json, value, forPeople)
}

// printAnswer is print for what a keeper has answered. What one that may be behind knows is printed too, and the error stands.
func (s *session) printAnswer(value any, err error, forPeople func(w io.Writer)) error {
	if err != nil && (!errors.Is(err, client.ErrBehind) || reflect.ValueOf(value).IsZero()) {
		return err
	}
	return cmp.Or(s.print(value, forPeople), err)
}

// firstLine keeps a program's error, which may be a whole stack trace, inside its cell.
func firstLine(text string) string {
	line, _, _ := strings.Cut(text, "\n")
	return strings.ReplaceAll(line, "\t", " ")
}
