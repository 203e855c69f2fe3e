package image

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/opencontainers/go-digest"
	"github.com/opencontainers/image-spec/specs-go"
	oci "github.com/opencontainers/image-spec/specs-go/v1"
	"golang.org/x/sync/errgroup"

	"lodestar/internal/content/release"
)

// formerDigests annotates an inflated image with the digests that it had, so that references pinned to them still find it.
const formerDigests = "lodestar.digests"

// IsCompressed reports whether any of the image's layers is.
func (i *Image) IsCompressed() bool {
	return slices.ContainsFunc(i.Layers, func(layer oci.Descriptor) bool {
		reader, err := i.Blobs[layer.Digest].Open()
		if err != nil {
			return false // the failure comes again when the layer is read
		}
		defer reader.Close()
		return IsCompressed(reader)
	})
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

// Inflate makes a layout of the same images with no layer compressed. Their
// configurations, and so their ids, stay as they are.
func Inflate(ctx context.Context, images []*Image, sink release.Sink) (Layout, error) {
	w := &layoutWriter{sink: sink, files: Layout{}}
	if err := w.addLayers(ctx, images); err != nil {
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
	mu    sync.Mutex
	files Layout
}

// Put stops a few small layers from inflating without end.
func (w *layoutWriter) Put(chunk release.Chunk, data []byte) error {
	if w.size.Add(int64(len(data))) > release.MaxSize {
		return errors.New("inflated, the layers are larger than a release may be")
	}
	return w.sink.Put(chunk, data)
}

func (w *layoutWriter) add(ctx context.Context, name string, content io.Reader) error {
	chunks, err := release.SplitStream(ctx, content, w)
	w.mu.Lock()
	defer w.mu.Unlock()
	w.files[name] = chunks
	return err
}

// addLayers inflates each distinct layer once, the largest first so that the cores finish together.
func (w *layoutWriter) addLayers(ctx context.Context, images []*Image) error {
	type layer struct {
		*Image
		n int
	}
	var layers []layer
	seen := map[[2]digest.Digest]bool{}
	for _, found := range images {
		for n, content := range found.Config.RootFS.DiffIDs {
			if key := [2]digest.Digest{found.Layers[n].Digest, content}; !seen[key] {
				seen[key], layers = true, append(layers, layer{found, n})
			}
		}
	}
	slices.SortFunc(layers, func(a, b layer) int { return int(b.Layers[b.n].Size - a.Layers[a.n].Size) })
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(layersAtOnce())
	for _, l := range layers {
		group.Go(func() error {
			return l.readLayer(l.n, func(tar io.Reader) error { return w.add(ctx, validBlobPath(l.Config.RootFS.DiffIDs[l.n]), tar) })
		})
	}
	return group.Wait()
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
		size := release.Entry{Chunks: w.files[validBlobPath(content)]}.Size()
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
