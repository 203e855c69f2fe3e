package pebblekv

import (
	"bytes"
	"errors"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/google/btree"

	"lodestar/internal/platform/disk"
)

// reader is a disk.Reader of what Pebble has, under the changes that it may lack.
type reader struct {
	stored  pebble.Reader
	overlay *btree.BTreeG[change]
	must    func(error)
}

// frozen is a reader of copies.
type frozen struct {
	reader
	kv *KV
}

// Freeze costs no more than a read. Pebble has only batches that the overlay has had, so the two agree.
func (kv *KV) Freeze() disk.Frozen {
	kv.users.Add(1)
	return frozen{reader{kv.db.NewSnapshot(), kv.overlay.Clone(), kv.must}, kv}
}

func (f frozen) Release() {
	f.must(f.stored.Close())
	f.must(f.kv.leave())
}

// leave closes the database once the KV has been closed, and all that was frozen released.
func (kv *KV) leave() error {
	if kv.users.Add(-1) > 0 {
		return nil
	}
	return kv.close()
}

func (r reader) Get(key string) ([]byte, bool) {
	if c, ok := r.overlay.Get(keyed(key)); ok {
		return c.Value, !c.Delete
	}
	value, closer, err := r.stored.Get([]byte(userPrefix + key))
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, false
	}
	r.must(err)
	value = bytes.Clone(value)
	r.must(closer.Close())
	return value, true
}

func (r reader) Scan(prefix string, visit func(string, []byte) bool) { r.ScanFrom(prefix, "", visit) }

func (r reader) ScanFrom(prefix, start string, visit func(string, []byte) bool) {
	start = max(start, prefix)
	if !strings.HasPrefix(start, prefix) {
		return
	}
	stored, err := r.stored.NewIter(&pebble.IterOptions{
		LowerBound: []byte(userPrefix + start), UpperBound: successor(userPrefix + prefix),
	})
	r.must(err)
	defer func() { r.must(stored.Close()) }()
	stored.First()

	more := true
	// visitStored visits the stored keys before limit, and passes over limit.
	visitStored := func(limit *string) {
		for ; more && stored.Valid(); stored.Next() {
			key := string(stored.Key()[len(userPrefix):])
			if limit != nil && key > *limit {
				return
			}
			if limit == nil || key < *limit {
				value, err := stored.ValueAndErr()
				r.must(err)
				more = visit(key, value)
			}
		}
		r.must(stored.Error())
	}
	r.overlay.AscendGreaterOrEqual(keyed(start), func(c change) bool {
		if !strings.HasPrefix(c.Key, prefix) {
			return false
		}
		visitStored(&c.Key)
		more = more && (c.Delete || visit(c.Key, c.Value))
		return more
	})
	visitStored(nil)
}

// successor is the first key after all those with a prefix, which must have a
// byte other than 0xff.
func successor(prefix string) []byte {
	key := []byte(prefix)
	for key[len(key)-1] == 0xff {
		key = key[:len(key)-1]
	}
	key[len(key)-1]++
	return key
}
