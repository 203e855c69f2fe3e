// Package demo is a short tour of Lodestar on a built-in fleet.
package demo

import (
	"context"
	"embed"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"lodestar/internal/lab/live"
	"lodestar/internal/lab/scenario"
	"lodestar/internal/platform/exit"
)

// Speed makes the trip to Mars and back take about nine seconds.
const Speed = 300

//go:embed hello
var files embed.FS

// Scenario is the tour's fleet, which the manual also uses.
func Scenario() (*scenario.Scenario, error) { return scenario.Load("practice") }

// act is one generation of the example app.
type act struct {
	story string
	// greeting is what greeting.txt holds. Without one, the app cannot start.
	greeting string
	command  string
	outcome  exit.Code
}

const deploy = "deploy -f app.yaml --cluster mars"

var acts = []act{
	{"Deploy an app. The command returns once the ground has saved it, long before Mars can know.", "Hello, Mars", deploy, exit.Done},
	{"Upgrade it. The machines change over one at a time.", "Hello again, Mars", deploy, exit.Done},
	{"Ship a release that lacks a file. The cluster tries it and turns back by itself, since asking would take 44 minutes.", "", deploy, exit.Failed},
	{"Roll back to the first release. That is a new generation too, and it goes ahead of routine work.", "", "rollback hello --cluster mars --to 1", exit.Done},
}

// Tour deploys, upgrades, breaks and rolls back the example app, by the same
// commands that an operator would type. It leaves the app's files in Dir/hello.
func Tour(ctx context.Context, fleet live.Fleet, out io.Writer) error {
	t := tour{fleet: fleet, out: out, dir: filepath.Join(fleet.Dir, "hello")}
	example, err := fs.Sub(files, "hello")
	if err != nil {
		return err
	}
	if err := os.CopyFS(t.dir, example); err != nil {
		return err
	}
	fmt.Fprintf(out, "%d real processes are up: three ground replicas, an orbiter 22 light-minutes away,\n", len(fleet.Processes))
	fmt.Fprintf(out, "and a cluster each on Mars and the Moon. Their time runs %v times as fast as yours.\n", fleet.Clock.Speed)
	for i, act := range acts {
		if err := t.play(ctx, act, i+1); err != nil {
			return err
		}
	}
	t.tell("The ground keeps every generation and its outcome.")
	return errors.Join(t.run(ctx, "history hello", exit.Done), t.greet(acts[0].greeting))
}

type tour struct {
	fleet live.Fleet
	out   io.Writer
	dir   string
}

func (t tour) play(ctx context.Context, act act, generation int) error {
	t.tell(act.story)
	if err := t.greet(act.greeting); err != nil {
		return err
	}
	if err := t.run(ctx, act.command, exit.Done); err != nil {
		return err
	}
	if err := t.run(ctx, "status", exit.Done); err != nil {
		return err
	}
	return t.run(ctx, fmt.Sprintf("wait hello --generation %d --timeout 3m", generation), act.outcome)
}

func (t tour) tell(story string) {
	elapsed := t.fleet.Clock.Now().Sub(t.fleet.Clock.Epoch)
	fmt.Fprintf(t.out, "\n[T+%d:%02d] %s\n", elapsed/time.Hour, elapsed/time.Minute%60, story)
}

func (t tour) greet(greeting string) error {
	path := filepath.Join(t.dir, "files", "greeting.txt")
	if greeting == "" {
		return os.RemoveAll(path)
	}
	return os.WriteFile(path, []byte(greeting+"\n"), 0o644)
}

func (t tour) run(ctx context.Context, command string, expected exit.Code) error {
	fmt.Fprintf(t.out, "\n  $ lodestar %s\n", command)
	output, err := t.fleet.Lodestar(ctx, t.dir, strings.Fields(command)...)
	for line := range strings.Lines(output) {
		fmt.Fprint(t.out, "  ", line)
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	if code := exit.CodeOf(err); code != expected {
		return fmt.Errorf("'lodestar %s' exited with %d, not %d", command, code, expected)
	}
	return nil
}
