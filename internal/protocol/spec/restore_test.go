package spec

import (
	"strings"
	"testing"

	"lodestar/internal/protocol/level"
)

func TestARestoreIsChecked(t *testing.T) {
	app := DefaultApp()
	app.Command, app.Stateful, app.Restore = []string{"./serve"}, true, Restore{From: "backup/dumps", Command: []string{"./load"}}
	if needed, field := app.Level(); app.Validate() != nil || needed != level.Previous || field != "spec.restore" {
		t.Errorf("it needs level %v for %q: %v", needed, field, app.Validate())
	}
	for want, spoil := range map[string]func(*App){
		`backup/dumps, not "dumps"`: func(a *App) { a.Restore.From = "dumps" },
		`not "backup/dumps/monday"`: func(a *App) { a.Restore.From += "/monday" },
		"spec.restore.command":      func(a *App) { a.Restore.Command = nil },
		"spec.restore.timeout":      func(a *App) { a.Restore.Timeout = -1 },
		"stateful: true":            func(a *App) { a.Stateful = false },
		"a job has none":            func(a *App) { a.Job = true },
		"sets this variable itself": func(a *App) { a.Env = map[string]string{RestoreVariable: "x"} },
	} {
		bad := app
		spoil(&bad)
		if err := bad.Validate(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("expected %q, not %v", want, err)
		}
	}
}
