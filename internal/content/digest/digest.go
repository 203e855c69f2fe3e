// Package digest names content by its SHA-256.
package digest

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
)

// Sum names a chunk, a release or a patch. The zero Sum names nothing.
type Sum [sha256.Size]byte

// Short is the first 64 bits of a Sum. It points at content that both ends
// already know, where link bytes matter. It never authenticates anything.
type Short uint64

// Of hashes data.
func Of(data []byte) Sum { return sha256.Sum256(data) }

// IsZero reports whether s names nothing.
func (s Sum) IsZero() bool { return s == Sum{} }

// Short abbreviates s.
func (s Sum) Short() Short { return Short(binary.BigEndian.Uint64(s[:])) }

// Compare orders sums, for iteration that repeats from run to run.
func (s Sum) Compare(other Sum) int { return bytes.Compare(s[:], other[:]) }

func (s Sum) String() string { return hex.EncodeToString(s[:]) }

func (s Short) String() string { return fmt.Sprintf("%016x", uint64(s)) }

// MarshalText writes s as hex.
func (s Sum) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, s[:]), nil }

// UnmarshalText reads what MarshalText wrote.
func (s *Sum) UnmarshalText(text []byte) error {
	if len(text) != hex.EncodedLen(len(s)) {
		return fmt.Errorf("a digest has 64 hex digits, not %d", len(text))
	}
	_, err := hex.Decode(s[:], text)
	return err
}
