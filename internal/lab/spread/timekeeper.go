package spread

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"time"

	"lodestar/api"
	"lodestar/internal/cluster/crew"
	"lodestar/internal/content/digest"
	"lodestar/internal/content/release"
	"lodestar/internal/lab/artifact"
	"lodestar/internal/lab/scenario"
	"lodestar/internal/lab/stage"
	"lodestar/internal/platform/wait"
	"lodestar/internal/protocol/spec"
)

// timekeeper acts as an operator and as the cluster's crew. It loads one release
// as two apps while rollouts are on hold, and then lets each go in turn.
type timekeeper struct {
	Options
	stage      *stage.Stage
	controller *stage.Process
	began      time.Time
}

func (t timekeeper) say(news string) {
	fmt.Fprintf(t.Progress, "%6.1fs  %s\n", time.Since(t.began).Seconds(), news)
}

func (t timekeeper) run(ctx context.Context) (*Result, error) {
	if err := t.load(ctx); err != nil {
		return nil, err
	}
	t.say("the release is whole on every controller")
	alone, err := t.roll(ctx, one, 1)
	if err != nil {
		return nil, err
	}
	t.say("it runs on one machine")
	each, err := t.roll(ctx, all, t.Machines)
	if err != nil {
		return nil, err
	}
	return &Result{One: alone[0], First: each[0], Median: each[len(each)/2], Last: each[len(each)-1]}, nil
}

func (t timekeeper) load(ctx context.Context) error {
	const reason = "to be timed"
	if err := t.command(ctx, crew.Command{Verb: crew.Hold, Reason: reason}); err != nil {
		return err
	}
	id, err := t.deploy(ctx)
	if err != nil {
		return err
	}
	t.say("the release is saved")
	if err := t.stage.Carry(ctx, t.controller); err != nil {
		return err
	}
	if err := t.awaitWhole(ctx, id); err != nil {
		return err
	}
	for _, command := range []crew.Command{
		{Verb: crew.Hold, App: one, Reason: reason}, {Verb: crew.Hold, App: all, Reason: reason}, {Verb: crew.Release},
	} {
		if err := t.command(ctx, command); err != nil {
			return err
		}
	}
	return nil
}

// command repeats a command until the cluster can take it.
func (t timekeeper) command(ctx context.Context, command crew.Command) (err error) {
	if ended := wait.Until(ctx, func() bool { _, err = t.controller.Crew(ctx, command); return err == nil }); ended != nil {
		return fmt.Errorf("%w: %w", ended, err)
	}
	return nil
}

func (t timekeeper) deploy(ctx context.Context) (id digest.Sum, err error) {
	dir := t.stage.Scratch("release")
	defer os.RemoveAll(dir)
	if err := (artifact.App{Name: all, Kind: string(scenario.Model), Size: int64(t.Size)}).Version().Write(dir); err != nil {
		return id, err
	}
	files, err := release.Open(ctx, dir)
	if err != nil {
		return id, err
	}
	defer files.Close()
	client, err := t.stage.Client()
	if err != nil {
		return id, err
	}
	defer client.Close()
	for _, app := range []string{one, all} {
		wanted := spec.DefaultApp()
		wanted.Command, wanted.Replicas, wanted.Machines = []string{"sleep", "infinity"}, spec.All, map[string]string{group: app}
		submission := api.Submission{
			Action: api.Action(scenario.Deploy), App: app, Targets: api.Targets{Clusters: []string{cluster}}, RequestID: app, Spec: wanted,
		}
		if _, err := client.Deploy(ctx, submission, files, func(int64, int64) {}); err != nil {
			return id, err
		}
	}
	return files.ID(), nil
}

// awaitWhole asks each controller's depot, as its peers do.
func (t timekeeper) awaitWhole(ctx context.Context, id digest.Sum) error {
	secure, err := t.controller.LAN()
	if err != nil {
		return err
	}
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: secure}, Timeout: 10 * time.Second}
	defer client.CloseIdleConnections()
	for _, url := range t.controller.ReplicaURLs() {
		if err := wait.Until(ctx, func() bool {
			response, err := client.Head(url + "/content/v1/releases/" + id.String())
			return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
		}); err != nil {
			return fmt.Errorf("waiting for the release on %s: %w", url, err)
		}
	}
	return nil
}

// roll lifts an app's hold, and returns the seconds until each replica ran.
func (t timekeeper) roll(ctx context.Context, app string, replicas int) (seconds []float64, err error) {
	began := time.Now()
	if err := t.command(ctx, crew.Command{Verb: crew.Release, App: app}); err != nil {
		return nil, err
	}
	for len(seconds) < replicas {
		// Looking costs the controllers something, so it is done only often enough to be right to 1%.
		if !wait.For(ctx, max(20*time.Millisecond, time.Since(began)/100)) {
			return nil, fmt.Errorf("%d of %d replicas ran: %w", len(seconds), replicas, context.Cause(ctx))
		}
		status, _ := t.controller.Crew(ctx, crew.Command{Verb: crew.Look}) // the next look makes up for a failed one
		for _, shown := range status.Apps {
			for shown.Name == app && len(seconds) < shown.Healthy {
				seconds = append(seconds, time.Since(began).Seconds())
			}
		}
	}
	return seconds, nil
}
