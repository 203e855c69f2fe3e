// Package spec reads the files that operators write.
package spec

import (
	"encoding/json"
	"fmt"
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
