package live

import (
	"context"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/content/release"
	"lodestar/internal/lab/play"
	"lodestar/internal/lab/scenario"
	"lodestar/internal/lab/witness"
	"lodestar/internal/platform/exit"
	"lodestar/internal/platform/wait"
	"lodestar/internal/protocol/spec"
)

// setUpDeadline is the wall time that a preinstalled instance has to become healthy.
const setUpDeadline = 3 * time.Minute

// operators submit this host's share of the apps, through the public API.
type operators struct {
	*run
	ctx    context.Context
	fail   func(error)
	client *api.Client
	// preinstalls and ops are those of this host's apps.
	preinstalls []*scenario.Op
	ops         []scenario.Op
	builds      map[string]*build
	// unanswered holds the ops whose first failure has been reported.
	unanswered sync.Map
}

// build is a version's files, which are on disk from shortly before they are
// deployed until the ground has answered.
type build struct {
	dir string
	// write writes them at its first call, and returns their witness.HashFiles.
	write func() (string, error)
}

func (r *run) newOperators(ctx context.Context, fail func(error)) (_ *operators, err error) {
	o := &operators{run: r, ctx: ctx, fail: fail, builds: map[string]*build{}}
	mine := map[string]bool{}
	for i := range r.Scenario.Apps {
		app := &r.Scenario.Apps[i]
		mine[app.Name] = r.Hosts.Owns(i)
		if !mine[app.Name] {
			continue
		}
		if len(app.Preinstalled) > 0 {
			o.preinstalls = append(o.preinstalls, play.Preinstall(app))
		}
	}
	o.ops = slices.DeleteFunc(slices.Clone(r.Scenario.Ops), func(op scenario.Op) bool { return !mine[op.App] })
	deploys := r.Scenario.Deploys()
	for _, op := range o.preinstalls {
		o.addBuild(op, nil)
	}
	for _, op := range o.ops {
		if o.Scenario.MayHaveHotfix(&op) {
			return nil, exit.BadInput.Errorf("op %d has a hotfix, which only `lab sim` plays", op.Line)
		}
		if op.Kind == scenario.Deploy {
			o.addBuild(&op, historyOf(deploys[op.App], op.Version))
		}
	}
	o.client, err = r.stage.Client()
	return o, err
}

// addBuild prepares a deploy, whose version is the outcome of some deploys.
func (o *operators) addBuild(op *scenario.Op, history []*scenario.Op) {
	dir := o.stage.Scratch(buildName(op))
	o.builds[buildName(op)] = &build{dir: dir, write: sync.OnceValues(func() (string, error) {
		if err := o.edited(op.App, history).Write(dir); err != nil {
			return "", err
		}
		return witness.HashFiles(dir)
	})}
}

func buildName(op *scenario.Op) string { return fmt.Sprintf("%s.%d", op.App, op.Line) }

// preinstall saves version 0 of the apps that start out installed.
func (o *operators) preinstall(ctx context.Context) error {
	var group errgroup.Group
	group.SetLimit(4)
	for _, op := range o.preinstalls {
		group.Go(func() error {
			for ctx.Err() == nil {
				if answer := o.attempt(op); answer.Refusal != "" {
					return fmt.Errorf("preinstalling %s: %s", op.App, answer.Refusal)
				} else if answer.Generation != 0 {
					return nil
				}
			}
			return context.Cause(ctx)
		})
	}
	return group.Wait()
}

// buildAhead writes each version just before it is due. Making up files is the
// lab's work, so it must not count as lateness; reading and uploading them does.
func (o *operators) buildAhead() {
	for _, op := range o.ops {
		if op.Kind == scenario.Deploy {
			o.clock.At(op.At-o.writingTime(op.App), func() {
				_, _ = o.builds[buildName(&op)].write() // the attempt gets the error
			})
		}
	}
}

func (o *operators) submit(op *scenario.Op, done func(play.Answer)) { done(o.attempt(op)) }

func (o *operators) attempt(op *scenario.Op) play.Answer {
	program := play.Program{
		Command: []string{o.stage.Program, "lab", "app"}, Hook: []string{o.stage.Program, "lab", "hook"},
		Health: spec.Health{HTTP: "/"},
	}
	submission := program.Submission(o.Scenario.App(op.App), op, digest.Sum{})
	if op.Kind != scenario.Deploy {
		saved, err := o.client.Submit(o.ctx, submission)
		return o.answer(op, saved, err)
	}
	if op.Version == 0 {
		// Set-up starts every instance of a host at once, which takes wall time that no scenario means.
		submission.Spec.Rollout.Deadline = spec.Duration(min(o.Speed*float64(setUpDeadline), float64(24*time.Hour)))
	}
	build := o.builds[buildName(op)]
	files, err := build.write()
	if err != nil {
		o.fail(fmt.Errorf("making version %d of %s: %w", op.Version, op.App, err))
		return play.Answer{}
	}
	submission.Spec.Env[witness.EnvRun], submission.Spec.Env[witness.EnvFiles] = o.id, files
	saved, err := o.deploy(submission, build.dir)
	answer := o.answer(op, saved, err)
	if answer != (play.Answer{}) {
		if err := os.RemoveAll(build.dir); err != nil {
			o.fail(err)
		}
	}
	return answer
}

func (o *operators) deploy(submission api.Submission, dir string) (api.Saved, error) {
	files, err := release.Open(o.ctx, dir)
	if err != nil {
		return api.Saved{}, err
	}
	defer files.Close()
	return o.client.Deploy(o.ctx, submission, files, func(int64, int64) {})
}

func (o *operators) answer(op *scenario.Op, saved api.Saved, err error) play.Answer {
	answer := play.AnswerOf(saved, err)
	if answer == (play.Answer{}) && o.ctx.Err() == nil {
		if _, said := o.unanswered.LoadOrStore(buildName(op), true); !said {
			o.say("op %d got no answer, and is tried until it does: %v", op.Line, err)
		}
		wait.For(o.ctx, 100*time.Millisecond)
	}
	return answer
}
