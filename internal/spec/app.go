// Package spec reads the files that operators write.
package spec

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"time"

	"lodestar/internal/units"
)

// App is how an app runs, with every default filled in.
type App struct {
	Runtime  Runtime           `cbor:"1,keyasint,omitempty" yaml:"runtime"  json:"runtime,omitempty"`
	Command  []string          `cbor:"2,keyasint,omitempty" yaml:"command"  json:"command,omitempty"`
	Env      map[string]string `cbor:"3,keyasint,omitempty" yaml:"env"      json:"env,omitempty"`
	Replicas Replicas          `cbor:"4,keyasint,omitempty" yaml:"replicas" json:"replicas"`
	Health   Health            `cbor:"5,keyasint,omitzero"  yaml:"health"   json:"health,omitzero"`
	Rollout  Rollout           `cbor:"6,keyasint,omitzero"  yaml:"rollout"  json:"rollout"`
	Hooks    Hooks             `cbor:"7,keyasint,omitzero"  yaml:"hooks"    json:"hooks"`
	// Port is the instances' PORT. With 0, each gets a free one.
	Port int `cbor:"8,keyasint,omitempty" yaml:"port" json:"port,omitempty"`
	// Machines are the labels that a machine needs, to run the app.
	Machines  map[string]string `cbor:"9,keyasint,omitempty" yaml:"machines" json:"machines,omitempty"`
	Resources Resources         `cbor:"10,keyasint,omitzero" yaml:"resources" json:"resources,omitzero"`
	// Stateful replicas are numbered, and each stays on its machine.
	Stateful bool `cbor:"11,keyasint,omitempty" yaml:"stateful" json:"stateful,omitempty"`
	// Needs maps other apps to the least generation that must have run on the
	// cluster before this one begins.
	Needs map[string]uint64 `cbor:"12,keyasint,omitempty" yaml:"needs" json:"needs,omitempty"`
	// Discover lists further apps whose addresses the instances are told.
	Discover []string `cbor:"13,keyasint,omitempty" yaml:"discover" json:"discover,omitempty"`
	// Overrides are resolved on the ground, by For.
	Overrides []Override `cbor:"14,keyasint,omitempty" yaml:"overrides" json:"overrides,omitempty"`
	// Sealed maps variables to secrets that only one cluster can read.
	Sealed map[string][]byte `cbor:"15,keyasint,omitempty" yaml:"-" json:"-"`
	// User is who a container runs as, in place of its image's user.
	User string `cbor:"20,keyasint,omitempty" yaml:"user" json:"user,omitempty"`
	// Team is whose share of a window the app's releases take.
	Team string `cbor:"21,keyasint,omitempty" yaml:"team" json:"team,omitempty"`
}

// DefaultApp is an app whose file sets nothing.
func DefaultApp() App {
	return App{
		Runtime:  Process,
		Replicas: 1,
		Rollout:  Rollout{MaxUnavailable: 1, MinHealthy: Duration(10 * time.Second), Deadline: Duration(5 * time.Minute), OnFailure: Revert},
		Hooks:    Hooks{OnUnknown: Fail, Timeout: Duration(30 * time.Minute)},
	}
}

// Uses lists the apps whose addresses the instances are told, in order.
func (a App) Uses() []string {
	names := slices.AppendSeq(slices.Clone(a.Discover), maps.Keys(a.Needs))
	slices.Sort(names)
	return slices.Compact(names)
}

// Override gives some clusters their own values.
type Override struct {
	// It applies to a cluster that is in Clusters, if there are any, and has all of Labels.
	Clusters []string          `cbor:"1,keyasint,omitempty" yaml:"clusters" json:"clusters,omitempty"`
	Labels   map[string]string `cbor:"2,keyasint,omitempty" yaml:"labels" json:"labels,omitempty"`
	// Env adds to the app's. The other fields replace the app's where they are set.
	Env       map[string]string `cbor:"3,keyasint,omitempty" yaml:"env" json:"env,omitempty"`
	Replicas  Replicas          `cbor:"4,keyasint,omitempty" yaml:"replicas" json:"replicas,omitempty"`
	Machines  map[string]string `cbor:"5,keyasint,omitempty" yaml:"machines" json:"machines,omitempty"`
	Resources Resources         `cbor:"6,keyasint,omitzero" yaml:"resources" json:"resources,omitzero"`
}

// For is the app as one cluster runs it. Later overrides beat earlier ones.
func (a App) For(cluster string, labels map[string]string) App {
	overrides := a.Overrides
	a.Overrides = nil
	for _, o := range overrides {
		if (len(o.Clusters) == 0 || slices.Contains(o.Clusters, cluster)) && Selects(o.Labels, labels) {
			a = a.with(o)
		}
	}
	return a
}

func (a App) with(o Override) App {
	env := map[string]string{}
	maps.Copy(env, a.Env)
	maps.Copy(env, o.Env)
	a.Env, a.Replicas = env, cmp.Or(o.Replicas, a.Replicas)
	a.Resources = Resources{Memory: cmp.Or(o.Resources.Memory, a.Resources.Memory), CPU: cmp.Or(o.Resources.CPU, a.Resources.CPU)}
	if len(o.Machines) > 0 {
		a.Machines = o.Machines
	}
	return a
}

// Selects reports whether labels has every pair of selector.
func Selects(selector, labels map[string]string) bool {
	for key, wanted := range selector {
		if value, ok := labels[key]; !ok || value != wanted {
			return false
		}
	}
	return true
}

// Resources limits one instance. Zero is no limit.
type Resources struct {
	Memory units.Size `cbor:"1,keyasint,omitempty" yaml:"memory" json:"memory,omitempty"`
	// CPU is in cores.
	CPU float64 `cbor:"2,keyasint,omitempty" yaml:"cpu" json:"cpu,omitempty"`
}

// Runtime says what runs an app's instances.
type Runtime string

// The runtimes.
const (
	Process    Runtime = "process"
	Container  Runtime = "container"
	Kubernetes Runtime = "kubernetes"
)

// Health says how to check an instance. With neither field, staying up is healthy.
type Health struct {
	// HTTP is a path on the instance's port that answers with a 2xx or 3xx status.
	HTTP string `cbor:"1,keyasint,omitempty" yaml:"http" json:"http,omitempty"`
	// Exec is a command that exits with 0.
	Exec []string `cbor:"2,keyasint,omitempty" yaml:"exec" json:"exec,omitempty"`
}

// Rollout says how instances are replaced.
type Rollout struct {
	MaxUnavailable int `cbor:"1,keyasint,omitempty" yaml:"maxUnavailable" json:"maxUnavailable"`
	// MinHealthy is how long a new instance must stay healthy before it counts.
	MinHealthy Duration `cbor:"2,keyasint,omitempty" yaml:"minHealthy" json:"minHealthy"`
	// Deadline is how long each new instance has to become healthy.
	Deadline  Duration  `cbor:"3,keyasint,omitempty" yaml:"deadline"  json:"deadline"`
	OnFailure OnFailure `cbor:"4,keyasint,omitempty" yaml:"onFailure" json:"onFailure"`
}

// OnFailure says what follows a failed rollout.
type OnFailure string

// Revert returns to the last good release. Hold leaves the instances as they are.
const (
	Revert OnFailure = "revert"
	Hold   OnFailure = "hold"
)

// Hooks are commands that run at most once per generation and cluster.
type Hooks struct {
	BeforeRollout []string  `cbor:"1,keyasint,omitempty" yaml:"beforeRollout" json:"beforeRollout,omitempty"`
	OnUnknown     OnUnknown `cbor:"2,keyasint,omitempty" yaml:"onUnknown"     json:"onUnknown"`
	Timeout       Duration  `cbor:"3,keyasint,omitempty" yaml:"timeout"       json:"timeout"`
}

// OnUnknown says what follows a hook whose machine died under it.
type OnUnknown string

// Fail fails the generation. Continue rolls it out.
const (
	Fail     OnUnknown = "fail"
	Continue OnUnknown = "continue"
)

// Replicas is a number of instances, or All.
type Replicas int

// All is one instance on every machine.
const All Replicas = -1

// UnmarshalText reads a number or "all".
func (r *Replicas) UnmarshalText(text []byte) error {
	if string(text) == "all" {
		*r = All
		return nil
	}
	count, err := strconv.Atoi(string(text))
	if err != nil || count < 1 {
		return fmt.Errorf("expected a whole number from 1 up, or all, not %q", text)
	}
	*r = Replicas(count)
	return nil
}

// MarshalJSON writes a number or "all".
func (r Replicas) MarshalJSON() ([]byte, error) {
	if r == All {
		return json.Marshal("all")
	}
	return json.Marshal(int(r))
}

// UnmarshalJSON reads what MarshalJSON wrote.
func (r *Replicas) UnmarshalJSON(data []byte) error {
	var word string
	if json.Unmarshal(data, &word) == nil {
		return r.UnmarshalText([]byte(word))
	}
	return json.Unmarshal(data, (*int)(r))
}

// Duration is a span of fleet time that is written as text, such as 1m30s.
type Duration time.Duration

func (d Duration) String() string { return time.Duration(d).String() }

// MarshalText writes the duration as Go does.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText reads a duration as users write it.
func (d *Duration) UnmarshalText(text []byte) error {
	parsed, err := units.ParseDuration(string(text))
	*d = Duration(parsed)
	return err
}
