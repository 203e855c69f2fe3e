package patch

import (
	"io"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"lodestar/internal/content/patch/scratch"
)

// inPlace is a file that any goroutine may read at random, straight from its chunks. It spares
// Apply a temporary copy of each archive in a base, such as an image's layers. Each reading of a
// chunk hashes it, so a file that is read in too scattered an order is copied after all.
type inPlace struct {
	f    *forest
	file *node
	// ends has the offset after each chunk.
	ends []int64
	// loaded counts the bytes of the chunks that were read.
	loaded atomic.Int64
	copy   func() (scratch.Blob, error)

	mu sync.Mutex
	// recent has the last chunks that were read, the newest last.
	recent []loadedChunk
}

type loadedChunk struct {
	index int
	data  []byte
}

const (
	// inPlaceFrom is the least size for which a copy costs more than the chunks that are kept in memory.
	inPlaceFrom = 8 << 20
	// mostPasses allows for finding an archive's members, reading the sources, and copying what is unchanged.
	mostPasses   = 3
	recentChunks = 8
)

func (f *forest) readInPlace(file *node) *inPlace {
	p := &inPlace{f: f, file: file, ends: make([]int64, len(file.chunks))}
	var end int64
	for i, chunk := range file.chunks {
		end += int64(chunk.Size)
		p.ends[i] = end
	}
	p.copy = sync.OnceValues(func() (scratch.Blob, error) { return f.keep(f.blobOf(extent{node: file})) })
	return p
}

func (p *inPlace) Size() int64 { return p.file.size }

func (p *inPlace) ReadAt(out []byte, at int64) (read int, err error) {
	if p.loaded.Load() > mostPasses*p.Size() {
		copied, err := p.copy()
		if err != nil {
			return 0, p.f.fail(err)
		}
		return copied.ReadAt(out, at)
	}
	for i := sort.Search(len(p.ends), func(i int) bool { return p.ends[i] > at }); read < len(out); i++ {
		if i == len(p.ends) {
			return read, io.EOF
		}
		data, err := p.chunk(i)
		if err != nil {
			return read, p.f.fail(err)
		}
		n := copy(out[read:], data[len(data)-int(p.ends[i]-at):])
		read, at = read+n, at+int64(n)
	}
	return read, nil
}

func (p *inPlace) chunk(index int) ([]byte, error) {
	p.mu.Lock()
	if at := slices.IndexFunc(p.recent, func(c loadedChunk) bool { return c.index == index }); at >= 0 {
		defer p.mu.Unlock()
		return p.recent[at].data, nil
	}
	p.mu.Unlock()
	data, err := p.f.source.Append(nil, p.file.chunks[index])
	if err != nil {
		return nil, err
	}
	p.loaded.Add(int64(len(data)))
	p.mu.Lock()
	defer p.mu.Unlock()
	p.recent = append(slices.Delete(p.recent, 0, max(0, len(p.recent)+1-recentChunks)), loadedChunk{index, data})
	return data, nil
}

// fail keeps an error of the source. The reader of a nested container may take that for a flaw in its
// format, and the patch would then be called malformed when its base only needs mending.
func (f *forest) fail(err error) error {
	f.failure.CompareAndSwap(nil, &err)
	return err
}
