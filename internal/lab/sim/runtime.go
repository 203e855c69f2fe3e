package sim

import (
	"fmt"
	"slices"
	"strconv"
	"time"

	"lodestar/internal/cluster/agent"
	"lodestar/internal/content/digest"
	"lodestar/internal/lab/play"
	"lodestar/internal/lab/record"
	"lodestar/internal/lab/score"
	"lodestar/internal/lab/simdepot"
	"lodestar/internal/lab/usage"
	"lodestar/internal/lab/world"
	"lodestar/internal/platform/loop"
)

// How long a simulated app takes.
const (
	readyTime = time.Second // until its first health check, or the end of its hook
	stopTime  = 100 * time.Millisecond
)

// runtime is one machine's apps. They do nothing but witness their own starts.
type runtime struct {
	run       *run
	process   *world.Process
	depot     *simdepot.Depot
	folders   *folders
	cluster   string
	machine   int
	events    func(agent.Event)
	instances []*instance
	printouts []printout
}

type instance struct {
	agent.Instance
	next       loop.Timer
	stopping   bool
	adopted    bool          // by an agent that did not start it, and cannot learn its exit status
	unreadable bool          // its record is damaged, so the next agent ends it
	run        *score.JobRun // nil unless it is a job's
	witnessed  string        // its id in the record; a hook has none
	// process and conduct are set for the apps of a script's Commands.
	process  *usage.Process
	conduct  usage.Conduct
	counters counters
	// load is set for a restore's command.
	load *usage.Load
}

func (r *runtime) Watch(events func(agent.Event)) []agent.Instance {
	r.events = events
	var survivors []agent.Instance
	r.instances = slices.DeleteFunc(r.instances, func(in *instance) bool {
		if in.unreadable {
			r.witnessStop(in)
		}
		return in.unreadable
	})
	for _, in := range r.instances {
		survivors, in.adopted = append(survivors, in.Instance), true
		r.follow(in)
	}
	return survivors
}

// attach hands the machine's apps to a new agent.
func (r *runtime) attach(p *world.Process, depot *simdepot.Depot) {
	r.process, r.depot = p, depot
	r.witnessSurvivors()
}

func (r *runtime) Prepare(_ string, release digest.Sum, done func(error)) {
	r.depot.Install(release, done)
}

func (r *runtime) Start(wanted agent.Instance) {
	in := &instance{Instance: wanted}
	r.instances = append(r.instances, in)
	switch {
	case in.Restore:
		r.startRestore(in)
	case r.run.isCommanded(in.App):
		r.startCommanded(in)
	case in.Spec.Job:
		r.witnessRun(in)
	default:
		r.witness(in)
	}
	r.useData(in.App, in.Generation)
	r.fillOutbox(wanted)
	r.follow(in)
}

// follow tells the agent how an instance turns out.
func (r *runtime) follow(in *instance) {
	in.stopping = false
	if in.load != nil {
		r.followRestore(in)
		return
	}
	if in.process != nil {
		in.process.Stopped = usage.Never
		r.followCommanded(in)
		return
	}
	takes := readyTime
	if in.run != nil {
		takes = in.run.To - r.run.now()
	}
	in.next = r.process.After(takes, func() {
		switch {
		case in.run != nil && in.Env[play.BrokenEnv] != "":
			r.exit(in, "exit status 1")
		case in.Hook:
			r.exit(in, "")
		case in.Env[play.BrokenEnv] != "":
			r.events(agent.Event{ID: in.ID, Problem: "the health check failed"})
		default:
			r.events(agent.Event{ID: in.ID, Healthy: true})
		}
	})
}

func (r *runtime) witness(in *instance) {
	event := record.Event{Kind: record.Hook, T: record.Seconds(r.run.now()), Cluster: r.cluster, App: in.App, Generation: in.Generation}
	version, err := strconv.Atoi(in.Env[play.VersionEnv])
	on, right := r.run.filesOf(in.App, version, in.Release)
	r.depot.NoteRun(in.Release)
	if in.Hook && r.run.hotfixes.apps[in.App] {
		chosen := event
		chosen.Kind, chosen.Version, chosen.On = record.Chosen, version, on
		r.run.witness(chosen)
	}
	if !in.Hook {
		r.run.started++
		in.witnessed = fmt.Sprint(r.run.idPrefix, "p", r.run.started)
		event.Kind, event.ID, event.Machine, event.Version, event.On = record.Start, in.witnessed, r.machine, version, on
		event.Intact = err == nil && right && r.depot.Intact(in.Release) &&
			(in.Env[play.WantsSecretEnv] == "" || in.Env[play.SecretEnv] == play.Secret(in.App, version))
	}
	r.run.witness(event)
}

func (r *runtime) Stop(id string) {
	for _, in := range r.instances {
		if in.ID == id && !in.stopping {
			in.stopping = true
			if in.process != nil {
				in.process.Stopped = r.run.now()
			}
			in.next.Stop()
			r.process.After(stopTime, func() { r.exit(in, "terminated") })
		}
	}
}

func (r *runtime) exit(in *instance, problem string) {
	r.instances = slices.DeleteFunc(r.instances, func(other *instance) bool { return other == in })
	r.witnessStop(in)
	r.witnessCrash(in)
	r.events(agent.Event{ID: in.ID, Exited: true, Problem: problem, Lost: in.adopted})
}

// die ends every app with the machine.
func (r *runtime) die() {
	for _, in := range r.instances {
		r.witnessStop(in)
	}
	r.instances = nil
}

func (r *runtime) witnessStop(in *instance) {
	if in.process != nil {
		in.process.To = r.run.now()
	}
	if in.run != nil && r.run.now() < in.run.To {
		in.run.To, in.run.Cut = r.run.now(), true
	}
	if in.witnessed != "" {
		r.run.witness(record.Event{Kind: record.Stop, T: record.Seconds(r.run.now()), ID: in.witnessed})
	}
}

func (r *runtime) Tail(app string, _ bool, limit int, done func(tail []byte, dropped int64)) {
	tail := fmt.Appendf(nil, "%s: listening\n%s: answering its health check with 500\n", app, app)
	r.process.Post(func() { done(tail[max(0, len(tail)-limit):], 0) })
}

func (r *runtime) Purge(app string, done func(error)) {
	r.deleteData(app, func() { done(nil) })
}

func (r *runtime) Retain(releases []digest.Sum) { r.depot.RetainInstalled(releases) }
