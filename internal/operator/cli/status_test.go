package cli

import (
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"lodestar/api"
	"lodestar/internal/platform/exit"
)

func TestStatusFitsItsWidthAndLosesNoWord(t *testing.T) {
	reason := strings.Repeat("é long reason ", 20) + strings.Repeat("x", 150)
	for _, name := range []string{"nav", strings.Repeat("n", 63)} {
		var out strings.Builder
		printStatus(&terminal{out: &out}, []api.Status{{
			App: name, Cluster: name, Desired: api.Desired{Generation: 1799140000002}, ETA: new(time.Now()),
			Observed: &api.Observed{Generation: 1799140000001, State: api.StateRunning, Replicas: 200, Overdue: true, Reason: reason},
		}})
		for line := range strings.SplitSeq(out.String(), "\n") {
			if utf8.RuneCountInString(line) > lineWidth {
				t.Errorf("too wide: %s", line)
			}
		}
		squeezed := strings.Join(strings.Fields(out.String()), "")
		for _, want := range []string{name + name, "1799140000001>1799140000002", "down0/200", "OVERDUE", strings.ReplaceAll(reason, " ", "")} {
			if !strings.Contains(squeezed, want) {
				t.Errorf("%q is not in\n%s", want, &out)
			}
		}
	}
}

func TestASecondValueForAFlagIsRefused(t *testing.T) {
	for _, line := range []string{"deploy -f a.yaml -f b.yaml --cluster x", "rollback nav --cluster x --to 1 --to 2", "deploy -f a --artifact b --artifact c"} {
		var out strings.Builder
		if code := Run(t.Context(), strings.Fields(line), nil, &out, &out); code != exit.BadInput || !strings.Contains(out.String(), "it takes one value") {
			t.Errorf("%s exited with %d: %s", line, code, &out)
		}
	}
}
