// Package scenario reads the files that describe a lab run: the fleet, its
// contact plan, the weather, the apps, what operators do, and what goes wrong.
package scenario

import (
	"slices"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/lab/emulator"
	"lodestar/internal/lab/world"
	"lodestar/internal/platform/units"
	"lodestar/internal/platform/yamlfile"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// Epoch is the fleet time at which every scenario starts.
var Epoch = world.Epoch

// Scenario is one lab run's input. Its times are offsets from Epoch.
type Scenario struct {
	Header
	Fleet   spec.Fleet
	Plan    *contact.Plan
	Weather emulator.Weather
	Ops     []Op    // in order of time
	Faults  []Fault // in order of time
	Offers  []Offer // in order of time
}

// Header is scenario.yaml.
type Header struct {
	Name string `yaml:"name"`
	Seed uint64 `yaml:"seed"`
	// Duration is how long operators act, and Drain the further time for delivery.
	Duration time.Duration `yaml:"duration"`
	Drain    time.Duration `yaml:"drain"`
	Apps     []App         `yaml:"apps"`
	// Rough marks a scenario whose faults may take most of a small cluster's
	// machines at once, so that their number says little about what is running.
	Rough bool `yaml:"rough"`
	// Standbys counts those of each cluster that has any. Only the simulator has them.
	Standbys map[string]int `yaml:"standbys"`
	// Small gives the clusters that have only 1 or 2 controllers. Each is one process with the machine of its number.
	Small map[string]int `yaml:"small"`
	// Samples has simulated machines and controllers take the logbook's, as real ones always do.
	Samples bool `yaml:"samples"`
	// Computers are what the simulator makes and applies patches on.
	Computers Computers `yaml:"computers"`
}

// Computers sizes the simulator's. What is zero has a default: 8 cores and 32 GiB on the ground, and 2 cores in a controller.
type Computers struct {
	// GroundCores and GroundMemory are those of each replica, and of each builder.
	GroundCores     int        `yaml:"groundCores"`
	GroundMemory    units.Size `yaml:"groundMemory"`
	ControllerCores int        `yaml:"controllerCores"`
}

// End is when the run stops at the latest.
func (h *Header) End() time.Duration { return h.Duration + h.Drain }

// App returns the app of that name, or nil.
func (h *Header) App(name string) *App {
	for i := range h.Apps {
		if h.Apps[i].Name == name {
			return &h.Apps[i]
		}
	}
	return nil
}

// AppKind sets the layout of an app's files.
type AppKind string

// The kinds of app.
const (
	Binary AppKind = "binary" // mostly compiled code
	Tree   AppKind = "tree"   // many small files
	Model  AppKind = "model"  // weights or data
	Image  AppKind = "image"  // a large shared base and a small binary
)

// App is one app. All its versions have the same size.
type App struct {
	Name     string     `yaml:"name"`
	Size     units.Size `yaml:"size"`
	Kind     AppKind    `yaml:"kind"`
	Replicas int        `yaml:"replicas"`
	// Preinstalled lists the clusters that run version 0 at the start.
	Preinstalled []string `yaml:"preinstalled"`
	// Hotfix is its spec.rollout.hotfix. Only the simulator plays that.
	Hotfix spec.Hotfix `yaml:"hotfix"`
}

// OpKind is what an operator does.
type OpKind string

// The kinds of op.
const (
	Deploy   OpKind = "deploy"
	Rollback OpKind = "rollback"
	Remove   OpKind = "remove"
)

// Op is one line of ops.jsonl.
type Op struct {
	// Line counts ops from 1.
	Line     int              `yaml:"-"`
	At       time.Duration    `yaml:"at"`
	Operator string           `yaml:"operator"`
	Kind     OpKind           `yaml:"op"`
	App      string           `yaml:"app"`
	Clusters []string         `yaml:"clusters"`
	Priority message.Priority `yaml:"priority"`

	// The rest is for deploys. An app's versions run 1, 2, 3 and so on.
	Version int `yaml:"version"`
	// Change is the fraction of the bytes that is new since the version before.
	Change float64 `yaml:"change"`
	// BuiltOn, if it is set, is the older version that Change is made to.
	BuiltOn  *int `yaml:"builtOn"`
	Broken   bool `yaml:"broken"` // it fails its health check
	Required bool `yaml:"required"`
	// Abandon deploys version 0 again, to free an app that waits for a decision.
	Abandon bool `yaml:"abandon"`
	// Secret gives the app one, which it checks.
	Secret bool `yaml:"secret"`
	// Staged is how long after At it may begin.
	Staged time.Duration `yaml:"staged"`
	// If PausedFor is set, the simulator's operator pauses it PausedAfter it is saved.
	PausedAfter time.Duration `yaml:"pausedAfter"`
	PausedFor   time.Duration `yaml:"pausedFor"`

	// Hotfix gives a deploy or a rollback --hotfix: running, unless the deploy has a Change. The simulator's
	// operator then makes that change to the release that each cluster runs, too.
	Hotfix bool `yaml:"hotfix"`
	// Waves are the clusters that go first, in order. The others come last.
	Waves [][]string `yaml:"waves"`
	// Purge makes a removal delete the app's data.
	Purge bool `yaml:"purge"`
}

// Validate checks what an op can get wrong by itself.
func (op *Op) Validate() error {
	switch {
	case op.Kind != Deploy && op.Kind != Rollback && op.Kind != Remove:
		return yamlfile.Field("op", "%q is not deploy, rollback or remove", op.Kind)
	case len(op.Clusters) == 0:
		return yamlfile.Field("clusters", "at least one is needed")
	case len(slices.Compact(slices.Sorted(slices.Values(op.Clusters)))) < len(op.Clusters):
		return yamlfile.Field("clusters", "one is listed twice")
	case !(op.Change >= 0 && op.Change <= 1):
		return yamlfile.Field("change", "%v is not a fraction from 0 to 1", op.Change)
	case op.Broken && op.Required:
		return yamlfile.Field("broken", "a deploy cannot be both broken and required")
	case op.Kind != Deploy && (op.Version != 0 || op.Change != 0 || op.Broken || op.Required || op.Abandon):
		return yamlfile.Field("op", "only a deploy has version, change, broken, required or abandon")
	case op.Kind != Deploy && (op.Secret || op.Staged != 0 || op.PausedFor != 0):
		return yamlfile.Field("op", "only a deploy has secret, staged or pausedFor")
	case op.Hotfix && (op.Kind == Remove || op.Abandon):
		return yamlfile.Field("hotfix", "only a rollback or the deploy of a new version has one")
	case op.BuiltOn != nil && (*op.BuiltOn < 0 || *op.BuiltOn >= op.Version):
		return yamlfile.Field("builtOn", "it must be a version before the deploy's own")
	case op.Purge && op.Kind != Remove:
		return yamlfile.Field("purge", "only a removal has it")
	case op.Abandon && (op.Version != 0 || op.Change != 0):
		return yamlfile.Field("abandon", "it deploys version 0, so it takes no version or change")
	}
	return nil
}

// Parent is the version that a deploy's Change is made to.
func (op *Op) Parent() int {
	if op.BuiltOn != nil {
		return *op.BuiltOn
	}
	return op.Version - 1
}

// MayHaveHotfix reports whether an op is given a hotfix, or its app's file lets the ground give it one.
func (s *Scenario) MayHaveHotfix(op *Op) bool {
	return op.Hotfix || op.Priority == message.Urgent && op.Kind != Remove && s.App(op.App).Hotfix == spec.OnRunning
}

// WithHotfixes gives every urgent deploy and rollback a hotfix. Its second generation gets a priority.
func (s *Scenario) WithHotfixes(second message.Priority) *Scenario {
	s = new(*s)
	s.Ops = slices.Clone(s.Ops)
	for i, op := range s.Ops {
		if op.Priority == message.Urgent && op.Kind != Remove && !op.Abandon {
			s.Ops[i].Hotfix, s.Ops[i].Priority = true, second
		}
	}
	return s
}

// Cluster returns the cluster of that name, or nil.
func (s *Scenario) Cluster(name string) *spec.Cluster {
	for i := range s.Fleet.Clusters {
		if s.Fleet.Clusters[i].Name == name {
			return &s.Fleet.Clusters[i]
		}
	}
	return nil
}

// OverQuota reports whether the ground must refuse an op.
func (s *Scenario) OverQuota(op *Op) bool {
	size := s.App(op.App).Size
	return op.Kind == Deploy && slices.ContainsFunc(op.Clusters, func(name string) bool { return size > s.Cluster(name).Quota })
}

// Deploys lists each app's deploys, so that element i makes version i+1.
func (s *Scenario) Deploys() map[string][]*Op {
	deploys := map[string][]*Op{}
	for i := range s.Ops {
		if op := &s.Ops[i]; op.Kind == Deploy && !op.Abandon {
			deploys[op.App] = append(deploys[op.App], op)
		}
	}
	return deploys
}
