// Package media carries notices and releases between sites by hand, in one file.
//
// The file needs no trust: notices are signed, and releases are named by hash.
//
//	"LSMEDIA" version(1) len(label)(4) label sha256(label)
//	one zstd stream, with for each of the label's releases:
//	  len(manifest)(4) manifest, and the bytes of each chunk that is new to the file
//
// Version 2 is encrypted. Its label has a sealed key in place of the releases, and
// then comes AES-CTR of len(releases)(4) releases and the same zstd stream, as
//
//	frames of len(bytes)(4) bytes, an empty frame, sha256(all the frames' bytes)
//
// so that whoever exports or carries the file can check it without the key.
package media

import (
	"bufio"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"

	"github.com/klauspost/compress/zstd"

	"lodestar/internal/content/digest"
	"lodestar/internal/content/release"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/wire"
)

const (
	magic                          = "LSMEDIA"
	clearVersion, encryptedVersion = 1, 2
	maxLabel                       = 64 << 20
	window                         = 8 << 20
)

// Label says what a file holds, and for whom.
type Label struct {
	To contact.Node `cbor:"1,keyasint"`
	// Site is To's name, for messages.
	Site string `cbor:"2,keyasint,omitempty"`
	// Notices are signed.
	Notices  [][]byte     `cbor:"3,keyasint,omitempty"`
	Releases []digest.Sum `cbor:"4,keyasint,omitempty"`
	// ForGround marks a file of reports.
	ForGround bool `cbor:"5,keyasint,omitempty"`
	// Key is sealed to the cluster, in an encrypted file. Hidden then counts the
	// releases, which only Reader.Decrypt lists.
	Key    []byte `cbor:"6,keyasint,omitempty"`
	Hidden int    `cbor:"7,keyasint,omitempty"`
	// Lacking counts the releases that a backup should hold and does not. A ground
	// of the first level leaves it nil.
	Lacking *int `cbor:"20,keyasint,omitempty"`
	// Absent names them.
	Absent []digest.Sum `cbor:"21,keyasint,omitempty"`
	// Mirrored are the releases of a mirror's ledger, which lie beside the file.
	Mirrored []digest.Sum `cbor:"310,keyasint,omitempty"`
	// Crates counts those of a backup's Releases, or Mirrored, that are outboxes' crates.
	Crates int `cbor:"471,keyasint,omitempty"`

	key message.PatchKey
}

// Source is where Write finds the label's releases.
type Source interface {
	release.Source
	Manifest(id digest.Sum) (*release.Manifest, error)
}

// Sink is where Read puts releases. Each is committed after its chunks.
type Sink interface {
	release.Sink
	Commit(m *release.Manifest) error
}

// ErrDamaged marks a file that is cut short, altered, or not media at all.
var ErrDamaged = errors.New("the media file cannot be read")

// Write writes a file. It needs no source if the label has no releases.
func Write(ctx context.Context, w io.Writer, label Label, source Source) error {
	version, releases := byte(clearVersion), label.Releases
	if label.Key != nil {
		version, label.Releases, label.Hidden = encryptedVersion, nil, len(releases)
	}
	encoded := wire.Encode(label)
	sum := digest.Of(encoded)
	if _, err := w.Write(append(appendSized(append([]byte(magic), version), encoded), sum[:]...)); err != nil {
		return err
	}
	if version == clearVersion {
		return writeReleases(ctx, w, releases, source)
	}
	out, err := encrypter(w, label.key, releases)
	if err == nil {
		err = writeReleases(ctx, out, releases, source)
	}
	if err != nil {
		return err
	}
	return out.Close()
}

func writeReleases(ctx context.Context, w io.Writer, releases []digest.Sum, source Source) error {
	out, err := zstd.NewWriter(w, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(window), zstd.WithZeroFrames(true))
	if err != nil {
		return err
	}
	seen := map[release.Chunk]bool{}
	for _, id := range releases {
		if err := writeRelease(ctx, out, id, source, seen); err != nil {
			out.Reset(io.Discard)
			return err
		}
	}
	return out.Close()
}

func appendSized(out, data []byte) []byte {
	return append(binary.BigEndian.AppendUint32(out, uint32(len(data))), data...)
}

func writeRelease(ctx context.Context, out io.Writer, id digest.Sum, source Source, seen map[release.Chunk]bool) error {
	m, err := source.Manifest(id)
	if err != nil {
		return err
	}
	buf := appendSized(nil, m.Encode())
	if _, err := out.Write(buf); err != nil {
		return err
	}
	for _, chunk := range m.Chunks() {
		if seen[chunk] {
			continue
		}
		seen[chunk] = true
		if buf, err = source.Append(buf[:0], chunk); err != nil {
			return err
		}
		if _, err := out.Write(buf); err != nil || ctx.Err() != nil {
			return errors.Join(err, ctx.Err())
		}
	}
	return nil
}

// Reader reads a file from untrusted bytes.
type Reader struct {
	Label
	in io.Reader
	// locked is set for an encrypted file, until Decrypt.
	locked bool
}

// NewReader reads the label.
func NewReader(r io.Reader) (*Reader, error) { return newReader(r, maxLabel, wire.Decode[Label]) }

// NewBackupReader is NewReader for a backup, whose label lists every release and crate of the ground, however many.
func NewBackupReader(r io.Reader) (*Reader, error) {
	return newReader(r, math.MaxUint32, wire.DecodeOwn[Label])
}

func newReader(r io.Reader, largestLabel uint32, decode func([]byte) (Label, error)) (*Reader, error) {
	in := bufio.NewReaderSize(r, 256<<10)
	head, err := in.Peek(len(magic) + 1)
	switch {
	case err != nil && !errors.Is(err, io.EOF):
		return nil, err
	case err != nil || string(head[:len(magic)]) != magic:
		return nil, fmt.Errorf("%w: lodestar export did not write it", ErrDamaged)
	case head[len(magic)] != clearVersion && head[len(magic)] != encryptedVersion:
		return nil, fmt.Errorf("%w: it has format %d, and this version of Lodestar reads up to %d", ErrDamaged, head[len(magic)], encryptedVersion)
	}
	encrypted := head[len(magic)] == encryptedVersion
	_, _ = in.Discard(len(head))
	encoded, err := readSized(in, largestLabel)
	var sum [sha256.Size]byte
	if err == nil {
		_, err = io.ReadFull(in, sum[:])
	}
	if err != nil || digest.Of(encoded) != sum {
		return nil, damaged(err)
	}
	label, err := decode(encoded)
	if err != nil {
		return nil, damaged(err)
	}
	if encrypted != (label.Key != nil) {
		return nil, damaged(nil)
	} else if encrypted {
		return &Reader{Label: label, in: &deframer{in: in, sum: sha256.New()}, locked: true}, nil
	}
	return &Reader{Label: label, in: in}, nil
}

// readSized allocates only for bytes that are really there.
func readSized(in io.Reader, most uint32) ([]byte, error) {
	var size uint32
	if err := binary.Read(in, binary.BigEndian, &size); err != nil {
		return nil, err
	}
	if size > most {
		return nil, ErrDamaged
	}
	data, err := io.ReadAll(io.LimitReader(in, int64(size)))
	if err == nil && len(data) < int(size) {
		err = io.ErrUnexpectedEOF
	}
	return data, err
}

// damaged explains a failure to read, or a failed check if err is nil.
func damaged(err error) error {
	switch {
	case errors.As(err, new(*fs.PathError)):
		return err
	case errors.Is(err, io.EOF), errors.Is(err, io.ErrUnexpectedEOF):
		return fmt.Errorf("%w: it is truncated", ErrDamaged)
	}
	return fmt.Errorf("%w: it is damaged", ErrDamaged)
}

// Unload checks the rest of the file, and gives its releases to sink. Without
// Decrypt, an encrypted file is only checked.
func (r *Reader) Unload(ctx context.Context, sink Sink) error {
	if r.locked {
		if _, err := io.Copy(io.Discard, r.in); err != nil {
			return damaged(err)
		}
		return nil
	}
	in, err := zstd.NewReader(r.in, zstd.WithDecoderMaxWindow(window), zstd.WithDecoderConcurrency(1))
	if err != nil {
		return err
	}
	defer in.Close()
	seen, buf := map[release.Chunk]bool{}, make([]byte, release.MaxChunk)
	for _, id := range r.Releases {
		encoded, err := readSized(in, release.MaxManifest)
		if err != nil || digest.Of(encoded) != id {
			return damaged(err)
		}
		m, err := release.Decode(encoded)
		if err != nil {
			return fmt.Errorf("%w: %w", ErrDamaged, err)
		}
		for _, chunk := range m.Chunks() {
			if seen[chunk] {
				continue
			}
			seen[chunk] = true
			data := buf[:chunk.Size]
			if _, err := io.ReadFull(in, data); err != nil || release.ChunkOf(data) != chunk {
				return damaged(err)
			}
			if err := errors.Join(ctx.Err(), sink.Put(chunk, data)); err != nil {
				return err
			}
		}
		if err := sink.Commit(m); err != nil {
			return err
		}
	}
	// The decoder takes a file that is cut off between its frames for whole.
	for _, rest := range []io.Reader{in, r.in} {
		if _, err := io.ReadFull(rest, buf[:1]); err != io.EOF {
			return damaged(err)
		}
	}
	return nil
}
