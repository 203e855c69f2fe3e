package spec

import (
	"fmt"
	"maps"
	"testing"
	"time"
)

func TestReferencesInEnvAreFilledIn(t *testing.T) {
	for typed, want := range map[string]string{
		"0.0.0.0:$(PORT)": "0.0.0.0:80", "$(URL)/x": "db://a:s$(PORT)@:80/x", "$(V):/opt": "/bin:/opt", "$$(PORT)": "$(PORT)",
		"$(date) $(UNKNOWN) $PORT": "$(date) $(UNKNOWN) $PORT", "$(LODESTAR_SERVICE_DB)": "", "$(CIRCLE)": "/bin",
	} {
		app := App{Env: map[string]string{"V": typed, "URL": "db://a:$(KEY)@:$(PORT)", "CIRCLE": "$(V)"}, Sealed: map[string][]byte{"KEY": nil}}
		app.Derived = app.Derive()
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
	app.Derived = app.Derive()
	if size := len(app.ExpandEnv(app.Env, nil)["V60"]); size > 16<<20 {
		t.Errorf("a value has %d bytes", size)
	}
}

func TestASpecRunsAsItDidWhenItWasSaved(t *testing.T) {
	app := App{Env: map[string]string{"A": "x", "B": "$(A) $$(A)"}, Schedule: "0 0 */2 * 1"}
	tuesday := time.Date(2030, 1, 1, 12, 0, 0, 0, time.UTC)
	for derived, want := range map[Derived]string{{}: "$(A) $$(A), day 3, [env.B schedule]", app.Derive(): "x $(A), day 7, []"} {
		app.Derived = derived
		if got := fmt.Sprintf("%s, day %d, %v", app.ExpandEnv(app.Env, nil)["B"], app.NextRun(tuesday).Day(), app.Literal()); got != want {
			t.Errorf("with %+v, got %q and not %q", derived, got, want)
		}
	}
}

func TestWhatThePreviousReleaseRunsAlikeIsNotCalledLiteral(t *testing.T) {
	app := App{Env: map[string]string{"A": "$(date)"}, Schedule: "0 0 */2 * *"}
	if keys := app.Literal(); len(keys) > 0 {
		t.Errorf("got %v", keys)
	}
}
