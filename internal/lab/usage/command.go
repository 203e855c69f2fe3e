// Package usage describes apps as people really use them, with every key of a spec and every
// command, and judges what the simulator witnessed of them.
//
// Package score measures lateness, and so needs ops whose outcomes follow from the scenario. Here
// they do not: a cancellation races its deploy, and a drain races a rollout. So each rule says only
// what may never happen, or what must hold once everything is at rest. None shares code with the system.
package usage

import (
	"cmp"
	"time"

	"lodestar/internal/lab/scenario"
	"lodestar/internal/protocol/message"
)

// The two apps. Each may need or discover the other.
const (
	Web = "web"
	DB  = "db"
)

// Model is a third, of kind Files. Web may use it.
const Model = "model"

// Other is the app that is not this one.
func Other(app string) string { return map[string]string{Web: DB, DB: Web}[app] }

// Verb is what a command does.
type Verb string

// The verbs that make a generation.
const (
	Deploy   Verb = "deploy"
	Rollback Verb = "rollback"
	Cancel   Verb = "cancel"
	Remove   Verb = "remove"
)

// The verbs that steer an app's newest generation.
const (
	Pause        Verb = "pause"
	Resume       Verb = "resume"
	NextWave     Verb = "next-wave"
	Reprioritise Verb = "reprioritise"
	Waive        Verb = "waive"
	BreakFreeze  Verb = "break-freeze"
)

// The one-off requests. The crew can give the last five too.
const (
	Restart Verb = "restart"
	Logs    Verb = "logs"
	Fetch   Verb = "fetch"
	Drain   Verb = "drain"
	Retire  Verb = "retire"
	Enlist  Verb = "enlist"
	Adopt   Verb = "adopt"
	Discard Verb = "discard"
)

// The verbs of a cluster's calendar. A freeze begins Command.Staged after it is given, and lasts Command.For.
const (
	Freeze Verb = "freeze"
	Lift   Verb = "lift"
)

// The crew's own verbs. A hold with no app is on every app.
const (
	Hold    Verb = "hold"
	Release Verb = "release"
	Revert  Verb = "revert"
)

// The faults whose victims are chosen as they are played.
const (
	// Strike inflicts Command.Fault on one machine.
	Strike Verb = "strike"
	// LoseDisks empties every node of a cluster but the machines that are out of reach.
	LoseDisks Verb = "lose-disks"
)

// Command.Machine is a number, or one of these.
const (
	// Host is the first machine in reach with an instance of the command's app.
	Host = -1
	// Away is the first machine that is out of reach.
	Away = -2
	// Doubted is the first machine whose data of the app is in doubt.
	Doubted = -3
)

// Command is one thing that an operator or a crew does.
type Command struct {
	At       time.Duration
	Verb     Verb
	App      string   `json:",omitempty"`
	Clusters []string `json:",omitempty"`
	Crew     bool     `json:",omitempty"`
	Machine  int      `json:",omitempty"`
	// Searches gives a Logs a pattern and a time.
	Searches bool `json:",omitempty"`
	// SwitchedOff is said of a machine that is retired.
	SwitchedOff bool `json:",omitempty"`

	// Version names a deploy's release and environment. Deploys with the same one differ only in
	// settings that restart nothing.
	Version  int      `json:",omitempty"`
	Settings Settings `json:",omitzero"`
	// Back counts the app's saved deploys from the latest, which is 1. A rollback goes to that
	// one, and a deploy takes its release.
	Back int `json:",omitempty"`
	// Running is a deploy's --release running, and LastGood a rollback's --to last-good.
	Running  bool `json:",omitempty"`
	LastGood bool `json:",omitempty"`
	// Leads marks a deploy of DB or Model that is saved in one change with the next command, a deploy of Web that needs or uses it.
	Leads bool `json:",omitempty"`
	// Applied marks a deploy that is saved as a change by itself.
	Applied bool `json:",omitempty"`
	// Hotfix is --hotfix running.
	Hotfix   bool             `json:",omitempty"`
	Purge    bool             `json:",omitempty"`
	Required bool             `json:",omitempty"`
	Abandon  bool             `json:",omitempty"`
	Priority message.Priority `json:",omitempty"`
	// Staged is how long after At the generation may begin.
	Staged time.Duration `json:",omitempty"`
	// Canaries go first, each in a wave of its own.
	Canaries []string `json:",omitempty"`
	Manual   bool     `json:",omitempty"`
	Tolerate int      `json:",omitempty"`
	// BreakFreeze is --break-freeze, and Lifts the ID of the freeze that a Lift ends.
	BreakFreeze bool   `json:",omitempty"`
	Lifts       uint64 `json:",omitempty"`

	Fault scenario.FaultKind `json:",omitempty"`
	For   time.Duration      `json:",omitempty"`
}

// All is replicas: all.
const All = -1

// Conduct is how a simulated instance, hook or run turns out.
type Conduct string

// The kinds of conduct. An instance with none is healthy, and a spec whose hook has none has no hook.
const (
	Quick Conduct = "quick"
	Slow  Conduct = "slow"  // it succeeds after SlowTime
	Fails Conduct = "fails" // it exits with an error
	Sick  Conduct = "sick"  // it stays up, and is never healthy
	Leaks Conduct = "leaks" // each instance exits at its Onset
	Errs  Conduct = "errs"  // it stays healthy, and fails its requests from its Onset
)

// SlowTime is longer than a cluster waits for a silent machine, and than a short schedule's period.
const SlowTime = 12 * time.Minute

// Settings are the keys of a spec that a deploy sets.
type Settings struct {
	Replicas int  `json:",omitempty"`
	Stateful bool `json:",omitempty"`
	// Zone is the label that a machine needs, if any.
	Zone string `json:",omitempty"`
	Port int    `json:",omitempty"`
	// Program is the conduct of the command, and Hook that of hooks.beforeRollout.
	Program        Conduct       `json:",omitempty"`
	Hook           Conduct       `json:",omitempty"`
	FailsOnUnknown bool          `json:",omitempty"`
	HoldsOnFailure bool          `json:",omitempty"`
	MaxUnavailable int           `json:",omitempty"`
	MaxSurge       int           `json:",omitempty"`
	MinHealthy     time.Duration `json:",omitempty"`
	Probation      time.Duration `json:",omitempty"`
	// Rule fails a probation on the share of requests that fail.
	Rule bool `json:",omitempty"`
	Job  bool `json:",omitempty"`
	// Every is a job's schedule, in minutes that divide an hour.
	Every          int  `json:",omitempty"`
	WaitsOnSilence bool `json:",omitempty"`
	Secret         bool `json:",omitempty"`
	// Needs asks for the other app's latest deploy.
	Needs      bool     `json:",omitempty"`
	Discover   bool     `json:",omitempty"`
	Kubernetes bool     `json:",omitempty"`
	Container  bool     `json:",omitempty"`
	Override   Override `json:",omitzero"`
	// Own gives each cluster its own value of the Secret, and but for a chart a file of its own.
	Own bool `json:",omitempty"`
	// Errors has its error lines sent in the logbook, unless it is a chart.
	Errors bool `json:",omitempty"`
	// Composed gives a Container what a converted Compose project has.
	Composed bool `json:",omitempty"`
	// Window confines its rollouts to WindowLength in each WindowPeriod.
	Window bool `json:",omitempty"`
	// GPUs is how many each instance reserves, and Memory how many GiB.
	GPUs   int `json:",omitempty"`
	Memory int `json:",omitempty"`
	// Uses is `uses: [model]`. The Program of a Model is the conduct of the instances that use it.
	Uses bool `json:",omitempty"`
	// Restores gives a stateful service a restore.
	Restores bool `json:",omitempty"`
	// Furnished sets the keys that only a real runtime acts on, such as files, resources and volumes.
	Furnished bool `json:",omitempty"`
	// Outbox has each start put a file in one.
	Outbox bool `json:",omitempty"`
}

// Override gives one cluster its own replicas or zone, and a variable.
type Override struct {
	Cluster  string
	Replicas int    `json:",omitempty"`
	Zone     string `json:",omitempty"`
}

// On gives the settings of one cluster.
func (s Settings) On(cluster string) Settings {
	if s.Override.Cluster == cluster {
		s.Replicas, s.Zone = cmp.Or(s.Override.Replicas, s.Replicas), cmp.Or(s.Override.Zone, s.Zone)
	}
	s.Replicas, s.MaxUnavailable = cmp.Or(s.Replicas, 1), cmp.Or(s.MaxUnavailable, 1)
	return s
}

// ZoneOf is a machine's label. Those of the odd zone reach Kubernetes.
func ZoneOf(machine int) string { return []string{"even", "odd"}[machine%2] }

func (s Settings) fits(machine int) bool {
	labelled := (s.Zone == "" || s.Zone == ZoneOf(machine)) && (!s.Kubernetes || ZoneOf(machine) == "odd")
	return labelled && !s.overfills(Settings{}, machine)
}

// works reports whether the command, once started, is healthy or succeeds.
func (s Settings) works() bool { return s.Program != Fails && s.Program != Sick }
