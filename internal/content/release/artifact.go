package release

import (
	"context"
	"errors"
	"io"
	"os"
	"slices"
	"sync"
)

// Artifact is a release read in place: it serves chunks from the artifact
// itself, and spools only those that it had to decompress.
type Artifact struct {
	*Manifest
	Built   Built
	spool   *Spool
	origins *Table[*seen]
}

// seen is a chunk as it was when it was hashed.
type seen struct {
	origin
	sum   QuickSum
	chunk Chunk
}

// NewArtifact has no manifest, and only the chunks that are Put in it. The caller must Close it.
func NewArtifact() (*Artifact, error) {
	spool, err := NewSpool("")
	if err != nil {
		return nil, err
	}
	return &Artifact{spool: spool, origins: NewTable(func(s *seen) *Chunk { return &s.chunk })}, nil
}

// Open reads an artifact as Read does. The caller must Close it.
func Open(ctx context.Context, artifact string) (*Artifact, error) {
	return open(ctx, artifact, newTree())
}

// OpenVerbatim is Open with every file and mode as it is, in a checkout too.
func OpenVerbatim(ctx context.Context, artifact string) (*Artifact, error) {
	files := newTree()
	files.verbatim = true
	return open(ctx, artifact, files)
}

func open(ctx context.Context, artifact string, files *tree) (*Artifact, error) {
	a, err := NewArtifact()
	if err != nil {
		return nil, err
	}
	var mu sync.Mutex
	a.Manifest, err = read(ctx, artifact, files, func(chunk Chunk, data []byte, at origin) error {
		if at.path == "" {
			return a.spool.Put(chunk, data)
		}
		found := &seen{at, QuickSumOf(data), chunk}
		mu.Lock()
		defer mu.Unlock()
		a.origins.Add(found)
		return nil
	})
	if err != nil {
		return nil, errors.Join(err, a.Close())
	}
	a.Built = files.built
	for _, s := range files.sightings {
		if s.large {
			a.Built.large = append(a.Built.large, s)
		}
	}
	return a, nil
}

// Append implements Source.
func (a *Artifact) Append(buf []byte, chunk Chunk) ([]byte, error) {
	at, ok := a.origins.Find(chunk)
	if !ok {
		return a.spool.Append(buf, chunk)
	}
	file, err := os.Open(at.path)
	if err != nil {
		return buf, err
	}
	defer file.Close()
	grown := slices.Grow(buf, int(chunk.Size))[:len(buf)+int(chunk.Size)]
	if _, err := file.ReadAt(grown[len(buf):], at.offset); err != nil && err != io.EOF {
		return buf, err
	}
	if QuickSumOf(grown[len(buf):]) != at.sum {
		return buf, invalid("%s changed while it was being read", at.path)
	}
	return grown, nil
}

// Put implements Sink, for the chunks of a release that is derived from the artifact.
func (a *Artifact) Put(chunk Chunk, data []byte) error {
	if a.origins.Has(chunk) {
		return nil
	}
	return a.spool.Put(chunk, data)
}

// Promise has the artifact call load, once, if one of some chunks is wanted and is not there. That must Put them.
func (a *Artifact) Promise(chunks []Chunk, load func() error) {
	a.spool.promise(chunks, sync.OnceValue(load))
}

// As is another release of the same chunks. Closing either closes both.
func (a *Artifact) As(m *Manifest) *Artifact {
	return &Artifact{Manifest: m, Built: a.Built, spool: a.spool, origins: a.origins}
}

// Close frees the artifact's temporary disk space.
func (a *Artifact) Close() error { return a.spool.Close() }
