// Package pull takes an image from a registry, as the files of an OCI layout.
// It is for an operator's computer: no node talks to a registry.
package pull

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/distribution/reference"
	"github.com/opencontainers/go-digest"
	"github.com/opencontainers/image-spec/specs-go"
	oci "github.com/opencontainers/image-spec/specs-go/v1"
	"golang.org/x/sync/errgroup"
	"oras.land/oras-go/v2/content"
	"oras.land/oras-go/v2/registry/remote"

	"lodestar/internal/content/filetree"
	"lodestar/internal/content/image"
	"lodestar/internal/content/release"
)

// ErrBadName is wrapped by a failure that is in what was asked for, and would come again.
var ErrBadName = errors.New("no such image")

const (
	mostManifests = 1000
	blobsAtOnce   = 3
)

// Image is one image in a registry. Its tag is read once, so all its platforms are of one build.
type Image struct {
	name       reference.Named
	repository *remote.Repository
	root       oci.Descriptor
	store      release.Store
	// documents are the manifests and indexes so far. blobs fetch the rest, each once, and in turns.
	documents map[digest.Digest][]byte
	blobs     map[digest.Digest]func() ([]release.Chunk, error)
	turns     chan struct{}
	failure   atomic.Pointer[error]
}

// Open finds an image by a name as docker takes it. Its blobs will go to store.
// Each wait that the registry asks for is told in notes.
func Open(ctx context.Context, name string, store release.Store, notes io.Writer) (*Image, error) {
	named, err := reference.ParseDockerRef(name)
	if err != nil {
		return nil, fmt.Errorf("%w: %w; a name is like registry.example.org/team/web:1.4", ErrBadName, err)
	}
	i := &Image{name: named, store: store, documents: map[digest.Digest][]byte{}, blobs: map[digest.Digest]func() ([]release.Chunk, error){}}
	i.turns = make(chan struct{}, blobsAtOnce)
	if i.repository, i.root, err = resolve(ctx, named, notes); err != nil {
		return nil, i.explain(err)
	}
	return i, nil
}

// ID tells this build from any other, whichever of its platforms are fetched.
func (i *Image) ID() [sha256.Size]byte { return sha256.Sum256([]byte(i.root.Digest)) }

// Select finds the image's builds for Linux on some architectures, or on all if none is given.
// It needs a build for each, unless someWillDo, as for an app that keeps to some of a cluster's machines.
func (i *Image) Select(ctx context.Context, architectures []string, someWillDo bool) (*Builds, error) {
	w := walk{Image: i, architectures: architectures, files: image.Layout{}, wanted: map[string]oci.Descriptor{}}
	if err := w.visit(ctx, i.root); err != nil {
		return nil, i.explain(err)
	}
	lacking := slices.DeleteFunc(slices.Clone(architectures), func(name string) bool { return slices.Contains(w.offered, name) })
	enough := len(lacking) == 0 || someWillDo && len(lacking) < len(architectures)
	if image.IsIndex(i.root.MediaType) && !enough {
		return nil, fmt.Errorf("%w: it has no build for linux/%s, only for [%s]; build one, or pick other machines with spec.machines", ErrBadName, lacking[0], strings.Join(w.offered, ", "))
	}
	for _, blob := range w.wanted {
		if i.blobs[blob.Digest] == nil {
			i.blobs[blob.Digest] = sync.OnceValues(func() ([]release.Chunk, error) { return i.fetchBlob(ctx, blob) })
		}
	}
	entry := oci.Descriptor{MediaType: i.root.MediaType, Digest: i.root.Digest, Size: i.root.Size, Annotations: map[string]string{oci.AnnotationRefName: i.name.String()}}
	if err := w.files.Finish(oci.Index{Versioned: specs.Versioned{SchemaVersion: 2}, Manifests: []oci.Descriptor{entry}}, i.store); err != nil {
		return nil, err
	}
	return &Builds{image: i, documents: w.files, blobs: w.wanted}, nil
}

// Builds are a layout of some of an image's builds, by paths. Its layers are fetched only as they are needed.
type Builds struct {
	image     *Image
	documents image.Layout
	blobs     map[string]oci.Descriptor
}

// Files fetches each blob as it is first opened.
func (b *Builds) Files() filetree.Tree {
	files := filetree.Tree{}
	for name, blob := range b.blobs {
		files[name] = filetree.Lazy(blob.Size, b.image.store, b.image.blobs[blob.Digest])
	}
	for name, chunks := range b.documents {
		files[name] = filetree.OfChunks(chunks, b.image.store)
	}
	return files
}

// Release fetches all the blobs.
func (b *Builds) Release() (*release.Manifest, error) {
	files := maps.Clone(b.documents)
	var group errgroup.Group
	var mu sync.Mutex
	for name, blob := range b.blobs {
		group.Go(func() error {
			chunks, err := b.image.blobs[blob.Digest]()
			mu.Lock()
			defer mu.Unlock()
			files[name] = chunks
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return release.OfFiles(files)
}

// walk gathers what some architectures need of an image.
type walk struct {
	*Image
	architectures, offered []string
	files                  image.Layout
	wanted                 map[string]oci.Descriptor
	visited                int
}

func (w *walk) visit(ctx context.Context, entry oci.Descriptor) error {
	w.visited++
	if w.visited > mostManifests {
		return fmt.Errorf("%w: it lists more than %d manifests", release.ErrInvalid, mostManifests)
	}
	data, err := w.document(ctx, "manifests", entry)
	if err != nil {
		return err
	}
	var listed struct {
		Config            oci.Descriptor
		Layers, Manifests []oci.Descriptor
	}
	if err := json.Unmarshal(data, &listed); err != nil {
		return fmt.Errorf("%w: the manifest %s: %w", release.ErrInvalid, entry.Digest, err)
	}
	// An index need not give its images' platforms.
	if inIndex := entry.Digest != w.root.Digest; inIndex && entry.Platform == nil && !image.IsIndex(entry.MediaType) {
		if platform, err := w.platformIn(ctx, listed.Config); err != nil || !w.takes(platform) {
			return err
		}
	}
	if err := w.files.AddBlob(data, entry.Digest, w.store); err != nil {
		return err
	}
	for _, child := range listed.Manifests {
		isKnown := image.IsIndex(child.MediaType) || image.IsManifest(child.MediaType) // an index may list anything else
		if isKnown && (child.Platform == nil || w.takes(*child.Platform)) {
			if err := w.visit(ctx, child); err != nil {
				return err
			}
		}
	}
	if image.IsIndex(entry.MediaType) {
		return nil
	}
	var size int64
	for _, blob := range append(listed.Layers, listed.Config) {
		name, err := image.BlobPath(blob.Digest)
		if err != nil || blob.Size < 0 || blob.Size > release.MaxSize-size {
			return fmt.Errorf("%w: %s is not the manifest of an image of up to %d GB", release.ErrInvalid, entry.Digest, release.MaxSize/1_000_000_000)
		}
		w.wanted[name], size = blob, size+blob.Size
	}
	return nil
}

func (w *walk) takes(platform oci.Platform) bool {
	if platform.OS == "linux" && !slices.Contains(w.offered, platform.Architecture) {
		w.offered = append(w.offered, platform.Architecture)
	}
	return platform.OS == "linux" && (len(w.architectures) == 0 || slices.Contains(w.architectures, platform.Architecture))
}

// platformIn reads an image's configuration. That of a signature or another artifact has no platform.
func (i *Image) platformIn(ctx context.Context, config oci.Descriptor) (platform oci.Platform, err error) {
	data, err := i.document(ctx, "blobs", config)
	_ = json.Unmarshal(data, &platform)
	return platform, err
}

func (i *Image) document(ctx context.Context, kind string, entry oci.Descriptor) (data []byte, err error) {
	if data, ok := i.documents[entry.Digest]; ok {
		return data, nil
	}
	if entry.Digest.Validate() != nil || entry.Size > image.LargestDocument {
		return nil, fmt.Errorf("%w: %q is not a manifest", release.ErrInvalid, entry.Digest)
	}
	body := &download{ctx: ctx, repository: i.repository, kind: kind, wanted: entry}
	defer body.Close()
	if data, err = content.ReadAll(body, entry); err == nil {
		i.documents[entry.Digest] = data
	}
	return data, err
}

// fetchBlob asks for nothing more once one blob has failed, since each failure may have taken minutes.
func (i *Image) fetchBlob(ctx context.Context, blob oci.Descriptor) ([]release.Chunk, error) {
	i.turns <- struct{}{}
	defer func() { <-i.turns }()
	if failure := i.failure.Load(); failure != nil {
		return nil, *failure
	}
	body := &download{ctx: ctx, repository: i.repository, kind: "blobs", wanted: blob}
	defer body.Close()
	checked := content.NewVerifyReader(body, blob)
	chunks, err := release.SplitStream(ctx, checked, i.store)
	if err == nil {
		err = checked.Verify()
	}
	if err != nil {
		i.failure.CompareAndSwap(nil, new(i.explain(fmt.Errorf("the blob %s: %w", blob.Digest, err))))
		return nil, *i.failure.Load()
	}
	return chunks, nil
}
