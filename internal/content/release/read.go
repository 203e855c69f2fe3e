package release

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"
)

// Read turns the artifact at a path into a manifest, giving its chunks to sink.
// The artifact is a directory, a zip, or a tar that is plain or compressed with
// gzip, zstd, xz or bzip2. An image archive is the tar that it is.
// Version control's own files are left out, and a directory in a checkout loses that checkout's umask.
func Read(ctx context.Context, artifact string, sink Sink) (*Manifest, error) {
	m, _, err := ReadBuilt(ctx, artifact, sink)
	return m, err
}

// ReadBuilt is Read, and also gives what the release leaves out.
func ReadBuilt(ctx context.Context, artifact string, sink Sink) (*Manifest, Built, error) {
	files := newTree()
	m, err := read(ctx, artifact, files, func(chunk Chunk, data []byte, _ origin) error { return sink.Put(chunk, data) })
	return m, files.built, err
}

func read(ctx context.Context, artifact string, files *tree, put putFunc) (*Manifest, error) {
	info, err := os.Stat(artifact)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, invalid("%s does not exist", artifact)
	} else if err != nil {
		return nil, err
	}
	hashers, ctx := startHashers(ctx, put)
	if info.IsDir() || info.Mode().IsRegular() {
		files.sightings = []sighting{sight(artifact, info)}
	}
	if info.IsDir() {
		err = readDir(ctx, artifact, files, hashers)
	} else {
		err = readArchive(ctx, artifact, files, hashers)
	}
	var m *Manifest
	if err = hashers.finish(err); err == nil {
		m, err = files.manifest()
	}
	// An archive that is still arriving is also cut short, but this says why.
	if changed := checkAll(files.sightings); changed != nil {
		return nil, changed
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", artifact, err)
	}
	return m, nil
}

// pendingFile is a file whose bytes can be read at any time.
type pendingFile struct {
	node *node
	open func() (io.ReadCloser, error)
	at   origin
	size int64
}

func (f pendingFile) cut(ctx context.Context, with *cutter) error {
	reader, err := f.open()
	if err != nil {
		return err
	}
	return errors.Join(with.cut(ctx, f.node, reader, f.at), reader.Close())
}

// longCut is the size of a file that takes some 20 ms to cut.
const longCut = 32 << 20

// cutAll reads files in parallel.
func cutAll(ctx context.Context, files []pendingFile, hashers *hashers) error {
	group, ctx := errgroup.WithContext(ctx)
	queue := make(chan pendingFile, len(files))
	// One goroutine cuts a file, so a large one that came last would leave the others idle.
	for _, large := range []bool{true, false} {
		for _, file := range files {
			if file.size >= longCut == large {
				queue <- file
			}
		}
	}
	close(queue)
	for range min(workers(), len(files)) {
		group.Go(func() error {
			cutter := cutter{hashers: hashers}
			defer cutter.flush()
			for file := range queue {
				if err := file.cut(ctx, &cutter); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// inode identifies a file across its hard links.
type inode struct{ device, number uint64 }

// walk visits everything under root, parents first, with paths relative to it.
func walk(root string, visit func(name string, info fs.FileInfo) error) error {
	// The trailing slash follows a root that is itself a symbolic link.
	return filepath.Walk(root+"/", func(full string, info fs.FileInfo, err error) error {
		if err != nil {
			return err
		}
		name, err := filepath.Rel(root, full)
		if err != nil || name == "." {
			return err
		}
		return visit(filepath.ToSlash(name), info)
	})
}

// readDir cuts large files while it still looks for the rest, since that keeps only one core busy.
func readDir(ctx context.Context, root string, files *tree, hashers *hashers) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(1 + 4*workers())
	group.Go(func() error {
		var pending []pendingFile
		err := listDir(ctx, root, files, func(file pendingFile) {
			cutNow := func() error { return cutInSections(ctx, file, min(1+int(file.size/leastSection), workers()), hashers) }
			if file.size < largeFile || !group.TryGo(cutNow) {
				pending = append(pending, file)
			}
		})
		if err != nil {
			return err
		}
		return cutAll(ctx, pending, hashers)
	})
	return group.Wait()
}

// listDir adds a directory's entries, and tells found of each file, whose bytes it leaves unread.
func listDir(ctx context.Context, root string, files *tree, found func(pendingFile)) error {
	seen := map[inode]string{}
	umasks := checkoutsAt(root)
	foreign, err := foreignAt(ctx, files.system, root)
	if err != nil {
		return err
	}
	err = walk(root, func(name string, info fs.FileInfo) error {
		if leftOut := files.leavesOut(name) || foreign.isLitter(name); leftOut && info.IsDir() {
			return filepath.SkipDir
		} else if leftOut {
			return nil
		}
		full := filepath.Join(root, name)
		id, err := inodeOf(full, info)
		if err != nil {
			return err
		}
		var target string
		if info.Mode()&fs.ModeSymlink != 0 {
			if target, err = os.Readlink(full); err != nil {
				return err
			}
		}
		mode, target, err := foreign.asOnLinux(ctx, name, info.Mode(), target)
		if err != nil {
			return err
		}
		if first, ok := seen[id]; ok {
			return files.link(name, first)
		}
		node, err := files.add(name, mode, info.Size(), target)
		if err == nil && !files.verbatim && !files.system.modeless {
			umasks.undo(name, node, info)
		}
		if err == nil && node.kind != Symlink {
			files.sightings = append(files.sightings, sight(full, info))
		}
		if err == nil && node.kind == File && info.Mode()&0o111 != 0 {
			files.built.noteCapabilities(name, permitted(capabilityOf(full)))
		}
		if err == nil && node.kind == File {
			seen[id] = name
			found(pendingFile{node, func() (io.ReadCloser, error) { return os.Open(full) }, origin{path: full}, info.Size()})
		}
		return errors.Join(err, ctx.Err())
	})
	if err = cmp.Or(err, foreign.checkNames()); err != nil {
		return err
	}
	if files.built.Dir, err = filepath.Abs(root); err != nil {
		return err
	}
	umasks.undoPulls(ctx)
	umasks.keepPrivate(ctx)
	return umasks.checkOpened()
}
