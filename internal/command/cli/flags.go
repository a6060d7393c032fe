package cli

import (
	"errors"
	"math/big"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
)

// readFlagsStrictly makes every flag read its value as people mean it, or refuse it.
func readFlagsStrictly(cmd *cobra.Command) {
	wrap := func(f *pflag.Flag) {
		switch strings.TrimPrefix(f.Value.Type(), "u") {
		case "int", "int32", "int64":
			f.Value = decimal{f.Value}
		case "duration":
			if f.Value = (withDays{f.Value}); f.DefValue == "0s" {
				f.DefValue = "0" // which the help leaves out, whatever the flag's type
			}
		}
		if _, isList := f.Value.(pflag.SliceValue); !isList && f.NoOptDefVal == "" {
			f.Value = &single{Value: f.Value}
		}
	}
	cmd.Flags().VisitAll(wrap)
	cmd.PersistentFlags().VisitAll(wrap)
	for _, sub := range cmd.Commands() {
		readFlagsStrictly(sub)
	}
}

// A single takes one value. pflag would keep the last of several, and say nothing.
type single struct {
	pflag.Value
	given *string
}

func (s *single) Set(text string) error {
	if s.given != nil && *s.given != text {
		return errors.New("it takes one value, and was already given another")
	}
	s.given = &text
	return s.Value.Set(text)
}

type withDays struct{ pflag.Value }

func (w withDays) Set(text string) error {
	d, err := clock.ParseDuration(text)
	if err != nil {
		return err
	}
	return w.Value.Set(d.String())
}

// A decimal counts in tens. Frames' numbers are often padded, and pflag takes 000012 for ten.
type decimal struct{ pflag.Value }

func (d decimal) Set(text string) error {
	n, ok := new(big.Int).SetString(text, 10)
	if !ok {
		return errors.New("it is not a decimal number")
	}
	return d.Value.Set(n.String())
}
