package container

import (
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"lodestar/internal/content/digest"
	"lodestar/internal/content/image"
	"lodestar/internal/content/release"
)

// newLayer is the making of some of an image's layers into one of a stack.
type newLayer struct {
	*launcher
	release  digest.Sum
	image    *image.Image
	from, to int
	key      string
	// lower is the stack so far, and below has its layers' files.
	lower unpacked
	below []string
	held  []func()
}

// hold spares a layer from sweeps until letGo, by when the stack links to it.
func (n *newLayer) hold(files string) { n.held = append(n.held, n.keepLayers([]string{files})) }

func (n *newLayer) letGo() {
	for _, end := range n.held {
		end()
	}
}

func (n *newLayer) heldDir(name string) string {
	files := n.Own(layersDir, name+"."+rand.Text(), filesDir)
	n.hold(files)
	return files
}

// unpack returns what findLayers will, once the last of it is sealed.
func (n *newLayer) unpack() (parts []string, err error) {
	var chunks []release.Chunk
	if n.to == n.from+1 {
		chunks = n.image.Blobs[n.image.Layers[n.from].Digest].Chunks()
	}
	files := n.heldDir(n.key)
	base, size := n.findBase(chunks)
	if base == "" && n.config.Admit != nil {
		end, err := n.config.Admit(n.release, release.Unholed(chunks))
		if err != nil {
			return nil, err
		}
		defer end()
	}
	var found *differences
	err = unpackLayer(n.lower, files, func(root string) (err error) {
		if base == "" {
			return n.image.UnpackLayers(root, n.from, n.to)
		}
		found, err = n.unpackBeside(root, files, base, size)
		return err
	})
	switch {
	case err != nil:
		return nil, err
	case found == nil:
		return []string{files}, writeSketch(files, chunks)
	}
	// The name says that it is not whole. A file that said so might be lost with the power, while the seal was not.
	rest := n.heldDir(n.key + onBase + filepath.Base(filepath.Dir(base)))
	return []string{base, rest}, errors.Join(found.mark(), os.Rename(filepath.Dir(files), filepath.Dir(rest)))
}

// findBase gives the sound layer, of any app, that is most like one with some chunks, and the size of its tar.
func (n *newLayer) findBase(chunks []release.Chunk) (files string, size int64) {
	for _, like := range likeLayers(n.Own(layersDir), chunks) {
		n.hold(like.files)
		if !slices.Contains(n.below, like.files) && n.checkLayer(like.files) == nil {
			return like.files, like.Size
		}
	}
	return "", 0
}

// unpackBeside gives nil if it has made the layer whole after all.
func (n *newLayer) unpackBeside(root, files, base string, size int64) (*differences, error) {
	dir, err := unix.Open(base, unix.O_PATH|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	defer unix.Close(dir)
	spared, err := n.image.UnpackBeside(root, n.from, func(name string) (*os.File, error) {
		how := unix.OpenHow{Flags: unix.O_RDONLY | unix.O_NONBLOCK | unix.O_CLOEXEC, Resolve: unix.RESOLVE_NO_SYMLINKS | unix.RESOLVE_BENEATH}
		file, err := unix.Openat2(dir, "."+name, &how)
		if err != nil {
			return nil, err
		}
		return os.NewFile(uintptr(file), base+name), nil
	})
	if err != nil {
		return nil, err
	}
	found := &differences{base: base, top: files, below: n.below, spared: spared, shown: map[string]bool{}}
	// A base stays for as long as anything lies on it, so most of it must be of use.
	if spared.Size() < size/2 || found.compare("") != nil {
		return nil, spared.Write(spared.Names()...)
	}
	return found, spared.Write(slices.DeleteFunc(spared.Names(), func(name string) bool { return found.shown[name] })...)
}
