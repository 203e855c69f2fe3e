package spec

import (
	"strings"
	"testing"
	"time"
)

func TestAWindowThatCouldNeverBeUsedIsRefused(t *testing.T) {
	const hour = Duration(time.Hour)
	for window, want := range map[Window]string{
		{"0 2 * * *", hour}:       "",
		{"@daily", hour}:          "",
		{"", hour}:                "five fields",
		{"0 2 30 2 *", hour}:      "never open",
		{"@every 5h", hour}:       "five fields",
		{"0 2 * * *", 0}:          "at least 35m40s",
		{"0 2 * * *", hour / 2}:   "at least 35m40s",
		{"0 2 * * *", 800 * hour}: "expected up to",
	} {
		app := DefaultApp()
		app.Command, app.Hooks.BeforeRollout, app.Rollout.Window = []string{"./run"}, []string{"./migrate"}, window
		if err := app.Validate(); (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("%v gives %v, not %q", window, err, want)
		}
	}
}

func TestARolloutThatHasOutgrownItsWindowBeginsAsThatOpens(t *testing.T) {
	window, opens := Window{Cron: "0 2 * * *", For: Duration(time.Hour)}, time.Date(2030, 1, 1, 2, 0, 0, 0, time.UTC)
	if got := window.Admits(opens.Add(-time.Hour), 5*time.Hour); !got.Equal(opens) || !window.Admits(got, 5*time.Hour).Equal(opens) {
		t.Errorf("it begins at %v", got)
	}
}
