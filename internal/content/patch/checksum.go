package patch

import (
	"bytes"
	"encoding/binary"
	"io"

	"github.com/cespare/xxhash/v2"

	"lodestar/internal/content/patch/delta"
	"lodestar/internal/content/patch/scratch"
	"lodestar/internal/content/patch/version"
)

// From version.Fourth, a unit that another computer may decode ends with the low 32 bits of its targets' XXH64.
// A wrong answer then costs only that unit. It guards against accidents, and the release's hash against the rest.
const (
	checksumSize = 4
	// checkedFrom is the least delta that has one, so that it adds under 0.4%.
	checkedFrom = 1 << 10
)

// hasChecksum takes a delta's head, and its length with or without one.
func (u *unit) hasChecksum(head []byte, length int) bool {
	return u.Version >= version.Fourth && length >= checkedFrom && delta.Slow(head)
}

// hash takes the unit's targets.
func (u *unit) hash(targets []byte) (uint64, error) {
	if u.Disk == nil {
		return xxhash.Sum64(targets), nil
	}
	hash := xxhash.New()
	err := scratch.Copy(hash, u.Disk.Blob(targets))
	return hash.Sum64(), err
}

// withChecksum adds one to a delta that is due one.
func (u *unit) withChecksum(encoded scratch.Blob, hash uint64) (scratch.Blob, error) {
	head := make([]byte, min(delta.HeadSize, encoded.Size()))
	if _, err := io.ReadFull(scratch.Reader(encoded), head); err != nil || !u.hasChecksum(head, int(encoded.Size())) {
		return encoded, err
	}
	return scratch.Join(encoded, bytes.NewReader(binary.LittleEndian.AppendUint32(nil, uint32(hash)))), nil
}

// agrees is false if a unit's bytes end with a checksum, and that is not of a hash.
func (u *unit) agrees(encoded []byte, hash uint64) bool {
	return !u.hasChecksum(encoded, len(encoded)) || binary.LittleEndian.Uint32(encoded[len(encoded)-checksumSize:]) == uint32(hash)
}
