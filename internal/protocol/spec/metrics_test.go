package spec

import (
	"strings"
	"testing"

	"lodestar/internal/protocol/level"
)

func TestMetricsAreChecked(t *testing.T) {
	app := DefaultApp()
	app.Command, app.Metrics = []string{"./serve"}, Metrics{HTTP: "/metrics", Keep: []string{"requests_total"}}
	if needed, field := app.Level(); app.Validate() != nil || needed != level.Previous || field != "spec.metrics" {
		t.Errorf("it needs level %v for %q: %v", needed, field, app.Validate())
	}
	for want, spoil := range map[string]func(*App){
		"spec.metrics.http":  func(a *App) { a.Metrics.HTTP = "" },
		"list 1 to 32":       func(a *App) { a.Metrics.Keep = nil },
		"labels or patterns": func(a *App) { a.Metrics.Keep = []string{"requests_*"} },
		"Lodestar's own":     func(a *App) { a.Metrics.Keep = []string{"lodestar_app_memory_bytes"} },
		"stays up":           func(a *App) { a.Job = true },
	} {
		bad := app
		spoil(&bad)
		if err := bad.Validate(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("expected %q, not %v", want, err)
		}
	}
}
