// Package inflate stores a release's images with their layers decompressed.
//
// A cluster needs what a layer holds, not the bytes that some compressor made of
// it. Inflated, a layer costs what its changed files cost, on the link and in every store.
package inflate

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"

	"lodestar/internal/content/filetree"
	"lodestar/internal/content/image"
	"lodestar/internal/content/release"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/runtime/kube"
)

// Guess names the runtime that a release is for, where no spec does.
func Guess(m *release.Manifest, source release.Source) spec.Runtime {
	files := filetree.Release(m, source)
	if image.IsArchive(files) {
		return spec.Container
	}
	if opened, err := kube.Open(files); err == nil && len(opened.Images) > 0 {
		if _, err := opened.Objects(); err == nil {
			return spec.Kubernetes
		}
	}
	return spec.Process
}

// archives are those that a runtime reads as images, by their paths. A process sees its files, so they must stay as they are.
func archives(runtime spec.Runtime, files filetree.Tree) map[string]filetree.Tree {
	if runtime == spec.Container {
		return map[string]filetree.Tree{".": files}
	}
	if runtime == spec.Kubernetes {
		if opened, err := kube.Open(files); err == nil {
			return opened.Archives
		}
	}
	return nil
}

// Inflater reads each layer once at most, for all the releases that it makes.
type Inflater struct {
	store  release.Store
	memory image.Memory
	tars   image.Tars
	lender *lender
}

// New returns an inflater that puts new chunks in store, and teaches memory each layer.
func New(store release.Store, memory image.Memory) *Inflater {
	return &Inflater{store: store, memory: memory, tars: image.Tars{}}
}

// Images is Inflater.Images, for a caller that will not inspect the release.
func Images(ctx context.Context, runtime spec.Runtime, m *release.Manifest, store release.Store) (*release.Manifest, error) {
	return New(store, new(image.Learnt)).Images(ctx, runtime, m)
}

// Images returns the release with each archive that has compressed layers
// replaced by a layout that has none. It
// returns m itself if there is no such archive. One that is damaged stays as
// it is, for the release's inspection to explain.
func (in *Inflater) Images(ctx context.Context, runtime spec.Runtime, m *release.Manifest) (*release.Manifest, error) {
	var edited edit
	for at, files := range archives(runtime, filetree.Release(m, in.store)) {
		images, layout, err := in.inflate(ctx, files)
		if err != nil {
			return nil, err
		} else if layout == nil {
			continue
		}
		if edited == nil {
			edited = newEdit(m)
		}
		edited.replace(at, image.Packaging(images), layout)
	}
	return edited.release(m), nil
}

// Layout is Images for the files of one layout, which need be in no release yet. It gives nil if that is to stay as it is.
func (in *Inflater) Layout(ctx context.Context, files filetree.Tree) (*release.Manifest, error) {
	_, layout, err := in.inflate(ctx, files)
	if layout == nil {
		return nil, err
	}
	m, _ := release.OfFiles(layout) // as in edit.release
	return m, nil
}

// inflate gives no layout for an archive that is damaged, or has no compressed layer.
func (in *Inflater) inflate(ctx context.Context, files filetree.Tree) ([]*image.Image, image.Layout, error) {
	images, _ := image.Read(files) // one that is damaged has none
	in.borrow(ctx, images)
	if !slices.ContainsFunc(images, (*image.Image).IsCompressed) {
		return nil, nil, nil
	}
	layout, err := image.Inflate(ctx, images, in.tars, in.store, in.memory)
	if ctx.Err() != nil || errors.Is(err, release.ErrMissing) || errors.As(err, new(*fs.PathError)) {
		return nil, nil, errors.Join(err, ctx.Err())
	}
	return images, layout, nil
}

// edit is a release's entries, by their paths.
type edit map[string]release.Entry

func newEdit(m *release.Manifest) edit {
	e := edit{}
	for _, entry := range m.Entries() {
		e[entry.Path] = entry
	}
	return e
}

// release is the original if nothing was edited, or if the edit would pass a limit that the original keeps.
func (e edit) release(original *release.Manifest) *release.Manifest {
	if e == nil {
		return original
	}
	edited, err := release.New(e.entries(original))
	if err != nil {
		return original
	}
	return edited
}

// replace puts a layout where an archive is. A tar becomes a directory of its name.
func (e edit) replace(at string, isPackaging func(string) bool, layout image.Layout) {
	within := func(name string) (string, bool) { return strings.CutPrefix(name, strings.TrimPrefix(at+"/", "./")) }
	goes := func(name string) bool {
		inner, ok := within(name)
		return ok && isPackaging(inner)
	}
	maps.DeleteFunc(e, func(name string, entry release.Entry) bool {
		_, inside := within(name)
		return goes(name) || inside && entry.Kind == release.Symlink && goes(path.Join(path.Dir(name), entry.Link))
	})
	for name, chunks := range layout {
		name = path.Join(at, name)
		e[name] = release.Entry{Path: name, Mode: 0o644, Chunks: chunks}
		for dir := path.Dir(name); dir != "." && e[dir].Kind != release.Dir; dir = path.Dir(dir) {
			e[dir] = release.Entry{Path: dir, Kind: release.Dir, Mode: 0o755}
		}
	}
}

// entries gives a hard link its own bytes if the file that it shared them with has been replaced.
func (e edit) entries(original *release.Manifest) (entries []release.Entry) {
	for _, name := range slices.Sorted(maps.Keys(e)) {
		entry := e[name]
		if entry.Kind == release.HardLink {
			first, _ := original.Find(entry.Link)
			if now, ok := e[entry.Link]; !ok || now.Kind != release.File || !slices.Equal(now.Chunks, first.Chunks) {
				entry = release.Entry{Path: name, Mode: first.Mode, Chunks: first.Chunks}
			}
		}
		entries = append(entries, entry)
	}
	return entries
}
