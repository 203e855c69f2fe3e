// Package fetched holds a ground replica's parts of fetched files, and keeps the
// three replicas' alike. Their bytes never enter the log or a backup. Which files
// are wanted, and what is told to a cluster, is for its owner to decide.
package fetched

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"lodestar/internal/content/digest"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/span"
	"lodestar/internal/platform/disk"
	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/loop"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/wire"
)

// ID names one snapshot of a file.
type ID struct {
	_       struct{} `cbor:",toarray"`
	Cluster contact.Node
	Request uint64
	Packed  digest.Short
}

const keyFormat = "%d/%d/%d/%d"

func (id ID) key(index int) string {
	return fmt.Sprintf(keyFormat, id.Cluster, id.Request, uint64(id.Packed), index)
}

func (id ID) compare(other ID) int {
	return cmp.Or(cmp.Compare(id.Cluster, other.Cluster), cmp.Compare(id.Request, other.Request), cmp.Compare(id.Packed, other.Packed))
}

// File is what this replica has of a snapshot.
type File struct {
	ID ID
	message.File
	// Time is when the cluster sent one of its parts, in Unix seconds.
	Time int64
	// Held are the parts that are durable here.
	Held span.Set
}

// Whole reports whether every part is here.
func (f *File) Whole() bool { return f.Held.Count() == f.Parts }

// Config is what a store is made of.
type Config struct {
	Loop  loop.Loop
	Blobs disk.Blobs
	Net   lan.Net
	// Wanted reports whether a snapshot's parts are worth storing.
	Wanted func(ID) bool
	// Changed is told when this replica or another has more of a file.
	Changed func()
	// Failed, if set, is told why a part could not be stored.
	Failed func(error)
}

// Store is used on the loop, but for Read.
type Store struct {
	config   Config
	files    map[ID]*File
	siblings [lan.Replicas]sibling
	// tell and repeat both offer what is here: after a change, and after a pull.
	tell, repeat *loop.Alarm
}

// Open takes up the parts that are on the disk.
func Open(config Config) *Store {
	s := &Store{config: config, files: map[ID]*File{}}
	s.tell, s.repeat = loop.NewAlarm(config.Loop, s.offerAll), loop.NewAlarm(config.Loop, s.offerAll)
	config.Blobs.Keys(func(key string) {
		var id ID
		var index int
		if _, err := fmt.Sscanf(key, keyFormat, &id.Cluster, &id.Request, (*uint64)(&id.Packed), &index); err != nil {
			return
		}
		if s.files[id] == nil {
			part, ok := s.read(id, index)
			if !ok {
				s.readAgain(id, index, firstReread)
				return
			}
			s.files[id] = &File{ID: id, File: part.File, Time: part.Time}
		}
		s.files[id].Held.Add(index, index+1)
	})
	config.Net.Handle(lan.Files, siblingHandler{s})
	return s
}

// Files lists them in order of cluster and request.
func (s *Store) Files() []*File {
	return slices.SortedFunc(maps.Values(s.files), func(a, b *File) int { return a.ID.compare(b.ID) })
}

// Find is nil if no part is here.
func (s *Store) Find(id ID) *File { return s.files[id] }

// Take stores a part, if it is sound and wanted. done is false if the disk failed.
func (s *Store) Take(cluster contact.Node, body []byte, done func(ok bool)) {
	part, err := wire.Decode[message.Part](body)
	id := ID{Cluster: cluster, Request: part.Request, Packed: part.File.Packed}
	f := cmp.Or(s.files[id], &File{ID: id, File: part.File, Time: part.Time})
	if err != nil || part.File.Parts != f.Parts || part.Index < 0 || part.Index >= f.Parts || f.Parts > message.MostParts ||
		len(part.Data) > message.PartSize || f.Held.Has(part.Index) || !s.config.Wanted(id) {
		done(true)
		return
	}
	if err := s.config.Blobs.Put(id.key(part.Index), body); err != nil {
		if s.config.Failed != nil {
			s.config.Failed(err)
		}
		done(false)
		return
	}
	s.files[id] = f
	s.config.Blobs.Sync(func(err error) {
		if err != nil || s.files[id] != f {
			s.config.Blobs.Delete(id.key(part.Index))
		} else {
			f.Held.Add(part.Index, part.Index+1)
			s.tell.Within(loop.Wall(s.config.Loop, time.Second))
			s.config.Changed()
		}
		done(err == nil)
	})
}

func (s *Store) read(id ID, index int) (message.Part, bool) {
	body, ok := s.config.Blobs.Get(id.key(index))
	part, err := wire.Decode[message.Part](body)
	return part, ok && err == nil
}

// Read gives the bytes of a part. It may be called off the loop. A part that
// proves damaged is copied again from another replica.
func (s *Store) Read(id ID, index int) ([]byte, bool) {
	part, ok := s.read(id, index)
	if !ok {
		s.config.Loop.Post(func() { s.lose(id, index) })
	}
	return part.Data, ok
}

func (s *Store) lose(id ID, index int) {
	if f := s.files[id]; f != nil && f.Held.Has(index) {
		s.config.Loop.Log().Warn("a part of a fetched file was damaged on disk", "request", id.Request, "part", index)
		f.Held = f.Held.Without(index)
		s.tell.Within(0)
		s.Pull()
		s.readAgain(id, index, firstReread)
	}
}

// A part that could not be read is tried again after wall times that double between these.
const firstReread, lastReread = time.Second, 24 * time.Hour

// readAgain takes a part back if only the read had failed, as it may have on every replica at once.
func (s *Store) readAgain(id ID, index int, pause time.Duration) {
	s.config.Loop.After(loop.Wall(s.config.Loop, pause), func() {
		if f := s.files[id]; f != nil && f.Held.Has(index) {
			return
		}
		if body, ok := s.config.Blobs.Get(id.key(index)); ok {
			s.Take(id.Cluster, body, func(bool) {})
		}
		if pause < lastReread {
			s.readAgain(id, index, 2*pause)
		}
	})
}

// Drop deletes a file.
func (s *Store) Drop(f *File) {
	delete(s.files, f.ID)
	for index := range f.Parts {
		s.config.Blobs.Delete(f.ID.key(index))
	}
}
