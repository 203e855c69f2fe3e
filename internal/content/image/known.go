package image

import (
	"fmt"
	"io"
	"sync"

	"github.com/opencontainers/go-digest"
	oci "github.com/opencontainers/image-spec/specs-go/v1"

	sum "lodestar/internal/content/digest"
	"lodestar/internal/content/filetree"
	"lodestar/internal/content/release"
)

// Memory keeps the facts of layers that have been read whole, and may forget any. A name stands for both a layer's
// bytes and the digests that they were found to have, so no false digest is ever recalled. It is safe for concurrent use.
type Memory interface {
	Recall(name sum.Sum) (Facts, bool)
	Remember(name sum.Sum, facts Facts)
}

// Learnt is the Memory of one command. The zero value is empty.
type Learnt struct{ facts sync.Map }

// Recall implements Memory.
func (l *Learnt) Recall(name sum.Sum) (Facts, bool) {
	stored, _ := l.facts.Load(name)
	facts, ok := stored.(Facts)
	return facts, ok
}

// Remember implements Memory.
func (l *Learnt) Remember(name sum.Sum, facts Facts) { l.facts.Store(name, facts) }

func nameOf(chunks []release.Chunk, blob, content digest.Digest) sum.Sum {
	text := fmt.Appendln(nil, blob, content)
	for _, chunk := range chunks {
		text = append(text, chunk.Sum[:]...)
	}
	return sum.Of(text)
}

// facts reads a layer, unless the same bytes have passed before under the same digests.
func (i *Image) facts(n int, memory Memory, total *tally) (facts Facts, err error) {
	chunks := i.Blobs[i.Layers[n].Digest].Chunks()
	name := nameOf(chunks, i.Layers[n].Digest, i.Config.RootFS.DiffIDs[n])
	if known, ok := memory.Recall(name); ok {
		return known, inLayer(n, total.add(known.Size, known.Entries))
	}
	err = i.readLayer(n, Decompress, func(stream io.Reader) (err error) {
		facts, err = factsOf(stream, total)
		return err
	})
	if err == nil && len(chunks) > 0 {
		memory.Remember(name, facts)
	}
	return facts, err
}

// Known is a layer whose tar has been read, and found to have the digest Content.
type Known struct {
	Content digest.Digest   `cbor:"1,keyasint"`
	Chunks  []release.Chunk `cbor:"2,keyasint"`
	Facts   Facts           `cbor:"3,keyasint"`
}

// Know fails unless a release's file is a sound layer, not compressed, with a given digest.
func Know(content digest.Digest, file filetree.File, memory Memory) (Known, error) {
	if err := content.Validate(); err != nil {
		return Known{}, err
	}
	alone := Image{Layers: []oci.Descriptor{{Digest: content}}, Blobs: map[digest.Digest]filetree.File{content: file}}
	alone.Config.RootFS.DiffIDs = []digest.Digest{content}
	facts, err := alone.facts(0, memory, new(tally))
	return Known{content, file.Chunks(), facts}, err
}

// Teach spares whoever has a memory from reading the layer.
func (k Known) Teach(memory Memory) { memory.Remember(nameOf(k.Chunks, k.Content, k.Content), k.Facts) }
