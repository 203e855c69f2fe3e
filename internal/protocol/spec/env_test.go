package spec

import (
	"fmt"
	"maps"
	"testing"

	"lodestar/internal/protocol/level"
)

func TestReferencesInEnvAreFilledIn(t *testing.T) {
	for typed, want := range map[string]string{
		"0.0.0.0:$(PORT)": "0.0.0.0:80", "$(URL)/x": "db://a:s$(PORT)@:80/x", "$(V):/opt": "/bin:/opt", "$$(PORT)": "$(PORT)",
		"$(date) $(UNKNOWN) $PORT": "$(date) $(UNKNOWN) $PORT", "$(LODESTAR_SERVICE_DB)": "", "$(CIRCLE)": "/bin",
	} {
		app := App{Env: map[string]string{"V": typed, "URL": "db://a:$(KEY)@:$(PORT)", "CIRCLE": "$(V)"}, Sealed: map[string][]byte{"KEY": nil}}
		variables := map[string]string{"PORT": "80", "KEY": "s$(PORT)"}
		maps.Copy(variables, app.Env)
		if got := app.ExpandEnv(variables, map[string]string{"V": "/bin"}); got["V"] != want || got["KEY"] != variables["KEY"] {
			t.Errorf("%q gives %q", typed, got)
		}
	}
}

func TestValuesThatDoubleEachOtherStayBounded(t *testing.T) {
	app := App{Env: map[string]string{"V0": string(make([]byte, 1000))}}
	for n := range 60 {
		app.Env[fmt.Sprint("V", n+1)] = fmt.Sprintf("$(V%d)$(V%[1]d)", n)
	}
	if size := len(app.ExpandEnv(app.Env, nil)["V60"]); size > 16<<20 {
		t.Errorf("a value has %d bytes", size)
	}
}

func TestWhatThePreviousReleaseWouldRunOtherwiseNeedsTheTopLevel(t *testing.T) {
	for _, c := range []struct {
		app  App
		want level.Level
	}{
		{App{Env: map[string]string{"A": ":$(PORT)"}}, level.Top}, {App{Env: map[string]string{"A": "$(date)"}}, level.Previous},
		{App{Schedule: "0 0 */2 * 1"}, level.Top}, {App{Schedule: "0 0 */2 * *"}, level.Previous},
	} {
		if got, field := c.app.Level(); got != c.want {
			t.Errorf("%v %q needs %v, for %q", c.app.Env, c.app.Schedule, got, field)
		}
	}
}
