package cli

import (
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
