package cli

import (
	"io"
	"reflect"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"lodestar/api"
	"lodestar/internal/platform/exit"
)

func TestTargetsAddUp(t *testing.T) {
	for _, c := range []struct {
		args []string
		want api.Targets
	}{
		{[]string{"--cluster", "a, b,", "--cluster", "c"}, api.Targets{Clusters: []string{"a", "b", "c"}}},
		{[]string{"-l", "a=1, b=2", "-l", "a=1"}, api.Targets{Labels: map[string]string{"a": "1", "b": "2"}}},
	} {
		var got api.Targets
		command := new(cobra.Command)
		bindTargets(command, &got)
		if err := command.ParseFlags(c.args); err != nil || !reflect.DeepEqual(got, c.want) {
			t.Errorf("%q: got %+v, %v", c.args, got, err)
		}
	}
}

func TestAnErrorCannotSteerTheTerminal(t *testing.T) {
	var errs strings.Builder
	if Run(t.Context(), []string{"patch", "apply", "old", "\x1b[2J", t.TempDir()}, nil, io.Discard, &errs); !strings.Contains(errs.String(), `\x1b[2J`) {
		t.Errorf("got %q", &errs)
	}
}

func TestAFlagThatWouldMeanSomethingElseIsRefused(t *testing.T) {
	t.Setenv("LODESTAR_ADDR", "")
	t.Setenv("XDG_CONFIG_HOME", t.TempDir())
	for line, says := range map[string]string{
		"queue cancel hello --cluster=":             "it is empty",
		"remove hello -l ring=main -l ring=canary":  `both "main" and "canary"`,
		"rollback hello --cluster a --to=":          "--to is empty",
		"init --out=":                               "--out is empty",
		"apply -f . --prune --set=":                 "--set is empty",
		"export mars file --journey=-3h":            "it cannot be negative",
		"remove hello -l ring":                      "not key=value",
		"token create ada --role deployer --app=":   "it is empty",
		"sso grant team --role deployer --cluster=": "it is empty",
	} {
		var errs strings.Builder
		if code := Run(t.Context(), strings.Fields(line), nil, io.Discard, &errs); code != exit.BadInput || !strings.Contains(errs.String(), says) {
			t.Errorf("%s: exit %d: %s", line, code, &errs)
		}
	}
}
