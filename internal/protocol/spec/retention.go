package spec

import (
	"cmp"
	"fmt"
	"time"

	"lodestar/internal/platform/yamlfile"
)

const (
	day                     = Duration(24 * time.Hour)
	mostRetained            = 1000
	leastUnused, mostUnused = Duration(time.Hour), 36500 * day
)

// Retention says what the ground keeps beyond what its sites need. A zero field stands for its default.
type Retention struct {
	// Releases is how many of each app's latest are kept.
	Releases int `yaml:"releases" json:"releases,omitempty" cbor:"1,keyasint,omitempty"`
	// Unused is how long they stay once no site wants the app.
	Unused Duration `yaml:"unused" json:"unused,omitempty" cbor:"2,keyasint,omitempty"`
}

// DefaultRetention applies where a fleet file says nothing.
var DefaultRetention = Retention{Releases: 10, Unused: 30 * day}

// Or fills in the zero fields from another.
func (r Retention) Or(other Retention) Retention {
	return Retention{cmp.Or(r.Releases, other.Releases), cmp.Or(r.Unused, other.Unused)}
}

// Check is for one with no default left to fill in. It reports a mistake as a yamlfile.Field.
func (r Retention) Check() error {
	switch {
	case r.Releases < 1 || r.Releases > mostRetained:
		return yamlfile.Field("retention.releases", "expected 1 to %d, not %d", mostRetained, r.Releases)
	case r.Unused < leastUnused || r.Unused > mostUnused:
		return yamlfile.Field("retention.unused", "expected 1h to %dd, not %v", mostUnused/day, r.Unused)
	}
	return nil
}

func (r Retention) String() string {
	unused := r.Unused.String()
	if r.Unused%day == 0 {
		unused = fmt.Sprintf("%dd", r.Unused/day)
	}
	return fmt.Sprintf("{releases: %d, unused: %s}", r.Releases, unused)
}
