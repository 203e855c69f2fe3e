package layers

import (
	"bytes"
	"path"
	"slices"
	"strings"

	oci "github.com/opencontainers/go-digest"

	"lodestar/internal/content/digest"
	"lodestar/internal/content/filetree"
	"lodestar/internal/content/image"
	"lodestar/internal/content/release"
)

// mostSearched bounds the releases in which a layer is looked for, since a new one is in none of them.
const mostSearched = 12

// Finder looks for layers in the ground's releases.
type Finder struct {
	// Open gives the files of a release that is here.
	Open   func(digest.Sum) (*release.Manifest, release.Source, error)
	Memory image.Memory
}

// Find gives those of some layers that the last of some releases have. A file's name proves
// nothing, so each is checked against its digest, unless the same bytes have passed before.
func (f Finder) Find(releases []digest.Sum, contents []oci.Digest) (found []image.Known) {
	wanted := map[string]oci.Digest{}
	for _, content := range contents {
		if name, err := image.BlobPath(content); err == nil {
			wanted[name] = content
		}
	}
	for _, id := range slices.Backward(releases[max(0, len(releases)-mostSearched):]) {
		if len(wanted) == 0 {
			break
		}
		m, chunks, err := f.Open(id)
		if err != nil {
			continue
		}
		for _, entry := range m.Entries() {
			name := entry.Path[max(0, strings.LastIndex(entry.Path, "blobs/")):]
			content, isWanted := wanted[name]
			if !isWanted || len(entry.Chunks) == 0 {
				continue
			}
			if known, err := image.Know(content, filetree.OfChunks(entry.Chunks, chunks), f.Memory); err == nil {
				found = append(found, known)
				delete(wanted, name)
			}
		}
	}
	return found
}

// leastLearnt is the size of a layer that takes some milliseconds to read.
const leastLearnt = 4 << 20

// Learn reads a release's large layers, in the order in which an upload brings them, so that Memory has those that
// are sound. An image's layers are uploaded inflated, so a compressed one is only some app's file.
func (f Finder) Learn(m *release.Manifest, chunks release.Source) {
	for _, entry := range m.Entries() {
		dir, name := path.Split(entry.Path)
		if !strings.HasSuffix(dir, "blobs/sha256/") || entry.Size() < leastLearnt {
			continue
		}
		head, err := chunks.Append(nil, entry.Chunks[0])
		if err != nil {
			return
		} else if !image.IsCompressed(bytes.NewReader(head)) {
			_, _ = image.Know(oci.NewDigestFromEncoded(oci.SHA256, name), filetree.OfChunks(entry.Chunks, chunks), f.Memory) // its deploy meets any fault again
		}
	}
}
