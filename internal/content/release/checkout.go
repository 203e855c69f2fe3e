package release

import (
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"lodestar/internal/content/digest"
)

// versionControl has the names under which such programs keep their own files.
// Those differ in every checkout, and hold its history and often a login.
var versionControl = []string{".git", ".hg", ".svn", ".bzr", ".jj", ".pijul", "_darcs", ".fslckout"}

func ofVersionControl(path string) bool {
	for name := range strings.SplitSeq(path, "/") {
		if slices.Contains(versionControl, name) {
			return true
		}
	}
	return false
}

// usualUmask gives the modes that a checkout's files have in a release.
const usualUmask = 0o022

// checkoutUmask is the umask under which the checkout that holds a directory was made, if one does.
func checkoutUmask(dir string) (umask uint32, found bool) {
	dir, err := filepath.Abs(dir)
	if err == nil {
		dir, err = filepath.EvalSymlinks(dir)
	}
	for below := ""; err == nil && dir != below; below, dir = dir, filepath.Dir(dir) {
		umask, found = umaskAtTop(dir)
		if found {
			break
		}
	}
	return umask, found
}

// umaskAtTop is checkoutUmask for the top of a checkout, or of a submodule.
func umaskAtTop(dir string) (umask uint32, found bool) {
	for _, name := range versionControl {
		if info, err := os.Stat(filepath.Join(dir, name)); err == nil {
			allowed := uint32(info.Mode() & fs.ModePerm)
			return 0o077 &^ (allowed | allowed&0o044>>2), true // a worktree's .git is a file
		}
	}
	return 0, false
}

// checkout has its top as a path within the artifact, or "." if it holds the artifact.
type checkout struct {
	top   string
	umask uint32
}

// checkouts takes their umasks out of the modes of the artifact at root.
type checkouts struct {
	root string
	// of has each directory that lies in a checkout, by its relative path.
	of map[string]checkout
	// opened are the entries that only their owner could read, until the checkout's umask was undone.
	opened []checkedOut
	// strict are those that a stricter umask than the checkout's may have made.
	strict []strictEntry
}

func checkoutsAt(root string) *checkouts {
	c := &checkouts{root: root, of: map[string]checkout{}}
	if umask, found := checkoutUmask(root); found {
		c.of["."] = checkout{".", umask}
	}
	return c
}

// undo gives an entry its usual mode. A directory must come before what it holds.
func (c *checkouts) undo(name string, entry *node, info fs.FileInfo) {
	before := entry.mode
	within, found := c.of[filepath.Dir(name)]
	if found {
		entry.mode = usualMode(entry.kind, entry.mode, within.umask)
	}
	if entry.kind == Dir {
		// A submodule may be checked out later, under another umask. Either may have made its top.
		if own, top := umaskAtTop(filepath.Join(c.root, name)); top {
			c.of[name], entry.mode = checkout{name, own}, usualMode(Dir, entry.mode, own)
		} else if found {
			c.of[name] = within
		}
	}
	if before&0o077 == 0 && entry.mode&0o077 != 0 {
		c.opened = append(c.opened, checkedOut{entry, name, within.top})
	}
	if found && umaskBehind(entry.mode) != 0 {
		c.strict = append(c.strict, strictEntry{checkedOut{entry, name, within.top}, info})
	}
}

// remasked is the mode that a file which was made under one umask would have under another.
// A mode that the first does not explain was chosen, as 0600 is for a key, and stays.
func remasked(mode, from, to uint32) uint32 {
	for _, asked := range []uint32{0o666, 0o777} {
		if mode == asked&^from {
			return asked &^ to
		}
	}
	return mode
}

// usualMode takes out of a mode what differs between checkouts: the umask, and what a shared directory passes on.
// A pull or a build may have had a looser umask than the checkout's. A mode that none of those gives, such as 1777, was chosen.
func usualMode(kind Kind, mode, umask uint32) uint32 {
	mode = uninherited(kind, mode)
	for _, from := range []uint32{umask, umask | usualUmask, 0o002, 0} {
		if usual := remasked(mode, from, usualUmask); usual != mode {
			return usual
		}
	}
	return mode
}

func uninherited(kind Kind, mode uint32) uint32 {
	const setGroupID = 0o2000
	if kind == Dir {
		return mode &^ setGroupID
	}
	return mode
}

// umaskOf is the one under which some entries were made. A few that others may write were chosen
// so, if more have a stricter mode. Any do, if the few may be written by everyone.
func umaskOf(entries []Entry) uint32 {
	umask := uint32(0o077)
	for _, entry := range entries {
		umask &^= entry.Mode
	}
	count := func(umask uint32) (made int) {
		for _, entry := range entries {
			if mode := uninherited(entry.Kind, entry.Mode); mode == 0o666&^umask || mode == 0o777&^umask {
				made++
			}
		}
		return made
	}
	for _, stricter := range []uint32{umask | 0o002, umask | usualUmask} {
		if made := count(stricter); made > 0 && (umask&0o002 == 0 || made >= count(umask)) {
			umask = stricter
		}
	}
	return umask
}

// DiffersOnlyByCheckout reports whether an id is that of the same files under another umask,
// and without version control's own. Archives keep their umask, and so do older releases.
func (m *Manifest) DiffersOnlyByCheckout(id digest.Sum) bool {
	entries := slices.DeleteFunc(slices.Clone(m.entries), func(e Entry) bool { return ofVersionControl(e.Path) })
	matches := func() bool { return digest.Of((&Manifest{entries: entries, chunks: m.chunks}).Encode()) == id }
	if matches() {
		return true
	}
	umask, usual := umaskOf(entries), make([]uint32, len(entries))
	for i, entry := range entries {
		usual[i] = remasked(uninherited(entry.Kind, entry.Mode), umask, usualUmask)
		if len(entries) < len(m.entries) { // it was shipped with its checkout
			usual[i] = usualMode(entry.Kind, entry.Mode, umask)
		}
	}
	return slices.ContainsFunc([]uint32{usualUmask, 0o002, 0o027, 0o007, 0o077, 0}, func(other uint32) bool {
		for i := range entries {
			entries[i].Mode = remasked(usual[i], usualUmask, other)
		}
		return matches()
	})
}
