package message

import (
	"fmt"
	"slices"

	"lodestar/internal/content/digest"
	"lodestar/internal/dtn/span"
)

const (
	// MaxFile bounds a fetched file.
	MaxFile = 1 << 30
	// PartSize is that of each part of a gzipped file but its last.
	PartSize = 128 << 10
	// MostParts allows for what gzip adds to a file that it cannot shrink.
	MostParts = MaxFile/PartSize + 64
)

// File describes one snapshot of a file in an app's data directory.
type File struct {
	Machine int `cbor:"1,keyasint,omitempty"`
	// Modified is in Unix nanoseconds, by the machine's clock.
	Modified int64      `cbor:"2,keyasint,omitempty"`
	Size     int64      `cbor:"3,keyasint,omitempty"`
	Sum      digest.Sum `cbor:"4,keyasint,omitzero"`
	// Packed names the gzipped bytes, so that parts of two snapshots never mix.
	Packed digest.Short `cbor:"5,keyasint,omitempty"`
	// Parts is zero until the snapshot is taken.
	Parts int `cbor:"6,keyasint,omitempty"`
	// Growing is set if the file was still being appended to, so that the snapshot is only its start.
	Growing bool `cbor:"170,keyasint,omitempty"`
}

// Part is up to PartSize bytes of a gzipped file, as the body of a KindPart notice.
type Part struct {
	Request uint64 `cbor:"1,keyasint"`
	// Time is when the cluster sent it, in Unix seconds.
	Time  int64  `cbor:"2,keyasint"`
	File  File   `cbor:"3,keyasint"`
	Index int    `cbor:"4,keyasint,omitempty"`
	Data  []byte `cbor:"5,keyasint"`
}

// Arrived is what the ground has of a snapshot that has yet to answer its request.
type Arrived struct {
	Request uint64       `cbor:"1,keyasint"`
	Packed  digest.Short `cbor:"2,keyasint"`
	Parts   span.Runs    `cbor:"3,keyasint"`
}

// PartKey is the Slot.Key of a part's notice.
func PartKey(request uint64, packed digest.Short, index int) string {
	return fmt.Sprintf("%d/%x/%d", request, uint64(packed), index)
}

// Covers reports whether the ground has no more use for the part with a key.
func (r Receipt) Covers(partKey string) bool {
	if _, _, isParcel := ParseParcelKey(partKey); isParcel {
		return false
	}
	if _, _, ofCrate := ParseCrateKey(partKey); ofCrate {
		return false
	}
	var request, packed uint64
	var index int
	_, err := fmt.Sscanf(partKey, "%d/%x/%d", &request, &packed, &index)
	shows := func(a Arrived) bool {
		return a.Request == request && a.Packed == digest.Short(packed) && a.Parts.Set().Has(index)
	}
	return err != nil || slices.Contains(r.Answers, request) || slices.ContainsFunc(r.Files, shows)
}
