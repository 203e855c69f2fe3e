package sim

import (
	"lodestar/internal/lab/world"
	"lodestar/internal/platform/disk"
	"lodestar/internal/protocol/message"
)

// fileBlock is what a file's size is rounded up to on disk.
const fileBlock = 4096

// weighedBlobs is a relay's blobs, weighed as if its pieces had all their bytes.
type weighedBlobs struct {
	disk.Blobs
	disk       *world.Disk
	used, peak int64
}

// open weighs what a new process finds on the disk.
func (s *weighedBlobs) open(p *world.Process) disk.Blobs {
	s.Blobs, s.disk, s.used = p.Blobs(), p.Host().Disk(), 0
	s.Keys(func(key string) { s.add(s.stored(key)) })
	return s
}

func (s *weighedBlobs) add(weight int64) {
	s.used += weight
	s.peak = max(s.peak, s.used)
}

func (s *weighedBlobs) stored(key string) int64 {
	data, _ := s.disk.Blob(key)
	return weigh(data)
}

func weigh(data []byte) int64 {
	size := len(data)
	if piece, err := message.ParsePiece(data); err == nil {
		size += message.PieceLen(piece.Size, int(piece.Index)) - len(piece.Data)
	}
	return int64((size + fileBlock - 1) / fileBlock * fileBlock)
}

func (s *weighedBlobs) Put(key string, data []byte) error {
	replaced := s.stored(key)
	if err := s.Blobs.Put(key, data); err != nil {
		return err
	}
	s.add(weigh(data) - replaced)
	return nil
}

// Get may find a blob damaged, which deletes it.
func (s *weighedBlobs) Get(key string) ([]byte, bool) {
	stored, _ := s.disk.Blob(key)
	data, ok := s.Blobs.Get(key)
	if !ok {
		s.used -= weigh(stored)
	}
	return data, ok
}

func (s *weighedBlobs) Delete(key string) {
	s.used -= s.stored(key)
	s.Blobs.Delete(key)
}
