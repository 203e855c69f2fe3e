package replica

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"lodestar/internal/platform/disk"
	"lodestar/internal/protocol/wire"
)

// A backup is backupMagic and then frames, up to one whose part is final:
//
//	| length: 4 bytes, big-endian | part: CBOR | SHA-256 of the last sum and the part |
const backupMagic = "lodestar state\n"

var errDamagedBackup = errors.New("the backup is damaged or cut short")

func chain(previous, body []byte) []byte {
	hash := sha256.New()
	hash.Write(previous)
	hash.Write(body)
	return hash.Sum(nil)
}

// Backup writes the machines' state as of this call to w, off the loop. Call it
// from a Barrier to include everything committed.
func (g *Group) Backup(w io.Writer, done func(error)) {
	keys := newDump(g.store)
	g.backups = append(g.backups, keys)
	frame, sum := []byte(backupMagic), []byte(nil)
	out := part{Header: &header{Meta: g.store.meta, Last: g.store.at(g.store.Applied)}}
	var write func()
	write = func() {
		out.Items, out.Final = keys.next(), keys.done()
		var err error
		g.loop.Go(func() {
			body := wire.Encode(out)
			sum = chain(sum, body)
			_, err = w.Write(slices.Concat(binary.BigEndian.AppendUint32(frame, uint32(len(body))), body, sum))
		}, func() {
			if err == nil && !out.Final && !slices.Contains(g.backups, keys) {
				err = errors.New("the replica's state was replaced during the backup")
			}
			if err != nil || out.Final {
				g.backups = slices.DeleteFunc(g.backups, func(d *dump) bool { return d == keys })
				done(err)
				return
			}
			frame, out = nil, part{}
			write()
		})
	}
	write()
}

// Restore loads a backup into the empty KV of a stopped replica, and leaves it
// to the caller to sync. The group uses it only after a Reform. Restore reads
// no further than the backup's end.
func Restore(kv disk.KV, backup io.Reader) error {
	_, err := RestoreVersion(kv, backup)
	return err
}

// RestoreVersion is Restore, and says which state that was.
func RestoreVersion(kv disk.KV, backup io.Reader) (version Version, _ error) {
	if s, err := openStore(kv, everyone); err != nil {
		return version, err
	} else if s.Identity.Lineage.Epoch != 0 {
		return version, errors.New("the replica already has state; restore into an empty data directory")
	}
	magic := make([]byte, len(backupMagic))
	if _, err := io.ReadFull(backup, magic); err != nil || string(magic) != backupMagic {
		return version, errors.New("this is not a Lodestar backup")
	}
	var leftovers disk.Batch // of a restore that failed
	kv.Scan(statePrefix, func(key string, _ []byte) bool {
		leftovers.Delete(key)
		return true
	})
	kv.Write(&leftovers)

	restored := emptyMeta()
	restored.Slot++
	for sum := []byte(nil); ; {
		var in part
		var err error
		first := sum == nil
		if in, sum, err = readFrame(backup, sum); err != nil {
			return version, err
		}
		if first != (in.Header != nil) {
			return version, errDamagedBackup
		}
		if h := in.Header; first {
			if err := checkVersion("the backup", h.Meta.Version); err != nil {
				return version, err
			}
			restored.Identity.Lineage.Epoch, restored.Term = h.Meta.Identity.Lineage.Epoch, h.Meta.Term
			version = Version{h.Meta.Identity.Lineage, h.Last.Index}
			restored.Base, restored.Applied, restored.AppliedEpoch = h.Last, h.Last.Index, h.Meta.AppliedEpoch
		}
		var b disk.Batch
		setItems(&b, restored.Slot, in.Items)
		if in.Final {
			b.Set(MetaKey, wire.Encode(restored))
		}
		kv.Write(&b)
		if in.Final {
			return version, nil
		}
	}
}

// Version names one state of a group.
type Version struct {
	lineage lineage
	applied uint64
}

func (v Version) String() string {
	return fmt.Sprintf("%d-%x-%d", v.lineage.Epoch, v.lineage.ID, v.applied)
}

// Continues reports whether a state has all of an earlier one's commands. After a Reform it may not.
func (v Version) Continues(earlier Version) bool {
	return v.lineage == earlier.lineage && v.applied >= earlier.applied
}

// Version is that of a Backup that began now.
func (g *Group) Version() Version { return Version{g.store.Identity.Lineage, g.store.Applied} }

func readFrame(r io.Reader, previous []byte) (in part, sum []byte, err error) {
	var length uint32
	if err := binary.Read(r, binary.BigEndian, &length); err != nil {
		return in, nil, fmt.Errorf("%w: %w", errDamagedBackup, err)
	}
	// A frame is as long as its largest value. The length may be damaged, so room is made only for bytes that come.
	var frame bytes.Buffer
	frame.Grow(int(min(length, 2*partBytes)))
	if _, err := io.CopyN(&frame, r, int64(length)+sha256.Size); err != nil {
		return in, nil, fmt.Errorf("%w: %w", errDamagedBackup, err)
	}
	body, sum := frame.Bytes()[:length], frame.Bytes()[length:]
	if !bytes.Equal(sum, chain(previous, body)) {
		return in, nil, errDamagedBackup
	}
	in, err = wire.Decode[part](body)
	return in, sum, err
}
