package pieces

import (
	"slices"
	"strings"

	"lodestar/internal/protocol/message"
)

// A relay keeps the parts of fetched files in the room that pieces leave. A part
// gives way to any piece, so a fetch never holds up a release. That loses nothing:
// the file's machine keeps its snapshot until the ground has all of it.

const (
	// partPrefix is too long to be the start of a patch's id by chance.
	partPrefix = "fetched-part/"
	// maxPart allows for a part's description and signature.
	maxPart   = message.PartSize + 1<<10
	partSpace = maxPart + Overhead
	// partShare is the part of a relay's capacity that parts may take, so that most of its cache stays.
	partShare = 4
	// parcelShare is the part that logbooks may take, which leaves half of that to fetches.
	parcelShare = 8
)

// Parts lists the keys of those held, the oldest first. The caller must not change it.
func (s *Store) Parts() []string { return s.parts }

// PartSpace is the disk that they take.
func (s *Store) PartSpace() int64 {
	return s.partSpace[ofFile] + s.partSpace[ofLogbook] + s.partSpace[ofCrate]
}

// partKind says what a part is of.
type partKind uint8

const (
	ofFile partKind = iota
	ofLogbook
	ofCrate
	partKinds
)

// spaceOf is the room that a part is given. Its key is its sender, and then that of its slot.
func spaceOf(key string) (space int64, kind partKind, priority message.Priority) {
	_, sent, _ := strings.Cut(key, "/")
	if _, bytes, ok := message.ParseParcelKey(sent); ok {
		return int64(bytes) + partSpace - message.PartSize, ofLogbook, message.Bulk
	}
	if priority, bytes, ok := message.ParseCrateKey(sent); ok {
		return int64(bytes) + partSpace - message.PartSize, ofCrate, priority
	}
	return partSpace, ofFile, message.Bulk
}

// countPart follows the coming (1) or going (-1) of a part.
func (s *Store) countPart(key string, change int64) {
	space, kind, _ := spaceOf(key)
	s.partSpace[kind] += change * space
}

// withinPartShare gives crates a share of their own, so that a backlog of them stops no fetch. Bulk ones cannot fill that.
func (s *Store) withinPartShare(space int64, kind partKind, priority message.Priority) bool {
	capacity := s.owner.Capacity()
	switch {
	case kind == ofCrate:
		return s.partSpace[ofCrate]+space <= CustodyLimit(capacity/partShare, priority)
	case kind == ofLogbook && s.partSpace[ofLogbook]+space > capacity/parcelShare:
		return false
	}
	return s.partSpace[ofFile]+s.partSpace[ofLogbook]+space <= capacity/partShare
}

// KeepPart stores a part that is not held, if there is room, and says whether it is durable.
func (s *Store) KeepPart(key string, sealed []byte, done func(stored bool)) {
	space, kind, priority := spaceOf(key)
	needed, capacity := s.PartSpace()+space, s.owner.Capacity()
	if !s.withinPartShare(space, kind, priority) {
		done(false)
		return
	}
	short := s.Used + needed - capacity
	if int64(len(sealed)) > space-Overhead || short > 0 && !s.evict(short, sentAhead) || s.config.Blobs.Put(partPrefix+key, sealed) != nil {
		done(false)
		return
	}
	s.parts = append(s.parts, key)
	s.countPart(key, 1)
	s.config.Blobs.Sync(func(err error) {
		if err != nil {
			s.DropPart(key)
		}
		done(err == nil)
	})
}

// ReadPart is false for one that has given way, or was damaged.
func (s *Store) ReadPart(key string) ([]byte, bool) { return s.config.Blobs.Get(partPrefix + key) }

// DropPart frees a part's room, if it is held.
func (s *Store) DropPart(key string) {
	if at := slices.Index(s.parts, key); at >= 0 {
		s.parts = slices.Delete(s.parts, at, at+1)
		s.countPart(key, -1)
		s.config.Blobs.Delete(partPrefix + key)
		// One that came back after a crash would cross the link again.
		s.config.Blobs.Sync(func(error) {})
	}
}

// displaceParts frees the room that pieces need and parts have taken, from idle cache if it can.
func (s *Store) displaceParts(space int64) {
	short := func() int64 { return s.Used + space + s.PartSpace() - s.owner.Capacity() }
	if len(s.parts) == 0 || short() <= 0 || s.evict(short(), sentAhead) {
		return
	}
	for len(s.parts) > 0 && short() > 0 {
		s.DropPart(s.parts[len(s.parts)-1])
	}
}
