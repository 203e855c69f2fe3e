// Package landing holds the parts of crates' patches on a ground replica, until their crates are home.
// A site's leader uses one too, for a crate that the ground sends back.
//
// Each replica keeps what it has heard, and none copies from another: the cluster keeps
// a crate until its receipt, and sends again whatever the leader's receipts do not show.
package landing

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"lodestar/internal/content/depot"
	"lodestar/internal/content/release"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/span"
	"lodestar/internal/platform/disk"
	"lodestar/internal/platform/loop"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/wire"
)

const keyPrefix = "crate/"

// Patience is how long a patch is kept with no new part. Its cluster may have been retired, or have lost the crate.
const Patience = 30 * 24 * time.Hour

// key says enough that parts can be listed without reading them.
type key struct {
	_       struct{} `cbor:",toarray"`
	Cluster contact.Node
	Patch   message.CratePatch
	Index   int
}

// Patch is what this replica has of one.
type Patch struct {
	message.CratePatch
	Cluster contact.Node
	// Held are the parts that are durable here.
	Held    span.Set
	touched time.Duration
}

// Whole reports whether every part is here.
func (p *Patch) Whole() bool { return p.Held.Count() == p.Parts() }

func (p *Patch) key(index int) string {
	return keyPrefix + string(wire.Encode(key{Cluster: p.Cluster, Patch: p.CratePatch, Index: index}))
}

// Store is used on the loop.
type Store struct {
	loop    loop.Loop
	blobs   disk.Blobs
	patches map[contact.Node]map[message.CratePatch]*Patch
	expiry  *loop.Alarm
}

// Open takes up the parts that are on the disk. blobs may be shared; the store uses the keys that start with "crate/".
func Open(l loop.Loop, blobs disk.Blobs) *Store {
	s := &Store{loop: l, blobs: blobs, patches: map[contact.Node]map[message.CratePatch]*Patch{}}
	s.expiry = loop.NewAlarm(l, s.expire)
	blobs.Keys(func(stored string) {
		if encoded, ours := strings.CutPrefix(stored, keyPrefix); ours {
			if k, err := wire.Decode[key]([]byte(encoded)); err == nil {
				s.touch(k.Cluster, k.Patch).Held.Add(k.Index, k.Index+1)
			}
		}
	})
	return s
}

func (s *Store) touch(cluster contact.Node, named message.CratePatch) *Patch {
	if s.patches[cluster] == nil {
		s.patches[cluster] = map[message.CratePatch]*Patch{}
	}
	p := cmp.Or(s.patches[cluster][named], &Patch{CratePatch: named, Cluster: cluster})
	s.patches[cluster][named], p.touched = p, s.loop.Elapsed()
	s.expiry.Within(Patience)
	return p
}

// Of lists a cluster's, in order of id.
func (s *Store) Of(cluster contact.Node) []*Patch {
	return slices.SortedFunc(maps.Values(s.patches[cluster]), func(a, b *Patch) int { return cmp.Or(cmp.Compare(a.ID, b.ID), a.Crate.Compare(b.Crate)) })
}

// Sound reports whether a part fits the patch that it names.
func Sound(part message.CratePart) bool {
	p := part.Patch
	sized := p.Size > 0 && p.Size <= message.MaxPatchSize && p.Bytes >= 0 && p.Bytes <= release.MaxSize
	return sized && part.Index >= 0 && part.Index < p.Parts() && len(part.Data) == p.PartLen(part.Index)
}

// Take stores a part that is Sound. done is called once it is durable, or cannot be.
func (s *Store) Take(cluster contact.Node, part message.CratePart, done func(whole bool, err error)) {
	p := s.touch(cluster, part.Patch)
	if p.Held.Has(part.Index) {
		done(p.Whole(), nil)
		return
	}
	if err := s.blobs.Put(p.key(part.Index), part.Data); err != nil {
		done(false, err)
		return
	}
	s.blobs.Sync(func(err error) {
		if err != nil || s.patches[cluster][part.Patch] != p {
			s.blobs.Delete(p.key(part.Index))
		} else {
			p.Held.Add(part.Index, part.Index+1)
		}
		done(p.Whole(), err)
	})
}

// Reader reads a patch that is whole, off the loop. A part that proves damaged is no longer held.
func (s *Store) Reader(p *Patch) depot.PieceReader {
	return func(piece int) (data []byte, ok bool) {
		for index := piece * message.PartsOfPiece; index < min((piece+1)*message.PartsOfPiece, p.Parts()); index++ {
			part, ok := s.blobs.Get(p.key(index))
			if !ok {
				s.loop.Post(func() { p.Held = p.Held.Without(index) })
				return nil, false
			}
			data = append(data, part...)
		}
		return data, true
	}
}

// Drop deletes a patch.
func (s *Store) Drop(p *Patch) {
	delete(s.patches[p.Cluster], p.CratePatch)
	if len(s.patches[p.Cluster]) == 0 {
		delete(s.patches, p.Cluster)
	}
	for index := range p.Held.All {
		s.blobs.Delete(p.key(index))
	}
	p.Held = nil
}

func (s *Store) expire() {
	for _, cluster := range slices.Sorted(maps.Keys(s.patches)) {
		for _, p := range s.Of(cluster) {
			if left := p.touched + Patience - s.loop.Elapsed(); left > 0 {
				s.expiry.Within(max(left, Patience/30))
			} else {
				s.Drop(p)
			}
		}
	}
}
