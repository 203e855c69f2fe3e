package ondisk

import (
	"hash/crc32"
	"os"

	"lodestar/internal/content/depot"
	"lodestar/internal/content/digest"
	"lodestar/internal/content/release"
	"lodestar/internal/platform/disk/files"
)

const (
	// A spill has files of segmentSize, and at most mostSegments.
	segmentSize, mostSegments = 16 << 20, 64
	// spillShare is the part that it may take of what the disk has free beyond its reserve.
	spillShare = 16
)

// spill holds records in nameless files, until each is taken once. It drops any that it has no room for,
// which costs only packing that again. Most are gone before the kernel has written them.
type spill struct {
	dir  string
	room func() depot.Room

	places   map[digest.Sum]spilled
	segments map[*segment]bool
	// open is nil, or the segment that is being filled.
	open *segment
}

type segment struct {
	file *os.File
	size int64
	// waiting counts its records that are yet to be taken.
	waiting int
}

type spilled struct {
	in     *segment
	offset int64
	length int
	// check keeps a bad disk from spoiling a follower's whole batch, and its place in line.
	check uint32
}

func (s *spill) add(sum digest.Sum, r record) {
	if s.places[sum].in != nil || s.open == nil && !s.grow() {
		return
	}
	in := s.open
	if _, err := in.file.WriteAt(r, in.size); err != nil {
		s.clear() // whatever room there is, others need it more
		return
	}
	s.places[sum] = spilled{in, in.size, len(r), crc32.ChecksumIEEE(r)}
	in.size, in.waiting = in.size+int64(len(r)), in.waiting+1
	if in.size >= segmentSize {
		s.open = nil
	}
}

// grow reports whether it could open another segment.
func (s *spill) grow() bool {
	if len(s.segments) == mostSegments {
		return false
	}
	if room := s.room(); int64(len(s.segments)+1)*segmentSize*spillShare > room.Free-room.Reserve(release.MaxSize) {
		return false
	}
	file, err := files.Nameless(s.dir, "lodestar-spill-")
	if err != nil {
		return false
	}
	if s.segments == nil {
		s.segments, s.places = map[*segment]bool{}, map[digest.Sum]spilled{}
	}
	s.open = &segment{file: file}
	s.segments[s.open] = true
	return true
}

// take reads a record into buf, or returns nil.
func (s *spill) take(sum digest.Sum, buf []byte) record {
	at, ok := s.places[sum]
	if !ok {
		return nil
	}
	r := record(buf[:at.length])
	_, err := at.in.file.ReadAt(r, at.offset)
	delete(s.places, sum)
	at.in.waiting--
	if at.in.waiting == 0 {
		s.drop(at.in)
	}
	if err != nil || crc32.ChecksumIEEE(r) != at.check {
		return nil
	}
	return r
}

func (s *spill) drop(gone *segment) {
	_ = gone.file.Close() // nothing in it is needed
	delete(s.segments, gone)
	if s.open == gone {
		s.open = nil
	}
}

func (s *spill) clear() {
	for gone := range s.segments {
		s.drop(gone)
	}
	s.segments, s.places = nil, nil
}
