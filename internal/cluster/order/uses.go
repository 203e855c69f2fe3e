package order

import (
	"maps"

	"lodestar/internal/content/digest"
	"lodestar/internal/platform/sorted"
)

// Using is the version with other releases of the Files that it uses.
func (v *Version) Using(used map[string]digest.Sum) *Version {
	if v == nil || maps.Equal(v.Spec.Used, used) {
		return v
	}
	app := v.Spec
	app.Used = used
	return NewVersion(v.Release, app, v.Restart)
}

// SameButForFiles reports whether two versions, which may be nil, have one ID once they use the same releases.
func SameButForFiles(x, y *Version) bool {
	if x == nil || y == nil {
		return x == y
	}
	return x.Using(y.Spec.Used).ID == y.ID
}

// SameFiles reports whether two versions use the same releases. One that is not known is taken to.
func SameFiles(x, y *Version) bool {
	return x == nil || y == nil || maps.Equal(x.Spec.Used, y.Spec.Used)
}

// Used lists the releases of the Files that a version uses, in order of their names.
func (v *Version) Used() []digest.Sum {
	if v == nil || len(v.Spec.Used) == 0 {
		return nil
	}
	return sorted.Values(v.Spec.Used)
}

// AppendReleases adds all those that a start of the version needs.
func (v *Version) AppendReleases(releases []digest.Sum) []digest.Sum {
	return append(append(releases, v.Release), v.Used()...)
}

// Fetch names all that a machine must have ready for the version.
func (v *Version) Fetch() Fetch {
	return Fetch{Release: v.Release, Runtime: v.Spec.Runtime, Used: v.Used()}
}

// Key is a slot's Fetch. Where no Files are used it is the release's short name, as release 2.0 has it.
func (f Fetch) Key() digest.Short {
	key := f.Release.Short()
	for _, used := range f.Used {
		key += used.Short()
	}
	return key
}
