package release

import "slices"

// AsInstalled is the release with the modes that its files get on a machine.
// None is set-user-id or set-group-id. Its owner can read each, and whoever can
// read a directory can enter it: tools that set one mode on everything leave that out.
func (m *Manifest) AsInstalled() (*Manifest, error) { return m.withModes(Entry.installedMode) }

// AsShared is the release with the modes that it has for the apps that use it: anyone may read it, and nobody may write.
func (m *Manifest) AsShared() (*Manifest, error) { return m.withModes(Entry.sharedMode) }

func (m *Manifest) withModes(modeOf func(Entry) uint32) (*Manifest, error) {
	if !slices.ContainsFunc(m.entries, func(e Entry) bool { return modeOf(e) != e.Mode }) {
		return m, nil
	}
	entries := slices.Clone(m.entries)
	for i := range entries {
		entries[i].Mode = modeOf(entries[i])
	}
	return New(entries)
}

func (e Entry) sharedMode() uint32 {
	switch {
	case e.Kind == Dir, e.Kind == File && e.Mode&0o111 != 0:
		return 0o555
	case e.Kind == File:
		return 0o444
	}
	return e.Mode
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
