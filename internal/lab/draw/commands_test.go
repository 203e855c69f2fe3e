package draw_test

import (
	"reflect"
	"testing"

	"lodestar/internal/lab/draw"
	"lodestar/internal/lab/sim"
	"lodestar/internal/lab/usage"
	"lodestar/internal/protocol/spec"
)

// A new key of a spec fails this test until it is drawn.
func TestSeedsDrawEveryKeyAndEveryFlag(t *testing.T) {
	t.Parallel()
	set := map[string]bool{"App.Sealed": true, "App.Derived": true, "App.Signature": true, "App.Lacks": true, "App.Used": true, "App.Stamp": true, "App.Fix": true} // no file has these
	// It is true only of a dead machine, so the operator on call and an override say it as a seed plays.
	set["Command.SwitchedOff"] = true
	note := func(value any) {
		for field, v := range reflect.ValueOf(value).Fields() {
			name := reflect.TypeOf(value).Name() + "." + field.Name
			set[name] = set[name] || !v.IsZero()
		}
	}
	for seed := uint64(1); seed < 400; seed += 2 {
		drawn, err := draw.New(seed)
		if err != nil {
			t.Fatal(err)
		}
		for _, command := range drawn.Commands {
			if note(command); command.Verb != usage.Deploy {
				continue
			}
			var app spec.App
			if app, _ = sim.SpecOf(&usage.Given{Command: command, Needed: 1}); app.Validate() != nil {
				t.Errorf("seed %d draws a spec that is refused: %v", seed, app.Validate())
			}
			note(command.Settings)
			note(app)
		}
	}
	for name, drawn := range set {
		if !drawn {
			t.Errorf("no seed draws %s", name)
		}
	}
}

func TestASavedCaseOfCommandsReplaysExactly(t *testing.T) {
	t.Parallel()
	drawn, outcome, err := draw.Play(t.Context(), 1, sim.Options{})
	if err != nil {
		t.Fatal(err)
	}
	dir := t.TempDir()
	if err := drawn.Save(dir); err != nil {
		t.Fatal(err)
	}
	saved, err := draw.Load(dir)
	if err != nil {
		t.Fatal(err)
	}
	again, err := saved.Play(t.Context(), sim.Options{})
	if err != nil {
		t.Fatal(err)
	}
	if len(outcome.Usage.Processes) == 0 || outcome.Usage.Trace() != again.Usage.Trace() {
		t.Fatalf("it was\n%s\nand then\n%s", outcome.Usage.Trace(), again.Usage.Trace())
	}
}
