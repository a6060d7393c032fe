package cli

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"
)

func TestAPaddedNumberIsDecimal(t *testing.T) {
	for text, want := range map[string]uint32{"12": 12, "000012": 12, "09": 9, "0x10": 0, "-1": 0, "4294967296": 0} {
		var got uint32
		root, sub := &cobra.Command{Use: "root"}, &cobra.Command{Use: "sub"}
		first := sub.Flags().Uint32("first", 0, "")
		sub.Run = func(*cobra.Command, []string) { got = *first }
		root.AddCommand(sub)
		root.SetArgs([]string{"sub", "--first=" + text})
		root.SilenceErrors, root.SilenceUsage = true, true
		if code := execute(t.Context(), root); got != want || (code == ExitUsage) != (want == 0) {
			t.Errorf("%s is read as %d, with the exit code %d", text, got, code)
		}
	}
}

func TestOnlyAListMayBeGivenSeveralValues(t *testing.T) {
	for line, want := range map[string]int{
		"--input a --input b": ExitUsage, "--span 1 --span=2": ExitUsage, "--for 7d --for 1h": ExitUsage,
		"--input a --input a": 0, "--streams a --streams b": 0, "--json --json": 0, "--for 7d": 0,
	} {
		root := &cobra.Command{Use: "root", Run: func(*cobra.Command, []string) {}, SilenceUsage: true}
		root.Flags().String("input", "", "")
		root.Flags().Uint32("span", 1, "")
		root.Flags().Duration("for", 0, "")
		root.Flags().StringSlice("streams", nil, "")
		root.Flags().Bool("json", false, "")
		root.SetArgs(strings.Fields(line))
		if code := execute(t.Context(), root); code != want {
			t.Errorf("%s exits %d", line, code)
		}
	}
}
