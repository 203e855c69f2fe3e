package live

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"lodestar/internal/api"
	"lodestar/internal/config"
	"lodestar/internal/lab/stage"
	"lodestar/internal/wait"
)

// longestSetUp bounds a run's preparation when no start time does.
const longestSetUp = time.Hour

// setUp starts the fleet and installs its first apps, before the scenario's
// time begins. On one host nobody knows how long that takes, so the nodes are
// told an early time, and start again once the true one is known.
func (r *run) setUp(ctx context.Context, o *operators) error {
	start := r.Start
	if !r.shared() {
		start = time.Now().Add(longestSetUp)
	}
	ctx, cancel := context.WithDeadlineCause(ctx, start, errors.New("the scenario's start time came before the fleet was ready"))
	defer cancel()
	setting := r.clock.set(start, r.Speed)
	if err := errors.Join(r.listen(), r.stage.SetClock(setting)); err != nil {
		return err
	}
	r.say("starting %d nodes on %s", len(r.stage.Processes), r.Hosts.Names[r.Hosts.Self])
	if err := r.preinstall(ctx, o); err != nil {
		return err
	}
	if !r.shared() {
		r.stage.Stop()
		setting = r.clock.set(time.Now().Add(2*time.Second+time.Duration(len(r.stage.Processes))*15*time.Millisecond), r.Speed)
		if err := r.stage.SetClock(setting); err != nil {
			return err
		}
		if err := stage.Start(ctx, r.stage.Processes); err != nil {
			return err
		}
	}
	r.say("ready, %v before the start", time.Until(setting.Start).Round(time.Second/10))
	return r.stage.OpenLinks(setting)
}

// preinstall loads each cluster from carried media, as a new site is loaded.
func (r *run) preinstall(ctx context.Context, o *operators) error {
	if err := stage.Start(ctx, r.withRole(config.Ground, config.Relay)); err != nil {
		return err
	}
	if err := o.preinstall(ctx); err != nil {
		return err
	}
	var loaders errgroup.Group
	loaders.SetLimit(4)
	for _, controller := range r.withRole(config.Controller) {
		if controller.Index == 0 {
			loaders.Go(func() error { return r.load(ctx, o.client, controller) })
		}
	}
	if err := loaders.Wait(); err != nil {
		return err
	}
	if err := stage.Start(ctx, r.withRole(config.Controller, config.Agent)); err != nil || r.shared() {
		return err
	}
	if err := wait.Until(ctx, r.preinstalledRun); err != nil {
		return fmt.Errorf("waiting for the preinstalled apps: %w", err)
	}
	return nil
}

// load exports a cluster's first apps, and imports them on one of its controllers.
func (r *run) load(ctx context.Context, client *api.Client, controller *stage.Process) error {
	cluster, apps := controller.Site, 0
	for _, app := range r.Scenario.Apps {
		if slices.Contains(app.Preinstalled, cluster) {
			apps++
		}
	}
	if apps == 0 {
		return nil
	}
	// In a shared run, other hosts submit some of them.
	for pause := time.Duration(0); wait.For(ctx, pause); pause = time.Second {
		if rows, err := client.Status(ctx, api.Query{Targets: api.Targets{Clusters: []string{cluster}}}); err == nil && len(rows) >= apps {
			break
		}
	}
	media := r.stage.Scratch(cluster + ".media")
	if _, err := r.stage.Lodestar(ctx, r.stage.Dir, "export", cluster, media); err != nil {
		return err
	}
	if _, err := r.stage.Lodestar(ctx, r.stage.Dir, "import", media, "--config", controller.Path()); err != nil {
		return err
	}
	return os.Remove(media)
}

// preinstalledRun reports whether every preinstalled replica has been witnessed.
func (r *run) preinstalledRun() bool {
	running := map[[2]string]int{}
	for _, machine := range r.withRole(config.Agent) {
		for _, process := range machine.Ear.Processes() {
			running[[2]string{machine.Site, process.App}]++
		}
	}
	for _, app := range r.Scenario.Apps {
		for _, cluster := range app.Preinstalled {
			if running[[2]string{cluster, app.Name}] < min(app.Replicas, r.Scenario.Cluster(cluster).Machines) {
				return false
			}
		}
	}
	return true
}
