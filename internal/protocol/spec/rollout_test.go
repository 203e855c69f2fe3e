package spec

import (
	"strings"
	"testing"
	"time"

	"lodestar/internal/protocol/level"
)

func TestAProbationThatCouldNotWorkIsRefused(t *testing.T) {
	sound := DefaultApp()
	sound.Command, sound.Rollout.Probation = []string{"./api"}, Duration(time.Hour)
	if needed, field := sound.Level(); needed != level.Previous || field != "spec.rollout.probation" {
		t.Errorf("it needs level %v, for %q", needed, field)
	}
	sound.Metrics, sound.Rollout.FailIf = Metrics{HTTP: "/metrics", Keep: []string{"errors_total"}}, []string{"rate(errors_total[5m]) > 1"}
	if err := sound.Validate(); err != nil {
		t.Fatal(err)
	}
	for want, change := range map[string]func(*App){
		"set rollout.probation too":   func(a *App) { a.Rollout.Probation = 0 },
		"longer than the probation":   func(a *App) { a.Rollout.Probation = Duration(time.Minute) },
		"probation: expected":         func(a *App) { a.Rollout.Probation = -1 },
		"errors_total is not sampled": func(a *App) { a.Metrics = Metrics{} },
		"failIf[1]":                   func(a *App) { a.Rollout.FailIf = []string{"errors_total > 1", "errors_total >"} },
		"a job is judged by its runs": func(a *App) { a.Job, a.Metrics = true, Metrics{} },
		"a kubernetes app has none":   func(a *App) { a.Runtime, a.Command, a.Metrics = Kubernetes, nil, Metrics{} },
	} {
		app := sound
		change(&app)
		if err := app.Validate(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, not %q", err, want)
		}
	}
}

func TestASurgeThatCouldNotWorkIsRefused(t *testing.T) {
	sound := DefaultApp()
	sound.Command, sound.Rollout.MaxSurge, sound.Rollout.MaxUnavailable = []string{"./api"}, Percent(25), 0
	if err := sound.Validate(); err != nil || sound.Rollout.Batch(9) != 2 {
		t.Fatalf("got %v, and a batch of %d", err, sound.Rollout.Batch(9))
	}
	for want, change := range map[string]func(*App){
		"or set maxSurge":  func(a *App) { a.Rollout.MaxSurge = 0 },
		"up to 100%":       func(a *App) { a.Rollout.MaxSurge = Percent(101) },
		"a stateful app":   func(a *App) { a.Stateful = true },
		"a fixed port":     func(a *App) { a.Port = 80 },
		"a job":            func(a *App) { a.Job = true },
		"a kubernetes app": func(a *App) { a.Runtime, a.Command = Kubernetes, nil },
	} {
		app := sound
		change(&app)
		if err := app.Validate(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, not %q", err, want)
		}
	}
}
