package sim

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"lodestar/api"
	"lodestar/internal/cluster/agent"
	"lodestar/internal/cluster/order"
	"lodestar/internal/content/digest"
	"lodestar/internal/lab/play"
	"lodestar/internal/lab/usage"
	"lodestar/internal/platform/disk"
	"lodestar/internal/platform/units"
	"lodestar/internal/protocol/spec"
)

// The apps of a script's Commands: their specs, and what their processes do and witness.

const (
	zoneLabel = "zone"
	// overrideEnv is set only by an override, to its cluster's name.
	overrideEnv = "LAB_OVERRIDE"
)

func (r *run) isCommanded(app string) bool {
	return r.commander != nil && (usage.Other(app) != "" || app == usage.Model)
}

func inZone(zone string) map[string]string {
	if zone == "" {
		return nil
	}
	return map[string]string{zoneLabel: zone}
}

// SpecOf is what a deploy submits.
func SpecOf(deploy *usage.Given) (app spec.App, secrets spec.Secrets) {
	s := deploy.Settings
	app = spec.DefaultApp()
	if deploy.App == usage.Model {
		app.Runtime = spec.OnlyFiles
		return app, nil
	}
	if s.Uses {
		app.Uses = []string{usage.Model}
	}
	app.Env = map[string]string{play.VersionEnv: strconv.Itoa(deploy.Version)}
	app.Replicas, app.Stateful, app.Machines, app.Port = spec.Replicas(cmp.Or(s.Replicas, 1)), s.Stateful, inZone(s.Zone), s.Port
	app.Rollout.MaxUnavailable = spec.Portion(cmp.Or(s.MaxUnavailable, 1))
	app.Rollout.MaxSurge, app.Rollout.Window = spec.Portion(s.MaxSurge), windowOf(s)
	app.Rollout.MinHealthy = cmp.Or(spec.Duration(s.MinHealthy), app.Rollout.MinHealthy)
	switch {
	case s.Kubernetes:
		app.Runtime = spec.Kubernetes
	case s.Job:
		app.Job, app.Command, app.Timeout = true, appProgram.Command, spec.Duration(2*usage.SlowTime)
	default:
		app.Command, app.Health = appProgram.Command, appProgram.Health
	}
	if s.Container {
		app.Runtime, app.User = spec.Container, "app"
	}
	if s.Every > 0 && !s.WaitsOnSilence {
		app.OnSilence = spec.GiveUp
	}
	if s.Every > 0 {
		app.Schedule = spec.Schedule(fmt.Sprintf("*/%d * * * *", s.Every))
	}
	if s.Hook != "" {
		app.Hooks.BeforeRollout = appProgram.Hook
	}
	if s.Hook != "" && !s.FailsOnUnknown {
		app.Hooks.OnUnknown = spec.Continue
	}
	if s.HoldsOnFailure {
		app.Rollout.OnFailure = spec.Hold
	}
	if deploy.Needed != 0 {
		app.Needs = map[string]uint64{usage.Other(deploy.App): deploy.Needed}
	}
	if s.Discover {
		app.Discover = []string{deploy.App, usage.Other(deploy.App)}
	}
	if o := s.Override; o.Cluster != "" {
		app.Overrides = []spec.Override{{
			Clusters: []string{o.Cluster}, Env: map[string]string{overrideEnv: o.Cluster}, Replicas: spec.Replicas(o.Replicas), Machines: inZone(o.Zone),
		}}
	}
	if s.Outbox {
		app.Outbox = map[string]spec.Box{"starts": {Keep: 5}}
	}
	app.Resources = spec.Resources{Memory: units.Size(s.Memory) << 30, GPU: s.GPUs}
	if s.Furnished {
		app.Team, app.Files = "science", map[string]spec.File{"app.conf": {Text: "version $(" + play.VersionEnv + ")\n"}}
		app.Resources, app.Stop = spec.Resources{Memory: 512 << 20, CPU: 0.5}, spec.Stop{Signal: "SIGINT", Grace: spec.Duration(time.Minute)}
		app.Volumes, app.Devices, app.Capabilities = []spec.Volume{{Host: "/srv/samples"}}, []string{"/dev/ttyUSB0"}, []spec.Capability{"NET_RAW"}
	}
	if s.Restores {
		app.Restore = spec.Restore{From: outboxApp + "/" + RestoreBox, Command: appProgram.Hook}
	}
	putOnProbation(&app, s)
	if s.Secret {
		secrets = spec.Secrets{play.SecretEnv: play.Secret(deploy.App, deploy.Version)}
	}
	addComposeKeys(&app, s)
	keepErrors(&app, s)
	return app, secrets
}

// startCommanded puts a process in the log, with the data that it finds or makes.
func (r *runtime) startCommanded(in *instance) {
	c := r.run.commander
	version, _ := strconv.Atoi(in.Env[play.VersionEnv]) // the lab wrote it
	in.process = &usage.Process{
		Cluster: r.cluster, App: in.App, Machine: r.machine, Generation: in.Generation, Version: version, Release: in.Release.Short().String(),
		Once: in.Hook, Replica: in.Env[order.ReplicaVariable], From: c.now(), Good: usage.Never, Stopped: usage.Never, To: usage.Never,
		Address: in.Env[spec.ServiceVariable(usage.Other(in.App))], GPUs: strings.FieldsFunc(in.Env["LODESTAR_DEVICE_GPU"], func(r rune) bool { return r == ',' }),
		Restores: !in.Spec.Restore.IsZero(),
	}
	c.Processes, in.process.Early = append(c.Processes, in.process), c.startsEarly(r.cluster, in.App, in.Generation)
	in.process.Flaw = "a release that no deploy of its version gave this cluster"
	for _, deploy := range c.Given {
		gave := func(t api.Target) bool {
			return t.Name == r.cluster && (deploy.First || strings.HasPrefix(t.Release, in.Release.String())) // package usage judges a hotfix's
		}
		if deploy.Verb == usage.Deploy && deploy.App == in.App && deploy.Version == version && (deploy.To == usage.Never || slices.ContainsFunc(deploy.Targets, gave)) {
			in.process.Flaw, in.conduct = r.flawOf(in, deploy), deploy.Settings.Program
			if in.Hook && !in.Spec.Job {
				in.conduct = deploy.Settings.Hook
			}
		}
	}
	r.giveModel(in)
	r.beginPrintout(in)
	in.process.Data, in.process.Found = r.useDirectory(in.App)
}

// useDirectory gives a commanded app's directory, which it makes if there is none.
func (r *runtime) useDirectory(app string) (id int, found bool) {
	id, found = r.directory(app)
	if found {
		return id, true
	}
	c := r.run.commander
	c.directories++
	id, c.Unsynced[c.directories] = c.directories, true
	r.writeDirectory(app, id)
	return id, false
}

func (r *runtime) writeDirectory(app string, id int) {
	r.data().Write(&disk.Batch{Changes: []disk.Change{{Key: dataPrefix + app, Value: binary.BigEndian.AppendUint64(nil, uint64(id))}}})
	r.data().Sync(func() { delete(r.run.commander.Unsynced, id) })
}

func (r *runtime) flawOf(in *instance, deploy *usage.Given) string {
	switch {
	case !r.depot.Intact(in.Release):
		return "missing or damaged files"
	case deploy.Settings.Secret != (in.Env[play.SecretEnv] == secretOn(deploy, r.cluster)):
		return "the wrong secret"
	case in.Spec.Files[ownFile].Text != fileOn(deploy, r.cluster):
		return "another cluster's file"
	case (deploy.Settings.Override.Cluster == r.cluster) != (in.Env[overrideEnv] != ""):
		return "the wrong override"
	}
	return ""
}

// directory identifies the content of a commanded app's data directory.
func (r *runtime) directory(app string) (id int, exists bool) {
	value, exists := r.data().Get(dataPrefix + app)
	if !exists {
		return 0, false
	}
	return int(binary.BigEndian.Uint64(value)), true
}

// witnessSurvivors notes the directories that a crash has left on the disk, synced or not.
func (r *runtime) witnessSurvivors() {
	for _, app := range []string{usage.Web, usage.DB} {
		if r.run.isCommanded(app) {
			id, _ := r.directory(app)
			delete(r.run.commander.Unsynced, id)
		}
	}
}

func (r *runtime) witnessDeletion(app string, setAside bool) {
	if id, exists := r.directory(app); exists && r.run.isCommanded(app) {
		c := r.run.commander
		c.Deletions = append(c.Deletions, usage.Deletion{At: c.now(), Cluster: r.cluster, App: app, Data: id, SetAside: setAside})
	}
}

// followCommanded tells the agent how a process turns out.
func (r *runtime) followCommanded(in *instance) {
	takes := readyTime
	if in.Hook && in.conduct == usage.Slow {
		takes = max(takes, in.process.From+usage.SlowTime-r.run.now())
	}
	in.next = r.process.After(takes, func() {
		switch in.conduct {
		case usage.Fails:
			r.exit(in, "exit status 1")
		case usage.Sick:
			r.events(agent.Event{ID: in.ID, Problem: "the health check failed"})
		default:
			in.process.Good = min(in.process.Good, r.run.now())
			if in.Hook {
				r.exit(in, "")
			} else {
				r.events(agent.Event{ID: in.ID, Healthy: true, Port: cmp.Or(in.Spec.Port, 20000+r.machine)})
				r.leak(in)
			}
		}
	})
}

// containers is a further runtime, whose instances the machine's own runtime follows.
type containers struct{ *runtime }

func (containers) Watch(func(agent.Event)) []agent.Instance { return nil }
func (containers) Retain([]digest.Sum)                      {}

func (c containers) Purge(_ string, done func(error)) { c.process.Post(func() { done(nil) }) }

// kubernetes is another, whose instances stand for applied manifests.
type kubernetes struct{ containers }

func (kubernetes) Confirm(string) {}

func (k kubernetes) Withdraw(_ agent.Withdrawal, done func(string, error)) {
	k.process.After(readyTime, func() { done("", nil) })
}

var _ agent.Withdrawer = kubernetes{}

// equip gives an agent what commanded apps ask of their machines.
func (r *runtime) equip(config *agent.Config) {
	config.Labels = inZone(usage.ZoneOf(r.machine))
	config.Host = func() string { return fmt.Sprint("m", r.machine) }
	config.Runtimes[spec.Container], config.Labels[spec.Container.Label()] = containers{r}, "true"
	config.Publish = func(order.Service) {}
	if r.run.reserving {
		config.Offer = spec.Offer{Memory: usage.MachineMemory << 30, GPU: usage.GPUsOf(r.machine)}
	}
	if usage.ZoneOf(r.machine) == "odd" {
		config.Runtimes[spec.Kubernetes], config.Labels[spec.Kubernetes.Label()] = kubernetes{containers{r}}, "true"
	}
}
