package release

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"

	"golang.org/x/sync/errgroup"
)

// Read turns the artifact at a path into a manifest, giving its chunks to sink.
// The artifact is a directory, a zip, or a tar that is plain or compressed with
// gzip, zstd, xz or bzip2. An image archive is the tar that it is.
// Version control's own files are left out, and a directory in a checkout loses that checkout's umask.
func Read(ctx context.Context, artifact string, sink Sink) (*Manifest, error) {
	return read(ctx, artifact, newTree(), func(chunk Chunk, data []byte, _ origin) error { return sink.Put(chunk, data) })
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
}

// cutAll reads files in parallel.
func cutAll(ctx context.Context, files []pendingFile, hashers *hashers) error {
	group, ctx := errgroup.WithContext(ctx)
	queue := make(chan pendingFile, len(files))
	for _, file := range files {
		queue <- file
	}
	close(queue)
	for range min(workers(), len(files)) {
		group.Go(func() error {
			cutter := cutter{hashers: hashers}
			defer cutter.flush()
			for file := range queue {
				reader, err := file.open()
				if err != nil {
					return err
				}
				if err := errors.Join(cutter.cut(ctx, file.node, reader, file.at), reader.Close()); err != nil {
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

func inodeOf(info fs.FileInfo) inode {
	stat := info.Sys().(*syscall.Stat_t)
	return inode{uint64(stat.Dev), stat.Ino} //nolint:unconvert // Dev's type varies by platform.
}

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
		return visit(name, info)
	})
}

func readDir(ctx context.Context, root string, files *tree, hashers *hashers) error {
	var pending []pendingFile
	seen := map[inode]string{}
	umasks := checkoutsAt(root)
	err := walk(root, func(name string, info fs.FileInfo) error {
		if leftOut := files.leavesOut(name); leftOut && info.IsDir() {
			return filepath.SkipDir
		} else if leftOut {
			return nil
		}
		full := filepath.Join(root, name)
		if first, ok := seen[inodeOf(info)]; ok {
			return files.link(name, first)
		}
		var target string
		if info.Mode()&fs.ModeSymlink != 0 {
			var err error
			if target, err = os.Readlink(full); err != nil {
				return err
			}
		}
		node, err := files.add(name, info.Mode(), info.Size(), target)
		if err == nil && !files.verbatim {
			umasks.undo(name, node, info)
		}
		if err == nil && node.kind != Symlink {
			files.sightings = append(files.sightings, sight(full, info))
		}
		if err == nil && node.kind == File && info.Mode()&0o111 != 0 {
			files.built.noteCapabilities(name, permitted(capabilityOf(full)))
		}
		if err == nil && node.kind == File {
			seen[inodeOf(info)] = name
			pending = append(pending, pendingFile{node, func() (io.ReadCloser, error) { return os.Open(full) }, origin{path: full}})
		}
		return errors.Join(err, ctx.Err())
	})
	if err != nil {
		return err
	}
	if files.built.Dir, err = filepath.Abs(root); err != nil {
		return err
	}
	umasks.undoPulls(ctx)
	umasks.keepPrivate(ctx)
	return cutAll(ctx, pending, hashers)
}

// Artifact is a release read in place: it serves chunks from the artifact
// itself, and spools only those that it had to decompress.
type Artifact struct {
	*Manifest
	Built   Built
	spool   *Spool
	origins map[Chunk]origin
}

// NewArtifact has no manifest, and only the chunks that are Put in it. The caller must Close it.
func NewArtifact() (*Artifact, error) {
	spool, err := NewSpool("")
	if err != nil {
		return nil, err
	}
	return &Artifact{spool: spool, origins: map[Chunk]origin{}}, nil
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
		mu.Lock()
		defer mu.Unlock()
		a.origins[chunk] = at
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
	at, ok := a.origins[chunk]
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
	if ChunkOf(grown[len(buf):]) != chunk {
		return buf, invalid("%s changed while it was being read", at.path)
	}
	return grown, nil
}

// Put implements Sink, for the chunks of a release that is derived from the artifact.
func (a *Artifact) Put(chunk Chunk, data []byte) error {
	if _, ok := a.origins[chunk]; ok {
		return nil
	}
	return a.spool.Put(chunk, data)
}

// As is another release of the same chunks. Closing either closes both.
func (a *Artifact) As(m *Manifest) *Artifact {
	return &Artifact{Manifest: m, Built: a.Built, spool: a.spool, origins: a.origins}
}

// Close frees the artifact's temporary disk space.
func (a *Artifact) Close() error { return a.spool.Close() }
