package spec

import (
	"encoding/json"
	"fmt"
	"strconv"
	"time"

	"lodestar/internal/platform/units"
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
