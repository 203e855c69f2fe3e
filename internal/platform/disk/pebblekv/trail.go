package pebblekv

import (
	"encoding/binary"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
)

// The trail shows that no commit is missing from the middle of the history,
// which damage to Pebble's manifest brings about without an error. Each commit
// sets a mark with its number and deletes the mark before. Mark 0 stays. So an
// unbroken history holds mark 0 and one other, and a gap leaves a third or
// takes mark 0 with it.
const trailPrefix = 't'

func mark(commit uint64) []byte { return binary.BigEndian.AppendUint64([]byte{trailPrefix}, commit) }

func (d *database) extendTrail(b *pebble.Batch) {
	if d.commits == 0 {
		d.must(b.Set(mark(0), nil, nil))
	} else {
		d.must(b.Delete(mark(d.commits), nil))
	}
	d.commits++
	d.must(b.Set(mark(d.commits), nil, nil))
}

func (d *database) checkTrail() error {
	iter, err := d.db.NewIter(&pebble.IterOptions{LowerBound: []byte{trailPrefix}, UpperBound: []byte{trailPrefix + 1}})
	if err != nil {
		return err
	}
	var marks []uint64
	for iter.First(); iter.Valid(); iter.Next() {
		marks = append(marks, binary.BigEndian.Uint64(iter.Key()[1:]))
	}
	switch err := iter.Close(); {
	case err != nil:
		return err
	case len(marks) == 0:
		d.commits = 0
	case len(marks) == 2 && marks[0] == 0:
		d.commits = marks[1]
	default:
		return fmt.Errorf("some earlier commits are %w", errMissing)
	}
	return nil
}
