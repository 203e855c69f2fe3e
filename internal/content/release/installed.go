package release

import "slices"

// AsInstalled is the release with the modes that its files get on a machine.
// None is set-user-id or set-group-id. Its owner can read each, and whoever can
// read a directory can enter it: tools that set one mode on everything leave that out.
func (m *Manifest) AsInstalled() (*Manifest, error) {
	if !slices.ContainsFunc(m.entries, func(e Entry) bool { return e.installedMode() != e.Mode }) {
		return m, nil
	}
	entries := slices.Clone(m.entries)
	for i := range entries {
		entries[i].Mode = entries[i].installedMode()
	}
	return New(entries)
}

func (e Entry) installedMode() uint32 {
	const setID, ownerReads, anyoneReads = 0o6000, 0o400, 0o444
	mode := e.Mode&^setID | ownerReads
	switch e.Kind {
	case File:
		return mode
	case Dir:
		return mode | mode&anyoneReads>>2
	}
	return e.Mode
}
