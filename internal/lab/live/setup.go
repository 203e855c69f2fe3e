package live

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"lodestar/internal/cluster/crew"
	"lodestar/internal/lab/stage"
	"lodestar/internal/node/config"
	"lodestar/internal/platform/wait"
	"lodestar/internal/protocol/message"
)

// longestSetUp bounds a run's preparation.
const longestSetUp = time.Hour

// setUp starts the fleet and installs its first apps, before the scenario's
// time begins. Nobody knows how long that takes, so the nodes are told an early
// time, and start again once every host is ready and the true one is known.
func (r *run) setUp(whole context.Context, o *operators) error {
	ctx, cancel := context.WithTimeoutCause(whole, longestSetUp, fmt.Errorf("the fleet was not ready within %v", longestSetUp))
	defer cancel()
	r.clock.set(time.Now().Add(longestSetUp), r.Speed)
	if r.shared() {
		r.say("waiting for all %d hosts", len(r.Hosts.Names))
	}
	present, err := r.stage.Barrier.Meet(ctx, "present")
	if err == nil {
		err = r.stage.Barrier.KeepTime(whole)
	}
	if err != nil {
		return err
	}
	early := r.clock.set(r.notBeforeStart(present.Add(longestSetUp)), r.Speed)
	if err := errors.Join(r.listen(), r.stage.SetClock(early)); err != nil {
		return err
	}
	r.say("starting %d nodes on %s", len(r.stage.Processes), r.Hosts.Names[r.Hosts.Self])
	if err := r.preinstall(ctx, o); err != nil {
		return err
	}
	if _, err := r.stage.Barrier.Meet(ctx, "installed"); err != nil {
		return err
	}
	r.stage.Stop()
	stopped, err := r.stage.Barrier.Meet(ctx, "stopped")
	if err != nil {
		return err
	}
	setting := r.clock.set(r.notBeforeStart(stopped.Add(r.restartTakes())), r.Speed)
	if err := r.stage.SetClock(setting); err != nil {
		return err
	}
	if err := stage.Start(ctx, r.stage.Processes); err != nil {
		return err
	}
	r.say("ready, %v before the start", time.Until(setting.Start).Round(time.Second/10))
	return r.stage.OpenLinks(r.clock.time, r.Speed)
}

// notBeforeStart returns t, or the start that was asked for if that is later.
func (r *run) notBeforeStart(t time.Time) time.Time {
	if t.Before(r.Start) {
		return r.Start
	}
	return t
}

// restartTakes is the time allowed for starting every node again. Every host
// works out the same. One that needs longer plays on, late.
func (r *run) restartTakes() time.Duration {
	const base, eachNode, eachHost = 2 * time.Second, 60 * time.Millisecond, 20 * time.Millisecond
	nodes, hosts := len(r.stage.Installation.Nodes()), len(r.Hosts.Names)
	return base + eachNode*time.Duration(nodes/hosts) + eachHost*time.Duration(hosts)
}

// preinstall loads each cluster from carried media, as a new site is loaded.
// The host of a cluster's first controller does that, and waits for its apps.
func (r *run) preinstall(ctx context.Context, o *operators) error {
	if err := stage.Start(ctx, r.stage.WithRole(config.Ground, config.Builder, config.Relay)); err != nil {
		return err
	}
	if err := o.preinstall(ctx); err != nil {
		return err
	}
	if _, err := r.stage.Barrier.Meet(ctx, "saved"); err != nil {
		return err
	}
	loaded := slices.DeleteFunc(r.stage.WithRole(config.Controller), func(p *stage.Process) bool {
		return p.Index != 0 || len(r.preinstalled(p.Site)) == 0
	})
	var loaders errgroup.Group
	loaders.SetLimit(4)
	for _, controller := range loaded {
		loaders.Go(func() error { return r.stage.Carry(ctx, controller) })
	}
	if err := loaders.Wait(); err != nil {
		return err
	}
	if _, err := r.stage.Barrier.Meet(ctx, "loaded"); err != nil {
		return err
	}
	if err := stage.Start(ctx, r.stage.WithRole(config.Controller, config.Agent)); err != nil {
		return err
	}
	for _, controller := range loaded {
		if err := wait.Until(ctx, func() bool { return r.preinstalledRun(ctx, controller) }); err != nil {
			return fmt.Errorf("waiting for the preinstalled apps on %s: %w", controller.Site, err)
		}
	}
	return nil
}

// preinstalled gives the replicas of each app that a cluster starts out with.
func (r *run) preinstalled(cluster string) map[string]int {
	replicas := map[string]int{}
	for _, app := range r.Scenario.Apps {
		if slices.Contains(app.Preinstalled, cluster) {
			replicas[app.Name] = min(app.Replicas, r.Scenario.Cluster(cluster).Machines)
		}
	}
	return replicas
}

// preinstalledRun asks a cluster whether all those are healthy, since they may
// be on other hosts. The answer only ends the set-up, and is no part of the record.
func (r *run) preinstalledRun(ctx context.Context, controller *stage.Process) bool {
	status, err := controller.Crew(ctx, crew.Command{Verb: crew.Look})
	awaited := r.preinstalled(controller.Site)
	for _, app := range status.Apps {
		if app.State == message.Failed.String() {
			r.stage.Fail(fmt.Errorf("%s failed: %s", app.Name, app.Note))
		}
		if app.Healthy >= awaited[app.Name] {
			delete(awaited, app.Name)
		}
	}
	return err == nil && len(awaited) == 0
}
