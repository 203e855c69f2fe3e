package sim

import (
	"lodestar/internal/disk"
	"lodestar/internal/message"
)

// fileBlock is what a file's size is rounded up to on disk.
const fileBlock = 4096

// scale is a relay's blobs, weighed as if its pieces had all their bytes.
type scale struct {
	disk.Blobs
	weights    map[string]int64 // of every blob ever put
	held       map[string]bool
	used, peak int64
}

// open weighs what a new process finds on the disk.
func (s *scale) open(blobs disk.Blobs) disk.Blobs {
	s.Blobs, s.held, s.used = blobs, map[string]bool{}, 0
	s.Keys(s.add)
	return s
}

func (s *scale) add(key string) {
	if !s.held[key] {
		s.held[key] = true
		s.used += s.weights[key]
		s.peak = max(s.peak, s.used)
	}
}

func (s *scale) Put(key string, data []byte) error {
	if err := s.Blobs.Put(key, data); err != nil {
		return err
	}
	if _, known := s.weights[key]; !known {
		size := len(data)
		if piece, err := message.ParsePiece(data); err == nil {
			size += message.PieceLen(piece.Size, int(piece.Index)) - len(piece.Data)
		}
		s.weights[key] = int64((size + fileBlock - 1) / fileBlock * fileBlock)
	}
	s.add(key)
	return nil
}

func (s *scale) Get(key string) ([]byte, bool) {
	data, ok := s.Blobs.Get(key)
	if !ok {
		s.Delete(key)
	}
	return data, ok
}

func (s *scale) Delete(key string) {
	s.Blobs.Delete(key)
	if s.held[key] {
		delete(s.held, key)
		s.used -= s.weights[key]
	}
}
