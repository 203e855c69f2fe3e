package container

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"lodestar/internal/content/digest"
	"lodestar/internal/content/image"
	"lodestar/internal/content/release"
	"lodestar/internal/runtime/process"
	"lodestar/internal/runtime/shim"
)

// Each layer is unpacked once, for all the releases and apps that have it on the same lower ones:
//
//	OWN/layers/KEY.RANDOM/files       what it changes, as overlayfs has written that
//	OWN/layers/KEY.RANDOM/files.seal  there once it is whole
//	OWN/layers/KEY.RANDOM/sketch      what tells whether a later layer is much like it
//	OWN/layers/KEY+BASE.RANDOM        only what differs from the layer named BASE, on which it is stacked
//
// A damaged layer is replaced under a new name, since other apps may be running on it.
const (
	layersDir = "layers"
	filesDir  = "files"
	onBase    = "+"
	// inUseFile, in an instance's bundle, names the layers that it runs on. Its release may come to link to others.
	inUseFile = "layers"
	// viewDir is where a thread mounts an image to look at it.
	viewDir = "view"
	// mostLayers keeps within what overlayfs mounts. An image's further layers are unpacked into the last.
	mostLayers = 128
)

var errDamagedLayer = errors.New("an unpacked layer is damaged")

// layersOf lists the files of the layers that a release's directory links to, the lowest first.
func layersOf(dir string) (layers []string) {
	layers, _ = readStack(filepath.Join(dir, stackDir)) // a short list fails its check
	return layers
}

func readStack(stack string) (layers []string, err error) {
	for {
		target, err := os.Readlink(filepath.Join(stack, strconv.Itoa(len(layers))))
		if errors.Is(err, fs.ErrNotExist) {
			return layers, nil
		} else if err != nil {
			return layers, err
		}
		layers = append(layers, filepath.Join(stack, target))
	}
}

func (l *launcher) checkLayers(layers []string) error {
	if len(layers) == 0 {
		return errDamagedLayer
	}
	var group errgroup.Group
	group.SetLimit(4) // each check uses all cores, but for its largest file
	for _, files := range layers {
		group.Go(func() error { return l.checkLayer(files) })
	}
	return group.Wait()
}

func (l *launcher) checkLayer(files string) error {
	return l.Tree.Check(files, func() error {
		if !isSealed(files, sealOf(files)) {
			return errDamagedLayer
		}
		return nil
	})
}

// layerKey names what some of an image's layers make, on top of all those before them.
func layerKey(i *image.Image, from, to int) string {
	return digest.Of(fmt.Append(nil, i.Config.RootFS.DiffIDs[:to], from)).String()
}

// stackLayers links a stack to an image's layers, and unpacks those of which there is no sound copy.
func (l *launcher) stackLayers(id digest.Sum, i *image.Image, stack string) error {
	count := min(max(len(i.Layers), 1), mostLayers)
	keys, ends := make([]string, count), make([]int, count)
	for n := range count {
		ends[n] = n + 1
		if n == count-1 {
			ends[n] = len(i.Layers)
		}
		keys[n] = layerKey(i, n, ends[n])
	}
	kept := l.findLayers(keys)
	defer l.keepLayers(slices.Concat(slices.Concat(kept...)...))()
	sound := make([][]string, count)
	var checks errgroup.Group
	checks.SetLimit(4)
	for n := range count {
		checks.Go(func() error {
			if at := slices.IndexFunc(kept[n], func(parts []string) bool { return l.checkLayers(parts) == nil }); at >= 0 {
				sound[n] = kept[n][at]
			}
			return nil
		})
	}
	_ = checks.Wait() // none fails
	var sealing errgroup.Group
	defer sealing.Wait() //nolint:errcheck // An earlier error is the one to tell.
	var below []string
	for n, parts := range sound {
		// Linux refuses an overlay that has one directory twice.
		if parts == nil || slices.Contains(below, parts[0]) {
			next := newLayer{launcher: l, release: id, image: i, from: n, to: ends[n], key: keys[n], lower: stacked(stack, len(below)), below: below}
			defer next.letGo()
			var err error
			if parts, err = next.unpack(); err != nil {
				return err
			}
			// Sealing reads every byte, so it is the full check for the first start.
			made := parts[len(parts)-1]
			sealing.Go(func() error { return l.Tree.Check(made, func() error { return seal(made) }) })
		}
		for _, files := range parts {
			relative, err := filepath.Rel(stack, files)
			if err := errors.Join(err, os.Symlink(relative, filepath.Join(stack, strconv.Itoa(len(below))))); err != nil {
				return err
			}
			below = append(below, files)
		}
	}
	return sealing.Wait()
}

// findLayers lists the sealed copies of each of some layers. A copy is its files, after those of its base if it has one.
func (l *launcher) findLayers(keys []string) [][][]string {
	found := make([][][]string, len(keys))
	entries, _ := os.ReadDir(l.Own(layersDir)) // they are then unpacked again
	for _, entry := range entries {
		name := strings.TrimSuffix(entry.Name(), filepath.Ext(entry.Name()))
		key, base, hasBase := strings.Cut(name, onBase)
		parts := []string{l.Own(layersDir, entry.Name(), filesDir)}
		n := slices.Index(keys, key)
		if n < 0 || unix.Access(sealOf(parts[0]), unix.F_OK) != nil {
			continue
		}
		if hasBase {
			parts = []string{l.Own(layersDir, base, filesDir), parts[0]}
		}
		found[n] = append(found[n], parts)
	}
	return found
}

// unpackLayer lets apply change the lower layers' tree, and leaves its changes in files. Through an
// overlay, links and whiteouts mean just what they would in one tree, and Linux writes its own marks for them.
func unpackLayer(lower unpacked, files string, apply func(root string) error) error {
	layer := filepath.Dir(files)
	work, root := filepath.Join(layer, "work"), filepath.Join(layer, "root")
	if err := errors.Join(os.MkdirAll(files, 0o700), os.Chmod(files, 0o755)); err != nil {
		return err
	}
	if len(lower.layers) == 0 {
		return apply(files)
	}
	err := errors.Join(os.Mkdir(work, 0o700), os.Mkdir(root, 0o700))
	if err == nil {
		err = shim.OnDoomedThread(func() error {
			// These options keep each file whole in one layer, whatever the kernel's defaults.
			if err := lower.mount(root, files, work, "index=off,metacopy=off,redirect_dir=nofollow"); err != nil {
				return err
			}
			// A child that another goroutine has just forked may still have a file open there.
			return errors.Join(apply(root), unix.Unmount(root, unix.MNT_DETACH))
		})
	}
	return errors.Join(err, os.RemoveAll(work), os.RemoveAll(root))
}

// mount lays the layers over each other at target, in this thread's own mounts, under a writable
// one unless upper is "". That is volatile. Otherwise its end would sync the whole disk, and no signal could shorten that wait.
func (u unpacked) mount(target, upper, work string, options ...string) error {
	if err := process.OwnMounts(); err != nil {
		return fmt.Errorf("this machine cannot run containers: %w", err)
	}
	// Relative paths keep a comma or colon in the agent's directory out of the options.
	options = append(options, "lowerdir="+strings.Join(u.layers, ":"))
	if upper != "" {
		relativeUpper, badUpper := filepath.Rel(u.dir, upper)
		relativeWork, badWork := filepath.Rel(u.dir, work)
		if err := errors.Join(badUpper, badWork); err != nil {
			return err
		}
		options = append(options, "volatile", "upperdir="+relativeUpper, "workdir="+relativeWork)
	}
	if err := unix.Chdir(u.dir); err != nil {
		return err
	}
	if err := unix.Mount("overlay", target, "overlay", unix.MS_NODEV, strings.Join(options, ",")); err != nil {
		return fmt.Errorf("containers need overlayfs, on a file system such as ext4 or XFS: mounting it at %s: %w", target, err)
	}
	return nil
}

// view lets look read the image's file system, on its own goroutine.
func (l *launcher) view(u unpacked, look func(root string) error) error {
	if len(u.layers) == 1 { // overlayfs wants two
		root, err := filepath.EvalSymlinks(filepath.Join(u.dir, u.layers[0]))
		if err != nil {
			return err
		}
		return look(root)
	}
	return shim.OnDoomedThread(func() error {
		if err := u.mount(l.Own(viewDir), "", ""); err != nil {
			return err
		}
		return look(l.Own(viewDir))
	})
}

// keepLayers spares some from sweeps, until letGo.
func (l *launcher) keepLayers(layers []string) (letGo func()) {
	add := func(n int) {
		l.sweeping.Lock()
		defer l.sweeping.Unlock()
		for _, files := range layers {
			l.kept[files] += n
			if l.kept[files] == 0 {
				delete(l.kept, files)
			}
		}
	}
	add(1)
	return func() { add(-1) }
}

// noteInUse spares a release's present layers from sweeps, for as long as an instance has its bundle.
func (l *launcher) noteInUse(launch process.Launch) error {
	var names []string
	for _, files := range layersOf(launch.Files) {
		names = append(names, filepath.Base(filepath.Dir(files)))
	}
	return os.WriteFile(filepath.Join(l.bundle(launch.ID), inUseFile), []byte(strings.Join(names, "\n")), 0o600)
}

func (l *launcher) layersInUse() (layers []string, err error) {
	bundles, err := os.ReadDir(l.Own("bundles"))
	if process.Exhausted(err) {
		return nil, err
	}
	for _, bundle := range bundles {
		names, err := os.ReadFile(filepath.Join(l.bundle(bundle.Name()), inUseFile))
		if process.Exhausted(err) {
			return nil, err
		}
		for name := range strings.FieldsSeq(string(names)) {
			layers = append(layers, l.Own(layersDir, name, filesDir))
		}
	}
	return layers, nil
}

// sweepLayers deletes those that no release links to, and no instance runs on.
func (l *launcher) sweepLayers() {
	trash, err := l.discardLayers()
	for _, dir := range trash {
		err = errors.Join(err, release.Remove(dir))
	}
	l.Warn("cannot delete an image's layers", err)
}

func (l *launcher) discardLayers() (trash []string, err error) {
	l.sweeping.Lock()
	defer l.sweeping.Unlock()
	// Layers are listed before the links, which are made before them.
	layers, unlisted := os.ReadDir(l.Own(layersDir))
	releases, err := os.ReadDir(l.Own("releases"))
	if err := errors.Join(unlisted, err); err != nil {
		return nil, err
	}
	var linked []string
	for _, entry := range releases {
		some, err := readStack(l.Own("releases", entry.Name(), stackDir))
		if process.Exhausted(err) { // it may link to any
			return nil, err
		}
		linked = append(linked, some...)
	}
	// These come last, since an instance takes them from the links.
	inUse, err := l.layersInUse()
	if err != nil {
		return nil, err
	}
	linked = append(linked, inUse...)
	for _, entry := range layers {
		if files := l.Own(layersDir, entry.Name(), filesDir); l.kept[files] == 0 && !slices.Contains(linked, files) {
			l.Forget(files)
			trash = append(trash, l.Own("trash", entry.Name()))
			err = errors.Join(err, os.Rename(filepath.Dir(files), trash[len(trash)-1]))
		}
	}
	return trash, err
}
