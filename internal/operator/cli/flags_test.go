package cli

import (
	"strconv"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

func TestEveryNumericFlagIsDecimal(t *testing.T) {
	root, found := newRoot(&terminal{}), 0
	prepare(root, new(bool))
	var visit func(command *cobra.Command)
	visit = func(command *cobra.Command) {
		command.Flags().VisitAll(func(flag *pflag.Flag) {
			if kind := flag.Value.Type(); !strings.Contains(kind, "int") && !strings.Contains(kind, "float") {
				return
			}
			found++
			for text, want := range map[string]string{"010": "10", "09": "9", "000": "0", "+7": "7", " 12\r": "12"} {
				if err := flag.Value.Set(text); err != nil || flag.Value.String() != want {
					t.Errorf("%s --%s %q gave %s, %v", command.CommandPath(), flag.Name, text, flag.Value, err)
				}
			}
			for _, text := range []string{"0x10", "0b1", "0o7", "1_0", "0x1p4", "NaN", "Inf", "", "1,5"} {
				if flag.Value.Set(text) == nil {
					t.Errorf("%s --%s took %q for %s", command.CommandPath(), flag.Name, text, flag.Value)
				}
			}
		})
		for _, child := range command.Commands() {
			visit(child)
		}
	}
	if visit(root); found < 10 {
		t.Errorf("only %d numeric flags were found", found)
	}
}

func FuzzDecimal(f *testing.F) {
	f.Add("-010")
	f.Fuzz(func(t *testing.T, text string) {
		var flags pflag.FlagSet
		got := flags.Int("n", 0, "")
		flags.VisitAll(makeDecimal)
		want, refusal := strconv.Atoi(strings.Trim(text, " \t\r\n\f"))
		if err := flags.Set("n", text); (err == nil) != (refusal == nil) || err == nil && *got != want {
			t.Errorf("%q gave %d, %v", text, *got, err)
		}
	})
}
