package spec

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"lodestar/internal/platform/units"
	"lodestar/internal/platform/yamlfile"
)

// OutboxVariable names the directory that holds a folder for each of an app's boxes. It is set only if there are any.
const OutboxVariable = "LODESTAR_OUTBOX"

const (
	mostBoxes, mostKept = 16, 10_000
	usualBoxLimit       = 10_000_000_000
)

// Box is the terms of one folder of an app's outbox. A zero field stands for its default.
type Box struct {
	// Keep is how many of the newest files the ground keeps. By default it keeps all, until they are discarded.
	Keep int `cbor:"1,keyasint,omitempty" yaml:"keep" json:"keep,omitempty"`
	// Within is how soon a file should be home. It only raises an alert.
	Within Duration `cbor:"2,keyasint,omitempty" yaml:"within" json:"within,omitempty"`
	// Priority is routine or bulk.
	Priority string `cbor:"3,keyasint,omitempty" yaml:"priority" json:"priority,omitempty"`
	// Limit bounds the files that a cluster has taken, and that are not yet home.
	Limit units.Size `cbor:"4,keyasint,omitempty" yaml:"limit" json:"limit,omitempty"`
}

// IsBulk reports whether its files go behind routine work.
func (b Box) IsBulk() bool { return b.Priority == "bulk" }

// Room is its Limit, or the default.
func (b Box) Room() int64 { return cmp.Or(int64(b.Limit), usualBoxLimit) }

func (a App) checkOutbox() error {
	switch {
	case len(a.Outbox) == 0:
		return nil
	case a.Runtime != Process && a.Runtime != Container:
		return yamlfile.Field("spec.outbox", "only a process or a container has one")
	case len(a.Outbox) > mostBoxes:
		return yamlfile.Field("spec.outbox", "it has %d boxes, and the limit is %d", len(a.Outbox), mostBoxes)
	case a.Env[OutboxVariable] != "":
		return yamlfile.Field("spec.env."+OutboxVariable, "Lodestar sets this variable itself")
	}
	for _, name := range slices.Sorted(maps.Keys(a.Outbox)) {
		switch box, path := a.Outbox[name], "spec.outbox."+name; {
		case CheckAppName(name) != nil:
			return yamlfile.Field(path, "a box needs a name of up to 63 lower-case letters, digits and inner hyphens")
		case box.Keep < 0 || box.Keep > mostKept:
			return yamlfile.Field(path+".keep", "expected 1 to %d, not %d; leave it out to keep every file", mostKept, box.Keep)
		case box.Within != 0 && (box.Within < Duration(time.Minute) || box.Within > mostUnused):
			return yamlfile.Field(path+".within", "expected 1m to %dd, not %v", mostUnused/day, box.Within)
		case !slices.Contains([]string{"", "routine", "bulk"}, box.Priority):
			return yamlfile.Field(path+".priority", "expected routine or bulk, not %q; files never pass urgent releases", box.Priority)
		case box.Limit < 0:
			return yamlfile.Field(path+".limit", "expected a size, such as 200GB")
		}
	}
	return nil
}
