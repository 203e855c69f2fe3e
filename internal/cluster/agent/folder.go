package agent

import (
	"maps"
	"slices"
	"strings"
)

// Folder is an app's data directory, or one of its image's volumes. Each may be a disk of its
// own, so each is judged alone: files in one say nothing of another.
type Folder struct {
	// Identity tells it from another that is later made or mounted at its path. It is 0 if there is none.
	Identity uint32
	Files    bool
}

// DataFolder is the data directory's name among an app's folders.
const DataFolder = ""

// usedFolder is what a replica last had at one path. It is kept among the data's tags.
type usedFolder struct {
	Folder
	// missed is set once the Folder has been found gone. Files that then appear in its place may be a restore that is under way.
	missed bool
	// former is the Identity of an earlier one in which the replica left files. When data
	// is copied to a new disk, the original shows again if that disk fails to mount over it.
	former uint32
}

// gone reports whether a replica would lack its data if it started on what was found.
func (u usedFolder) gone(found Folder) bool {
	if u.Identity == 0 || found.Identity == u.Identity {
		return false
	}
	missing, outdated := found.Identity == 0, found.Identity == u.former
	return missing || outdated || u.missed || u.emptied(found)
}

func (u usedFolder) emptied(found Folder) bool { return u.Files && !found.Files }

// accept returns the note of a replica that goes on with what was found.
func (u usedFolder) accept(found Folder) usedFolder {
	if u.Files && found.Identity != u.Identity {
		u.former = u.Identity
	}
	return usedFolder{Folder: found, former: u.former}
}

// A folder's tags are named by the app, one of these, and the folder.
const (
	contentsTag = "@contents"
	formerTag   = "@former"
)

// A contentsTag has the Identity between these bits.
const (
	filesBit  = 1
	missedBit = 1 << 33
)

func (u usedFolder) contents() uint64 {
	tag := uint64(u.Identity) << 1
	if u.Files {
		tag |= filesBit
	}
	if u.missed {
		tag |= missedBit
	}
	return tag
}

// usedFolders are a replica's, by name.
type usedFolders map[string]usedFolder

func readFolders(app string, tags map[string]uint64) usedFolders {
	folders := usedFolders{}
	for key, tag := range tags {
		if name, ok := strings.CutPrefix(key, app+contentsTag); ok {
			used := folders[name]
			used.Identity, used.Files, used.missed = uint32(tag>>1), tag&filesBit != 0, tag&missedBit != 0
			folders[name] = used
		} else if name, ok := strings.CutPrefix(key, app+formerTag); ok {
			used := folders[name]
			used.former = uint32(tag)
			folders[name] = used
		}
	}
	return folders
}

func (s *slot) tagFolder(name string, used usedFolder) {
	before := s.data.had[name]
	if s.data.had == nil {
		s.data.had = usedFolders{}
	}
	if s.data.had[name] = used; used.former != before.former {
		s.agent.config.Tags.Set(s.app+formerTag+name, uint64(used.former))
	}
	if used.contents() != before.contents() {
		s.agent.config.Tags.Set(s.app+contentsTag+name, used.contents())
	}
}

// forgetFolders follows a change in whose the data is, after which whatever is there next is accepted.
func (s *slot) forgetFolders() {
	for _, name := range slices.Sorted(maps.Keys(s.data.had)) {
		left := s.data.had[name].accept(Folder{})
		if s.Purge {
			left = usedFolder{}
		}
		s.tagFolder(name, left)
	}
}
