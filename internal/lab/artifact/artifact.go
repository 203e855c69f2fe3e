// Package artifact generates the lab's releases.
//
// A version is a list of extents of keyed random streams, so any version is
// quick to derive, costs no disk until it is written, and cannot be compressed.
package artifact

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"lodestar/internal/content/digest"
)

// App is a series of versions, all of one size.
type App struct {
	// Seed is the scenario's. Images with one seed share their base.
	Seed uint64
	Name string
	// Kind is binary, tree, model or image.
	Kind string
	Size int64
}

// Version is one version's files. It is immutable.
type Version struct {
	app    App
	number int
	files  []file
}

type file struct {
	path string
	mode os.FileMode
	// base files change only when the others cannot hold a version's new bytes.
	base    bool
	extents []extent
}

// extent is a run of the stream with one id.
type extent struct {
	stream       uint64
	offset, size int64
}

func (f file) size() (size int64) {
	for _, e := range f.extents {
		size += e.size
	}
	return size
}

// Version returns version len(changes), given the change of versions 1, 2 and so on.
func (a App) Version(changes ...float64) Version {
	v := a.first()
	for _, change := range changes {
		v = v.Next(change)
	}
	return v
}

// stream names the bytes that are new in one version of the app.
func (a App) stream(number int) uint64 {
	return uint64(digest.Of(fmt.Appendf(nil, "%s/%d", a.Name, number)).Short())
}

const baseStream = 0

func (a App) first() Version {
	v := Version{app: a}
	random := rand.New(rand.NewPCG(a.Seed, a.stream(0)))
	var used int64
	add := func(path string, mode os.FileMode, size int64) {
		size = min(size, a.Size-used)
		if size > 0 {
			v.files = append(v.files, file{path: path, mode: mode, extents: []extent{{a.stream(0), used, size}}})
			used += size
		}
	}
	switch a.Kind {
	case "tree":
		for i := 0; used < a.Size; i++ {
			add(fmt.Sprintf("src/package%03d/file%02d.src", i/40, i%40), 0o644, logUniform(random, 1<<10, 64<<10))
		}
	case "model":
		add("config.json", 0o644, a.Size/10_000)
		for i := 0; used < a.Size; i++ {
			add(fmt.Sprintf("weights/shard%02d.bin", i), 0o644, 500_000_000)
		}
	case "image":
		for base := a.Size * 4 / 5; used < base; {
			size := min(64<<20, base-used)
			path := fmt.Sprintf("base/layer%02d", len(v.files))
			v.files = append(v.files, file{path: path, mode: 0o644, base: true, extents: []extent{{baseStream, used, size}}})
			used += size
		}
		add("bin/app", 0o755, a.Size)
	default:
		add("bin/app", 0o755, a.Size*9/10)
		add("lib/libapp.so", 0o644, a.Size*9/100)
		add("share/app.conf", 0o644, a.Size)
	}
	return v
}

func logUniform(random *rand.Rand, least, most float64) int64 {
	return int64(least * math.Pow(most/least, random.Float64()))
}

// Write creates the version's files in dir.
func (v Version) Write(dir string) error {
	key := digest.Of(binary.BigEndian.AppendUint64(nil, v.app.Seed))
	block, err := aes.NewCipher(key[:16])
	if err != nil {
		return err
	}
	const writers = 4
	var group errgroup.Group
	for first := range min(writers, len(v.files)) {
		group.Go(func() error {
			buf := make([]byte, 256<<10)
			for i := first; i < len(v.files); i += writers {
				if err := v.files[i].write(dir, block, buf); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

func (f file) write(dir string, block cipher.Block, buf []byte) (err error) {
	path := filepath.Join(dir, f.path)
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	out, err := os.Create(path)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, out.Chmod(f.mode), out.Close()) }()
	for _, e := range f.extents {
		counter := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, e.stream), uint64(e.offset/aes.BlockSize))
		stream := cipher.NewCTR(block, counter)
		skipped := buf[:e.offset%aes.BlockSize]
		stream.XORKeyStream(skipped, skipped)
		for left := e.size; left > 0; left -= int64(len(buf)) {
			data := buf[:min(left, int64(len(buf)))]
			clear(data)
			stream.XORKeyStream(data, data)
			if _, err := out.Write(data); err != nil {
				return err
			}
		}
	}
	return nil
}
