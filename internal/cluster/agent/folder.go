package agent

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"lodestar/internal/content/digest"
)

// Folder is an app's data directory, or one of its image's volumes. Each may be a disk of its
// own, so each is judged alone: files in one say nothing of another.
type Folder struct {
	// Identity tells it from another that is later made or mounted at its path. It is 0 if there is none.
	Identity uint32
	Files    bool
	// Apart is set if it is on another mount than the tags, and so may be missing where they are not. It is not stored.
	Apart bool
}

// DataFolder is the data directory's name among an app's folders.
const DataFolder = ""

// unknownIdentity stands for a folder that is not to be taken for any which is found.
const unknownIdentity = 1

// OutboxDir lies among an app's volumes, and is none of its data: the files that wait there outlast a purge, and are not set aside.
const OutboxDir = "%outbox"

// usedFolder is what a replica last had at one path. It is kept among the data's tags.
type usedFolder struct {
	Folder
	// missed is set once the Folder has been found gone. Files that then appear in its place may be a restore that is under way.
	missed bool
	// vacant is set if it had no files when last seen, though Files stays set, since the running replica may yet write more.
	// An empty one in its place is then a copy of it. One that is Apart is never vacant: that could be its mount point.
	vacant bool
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
	return missing || outdated || u.missed || u.emptied(found) && !u.vacant
}

func (u usedFolder) emptied(found Folder) bool { return u.Files && !found.Files }

// replaced reports whether files that the replica had were in another folder than the one found.
func (u usedFolder) replaced(found Folder) bool { return u.Files && found.Identity != u.Identity }

// accept returns the note of a replica that goes on with what was found.
func (u usedFolder) accept(found Folder) usedFolder {
	if u.replaced(found) {
		u.former = u.Identity
	}
	return usedFolder{Folder: found, former: u.former}
}

// A folder's tags are named by the app, one of these, and the folder.
const (
	contentsTag = "@contents"
	formerTag   = "@former"
)

// A contentsTag has, from its lowest bit: Files, the Identity, missed, vacant and the owner's stamp.
const (
	filesBit   = 1
	missedBit  = 1 << 33
	vacantBit  = 1 << 34
	stampShift = 35
)

// ownerStamp ties a folder's tags to the data's age and replica. An earlier release purges
// data, and sets it aside, without knowing of them. It is never 0, which matches any owner.
func (s *slot) ownerStamp() uint64 {
	return uint64(digest.Of(fmt.Append(nil, s.DataSince, s.replica)).Short())>>stampShift | 1
}

func (u usedFolder) contents(stamp uint64) uint64 {
	if u.Identity == 0 {
		return 0
	}
	tag := uint64(u.Identity)<<1 | stamp<<stampShift
	if u.vacant {
		tag |= vacantBit
	}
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

func (u usedFolders) haveFiles() bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(u)), func(used usedFolder) bool { return used.Files })
}

// readFolders also lists, in order, those whose tags have another owner's stamp.
func readFolders(app string, tags map[string]uint64, stamp uint64) (folders usedFolders, foreign []string) {
	folders = usedFolders{}
	for key, tag := range tags {
		if name, ok := strings.CutPrefix(key, app+contentsTag); ok {
			used := folders[name]
			used.Identity, used.Files, used.missed, used.vacant = uint32(tag>>1), tag&filesBit != 0, tag&missedBit != 0, tag&vacantBit != 0
			folders[name] = used
			if tag>>stampShift != 0 && tag>>stampShift != stamp {
				foreign = append(foreign, name)
			}
		} else if name, ok := strings.CutPrefix(key, app+formerTag); ok {
			used := folders[name]
			used.former = uint32(tag)
			folders[name] = used
		}
	}
	slices.Sort(foreign)
	return folders, foreign
}

func (s *slot) tagFolder(name string, used usedFolder) {
	before := s.data.had[name]
	if s.data.had == nil {
		s.data.had = usedFolders{}
	}
	s.data.had[name] = used
	if used.former != before.former {
		s.agent.config.Tags.Set(s.app+formerTag+name, uint64(used.former))
	}
	if stamp := s.ownerStamp(); used.contents(stamp) != before.contents(stamp) {
		s.agent.config.Tags.Set(s.app+contentsTag+name, used.contents(stamp))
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
