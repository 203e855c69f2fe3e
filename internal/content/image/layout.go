package image

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/opencontainers/go-digest"
	"github.com/opencontainers/image-spec/specs-go"
	oci "github.com/opencontainers/image-spec/specs-go/v1"
	"golang.org/x/sync/errgroup"

	"lodestar/internal/content/release"
)

// formerDigests annotates an inflated image with the digests that it had, so that references pinned to them still find it.
const formerDigests = "lodestar.digests"

// IsCompressed reports whether any of the image's layers is, unless that is damaged. It reads none.
func (i *Image) IsCompressed() bool {
	return !slices.EqualFunc(i.Layers, i.Config.RootFS.DiffIDs, func(layer oci.Descriptor, content digest.Digest) bool { return layer.Digest == content })
}

// Packaging tells the files of an archive that make up its images from any that lie beside them.
func Packaging(images []*Image) func(name string) bool {
	names := map[string]bool{oci.ImageLayoutFile: true, oci.ImageIndexFile: true, dockerIndexFile: true, "repositories": true}
	for _, found := range images {
		for _, name := range found.paths {
			names[name] = true
		}
	}
	return func(name string) bool { return names[name] || strings.HasPrefix(name+"/", oci.ImageBlobsDir+"/") }
}

// Layout is the files of an OCI layout, by their paths.
type Layout map[string][]release.Chunk

// AddBlob adds a small blob, whose digest is valid.
func (l Layout) AddBlob(data []byte, sum digest.Digest, sink release.Sink) (err error) {
	l[validBlobPath(sum)], err = release.Split(data, sink)
	return err
}

// Finish adds the files that stand beside the blobs.
func (l Layout) Finish(index oci.Index, sink release.Sink) error {
	for name, value := range map[string]any{oci.ImageIndexFile: index, oci.ImageLayoutFile: oci.ImageLayout{Version: oci.ImageLayoutVersion}} {
		data, err := json.Marshal(value)
		if err == nil {
			l[name], err = release.Split(data, sink)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Gather makes a layout of only some of a release's images, as they are. It reads no layer.
func Gather(images []*Image, sink release.Sink) (Layout, error) {
	files, index := Layout{}, oci.Index{Versioned: specs.Versioned{SchemaVersion: 2}}
	for _, found := range images {
		for sum, blob := range found.Blobs {
			files[validBlobPath(sum)] = blob.Chunks()
		}
		entry := oci.Descriptor{MediaType: found.MediaType, Digest: found.Digests[0], Size: int64(len(found.Manifest))}
		if err := files.AddBlob(found.Manifest, entry.Digest, sink); err != nil {
			return nil, err
		}
		index.Manifests = append(index.Manifests, found.listings(entry)...)
	}
	return files, files.Finish(index, sink)
}

// Tars has the chunks of some layers' tars, by their digests.
type Tars map[digest.Digest][]release.Chunk

// Inflate makes a layout of the same images with no layer compressed. Their configurations, and so their
// ids, stay as they are. It reads only the layers that tars lacks, adds them there, and teaches them to memory.
func Inflate(ctx context.Context, images []*Image, tars Tars, sink release.Sink, memory Memory) (Layout, error) {
	w := &layoutWriter{sink: sink, files: Layout{}, tars: tars}
	if err := w.addLayers(ctx, images, memory); err != nil {
		return nil, err
	}
	index := oci.Index{Versioned: specs.Versioned{SchemaVersion: 2}}
	for _, found := range images {
		entry, err := w.addImage(found)
		if err != nil {
			return nil, err
		}
		index.Manifests = append(index.Manifests, found.listings(entry)...)
	}
	return w.files, w.files.Finish(index, sink)
}

type layoutWriter struct {
	sink  release.Sink
	size  atomic.Int64
	files Layout
	tars  Tars
}

// Put stops a few small layers from inflating without end.
func (w *layoutWriter) Put(chunk release.Chunk, data []byte) error {
	if w.size.Add(int64(len(data))) > release.MaxSize {
		return errors.New("inflated, the layers are larger than a release may be")
	}
	return w.sink.Put(chunk, data)
}

// Split inflates a layer into chunks, and learns its facts on the way.
func (i *Image) Split(ctx context.Context, n int, sink release.Sink) (Known, error) {
	known := Known{Content: i.Config.RootFS.DiffIDs[n]}
	err := i.readLayer(n, decompressOnAllCores, func(stream io.Reader) error {
		toCut, copied := io.Pipe()
		var cutting errgroup.Group
		cutting.Go(func() (err error) {
			known.Chunks, err = release.SplitStream(ctx, toCut, sink)
			toCut.CloseWithError(err)
			return err
		})
		defer copied.Close()
		both := bufio.NewReaderSize(io.TeeReader(stream, copied), aheadSize)
		facts, err := factsOf(both, new(tally))
		if err == nil {
			_, err = io.Copy(io.Discard, both)
		}
		known.Facts = facts
		copied.CloseWithError(err)
		return cmp.Or(cutting.Wait(), err)
	})
	return known, err
}

// addLayers inflates each distinct layer once, the largest first so that the cores finish together.
func (w *layoutWriter) addLayers(ctx context.Context, images []*Image, memory Memory) error {
	type layer struct {
		*Image
		n int
	}
	var layers []layer
	seen := map[[2]digest.Digest]bool{}
	for _, found := range images {
		for n, content := range found.Config.RootFS.DiffIDs {
			if key := [2]digest.Digest{found.Layers[n].Digest, content}; !seen[key] && w.tars[content] == nil {
				seen[key], layers = true, append(layers, layer{found, n})
			}
		}
	}
	slices.SortFunc(layers, func(a, b layer) int { return int(b.Layers[b.n].Size - a.Layers[a.n].Size) })
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(layersAtOnce())
	read := make([]Known, len(layers))
	for at, l := range layers {
		group.Go(func() (err error) {
			read[at], err = l.Split(ctx, l.n, w)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for _, known := range read {
		w.tars[known.Content] = known.Chunks
		known.Teach(memory)
	}
	return nil
}

// addImage adds the configuration and a manifest, once the layers are there.
func (w *layoutWriter) addImage(found *Image) (oci.Descriptor, error) {
	config, err := found.Blobs[found.config.Digest].ReadAll(LargestDocument)
	if err == nil {
		err = w.files.AddBlob(config, found.config.Digest, w.sink)
	}
	if err != nil {
		return oci.Descriptor{}, err
	}
	manifest := newManifest(found.config.Digest, found.config.Size)
	manifest.Layers = []oci.Descriptor{}
	for _, content := range found.Config.RootFS.DiffIDs {
		w.files[validBlobPath(content)] = w.tars[content]
		size := release.Entry{Chunks: w.tars[content]}.Size()
		manifest.Layers = append(manifest.Layers, oci.Descriptor{MediaType: oci.MediaTypeImageLayer, Digest: content, Size: size})
	}
	data, err := json.Marshal(manifest)
	if err != nil {
		return oci.Descriptor{}, err
	}
	entry := oci.Descriptor{MediaType: manifest.MediaType, Digest: digest.FromBytes(data), Size: int64(len(data))}
	return entry, w.files.AddBlob(data, entry.Digest, w.sink)
}

// listings are the entries that give an index the image's names, platform and former digests.
func (i *Image) listings(entry oci.Descriptor) (entries []oci.Descriptor) {
	if i.Config.OS != "" && i.Config.Architecture != "" {
		entry.Platform = &i.Config.Platform
	}
	var former []string
	for _, sum := range i.Digests {
		former = append(former, sum.String())
	}
	// An entry has room for two names.
	for names := i.Names; len(names) > 0 || entries == nil; names = names[min(2, len(names)):] {
		entry.Annotations = map[string]string{formerDigests: strings.Join(former, " ")}
		if len(names) > 1 {
			entry.Annotations[containerdName], entry.Annotations[oci.AnnotationRefName] = names[0], names[1]
		} else if len(names) > 0 {
			entry.Annotations[oci.AnnotationRefName] = names[0]
		}
		entries = append(entries, entry)
	}
	return entries
}
