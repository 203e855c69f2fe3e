package applog

import (
	"encoding/binary"
	"math/rand/v2"
	"os"
	"time"
)

// Beside each part that a Writer writes is a file of 8 random bytes, and then a stamp for each second in which it wrote:
//
//	| Unix seconds: 4 bytes | offset in the part: 4 bytes |
//
// Both are little-endian. The log itself stays the app's own bytes.
const (
	timesSuffix = ".times"
	stampSize   = 8
	// The list may be timesSlack longer than its part. Only lines that are shorter than a stamp can then lack one.
	timesSlack = 64 << 10
)

type stamp struct{ second, offset int64 }

// stamper appends to one part's list. A stamp that cannot be written dates its lines by the one before.
type stamper struct {
	file       *os.File
	size, last int64
}

// open begins the list again if its part is empty.
func (s *stamper) open(part string, empty bool) {
	flags := os.O_WRONLY | os.O_CREATE
	if empty {
		flags |= os.O_TRUNC
	}
	*s = stamper{}
	s.file, _ = os.OpenFile(part+timesSuffix, flags, 0o600)
	if info, err := s.file.Stat(); err == nil {
		s.size = info.Size() / stampSize * stampSize
	}
	if s.size == 0 {
		_, _ = s.file.Write(binary.LittleEndian.AppendUint64(nil, rand.Uint64()))
		s.size = stampSize
	}
}

// mark comes before a write at an offset.
func (s *stamper) mark(now time.Time, offset int64) {
	if now.Unix() == s.last || s.size > offset+timesSlack {
		return
	}
	record := binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(nil, uint32(now.Unix())), uint32(offset))
	if _, err := s.file.WriteAt(record, s.size); err == nil {
		s.size, s.last = s.size+stampSize, now.Unix()
	}
}

// stampsOf is zero for a part that an earlier release, or no Writer, wrote.
func stampsOf(part string) (random uint64, stamps []stamp) {
	list, _ := os.ReadFile(part + timesSuffix)
	if len(list) < stampSize {
		return 0, nil
	}
	random, list = binary.LittleEndian.Uint64(list), list[stampSize:]
	for ; len(list) >= stampSize; list = list[stampSize:] {
		if found := (stamp{int64(binary.LittleEndian.Uint32(list)), int64(binary.LittleEndian.Uint32(list[4:]))}); found.second != 0 {
			stamps = append(stamps, found)
		}
	}
	return random, stamps
}
