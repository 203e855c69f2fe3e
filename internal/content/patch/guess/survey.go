package guess

import (
	"context"
	"math"
	"sync"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"

	"lodestar/internal/content/patch"
	"lodestar/internal/content/patch/container"
	"lodestar/internal/content/patch/delta"
	"lodestar/internal/content/patch/exe"
	"lodestar/internal/content/patch/floats"
	"lodestar/internal/content/patch/offheap"
	"lodestar/internal/content/patch/version"
	"lodestar/internal/content/release"
)

const (
	// At most so many places are sampled, evenly over what changed.
	places   = 256
	mostSpan = 8 << 10
	// probeSize is how much of a place is compressed, to see how well it does.
	probeSize = 16 << 10
	// packedAbove is the share that compression leaves of what is compressed already.
	packedAbove = 0.9
	// zippedAbove is the same for a zip, whose small members each have a header.
	zippedAbove = 0.7
	// workers is how many goroutines share a guess, since a deploy waits for it. It is fixed, so that the guess is.
	workers = 8
)

// It cannot fail with these options.
var compressor = sync.OnceValue(func() *zstd.Encoder {
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(workers), zstd.WithWindowSize(probeSize), zstd.WithAllLitEntropyCompression(true))
	return encoder
})

type survey struct {
	source release.Source
	// added and gone are the files with chunks that only the target has, and only the base.
	added, gone []change
	// stride is how many bytes each place stands for.
	stride       float64
	changedFiles int
	files        []*file
	places       []*place
}

type change struct {
	release.Entry
	own []release.Chunk
}

// changesOf lists each chunk of m that other lacks, once.
func changesOf(m *release.Manifest, other []release.Chunk) (changes []change, bytes int64) {
	seen := release.SetOf(other)
	for _, entry := range m.Entries() {
		c := change{entry, release.AddNew(seen, entry.Chunks)}
		bytes += release.Entry{Chunks: c.own}.Size()
		if len(c.own) > 0 {
			changes = append(changes, c)
		}
	}
	return changes, bytes
}

// newSurvey is of a target against the chunks that a base has.
func newSurvey(target *release.Manifest, has []release.Chunk, source release.Source) *survey {
	added, bytes := changesOf(target, has)
	stride := max(float64(bytes)/places, min(float64(bytes), windowsPerPlace*windowSize))
	return &survey{source: source, added: added, changedFiles: len(added), stride: stride}
}

// surveyAgainst takes a base that may be nil.
func surveyAgainst(target, base *release.Manifest, source release.Source) *survey {
	if base == nil {
		return newSurvey(target, nil, source)
	}
	s := newSurvey(target, base.Chunks(), source)
	s.gone, _ = changesOf(base, target.Chunks())
	return s
}

// eachSampled visits the chunks that have places, evenly over what changed, with the places' offsets. first is set for a file's first.
func (s *survey) eachSampled(visit func(c change, first bool, chunk release.Chunk, offsets []int)) {
	next := s.stride / 2
	for _, c := range s.added {
		first := true
		for _, chunk := range c.own {
			var offsets []int
			for ; next < float64(chunk.Size); next += s.stride {
				offsets = append(offsets, int(max(0, next-s.stride/2)))
			}
			next -= float64(chunk.Size)
			if len(offsets) > 0 {
				visit(c, first, chunk, offsets)
				first = false
			}
		}
	}
}

// Sampled lists the chunks of a target that Survey reads.
func Sampled(target, base *release.Manifest) (chunks []release.Chunk) {
	var has []release.Chunk
	if base != nil {
		has = base.Chunks()
	}
	newSurvey(target, has, nil).eachSampled(func(c change, first bool, chunk release.Chunk, _ []int) {
		if first {
			chunks = append(chunks, c.Chunks[0])
		}
		chunks = append(chunks, chunk)
	})
	return chunks
}

// sample takes the places.
func (s *survey) sample() error {
	var group errgroup.Group
	group.SetLimit(workers)
	s.eachSampled(func(c change, first bool, chunk release.Chunk, offsets []int) {
		if first {
			f := &file{path: c.Path}
			s.files = append(s.files, f)
			group.Go(offheap.Guarded(func() error { return s.sniff(f, c.Chunks[0]) }))
		}
		taken := make([]place, len(offsets))
		for i := range taken {
			taken[i].file, s.places = s.files[len(s.files)-1], append(s.places, &taken[i])
		}
		group.Go(offheap.Guarded(func() error { return s.take(taken, chunk, offsets) }))
	})
	return group.Wait()
}

// compare looks for the places in the chunks that are gone.
func (s *survey) compare(ctx context.Context) error {
	s.pair()
	var gone []release.Chunk
	for _, c := range s.gone {
		gone = append(gone, c.own...)
	}
	if err := align(ctx, s.places, gone, s.source); err != nil {
		return err
	}
	share := s.stride / windowsPerPlace
	for _, p := range s.places {
		p.file.floats = p.file.floats || p.floats && p.file.format == container.None
		p.file.edits += float64(p.edits()) * s.stride / float64(p.span)
		p.file.changed += s.stride
		if p.ratio > packedAbove || p.file.format == container.Zip && p.ratio > zippedAbove {
			p.file.dense += s.stride
		}
		for w, equal := range p.best {
			switch {
			case equal == windowSize:
				p.file.same += share
			case equal >= windowSize/2, p.file.paired && p.ratio <= packedAbove && isTable(p.windows[w][:]):
				p.file.near += share
			case p.ratio > packedAbove:
				p.file.packed += share
			default:
				p.file.fresh += share * p.ratio
			}
		}
	}
	return nil
}

func (s *survey) sniff(f *file, first release.Chunk) error {
	head, err := s.source.Append(nil, first)
	head = head[:min(len(head), container.SniffSize)]
	f.format, f.program = container.Sniff(version.Newest, f.path, head), exe.MayKnow(head)
	return err
}

// take fills in a place at each of some offsets in a chunk.
func (s *survey) take(places []place, chunk release.Chunk, offsets []int) error {
	data, err := s.source.Append(nil, chunk)
	if err != nil {
		return err
	}
	places[0].floats = floats.Likely(data)
	for i, from := range offsets {
		p, from := &places[i], max(0, min(from, len(data)-min(mostSpan, int(s.stride))))
		probe := data[max(0, min(from, len(data)-probeSize)):]
		p.span, p.ratio, probe = min(len(data)-from, int(s.stride), mostSpan), 1, probe[:min(len(probe), probeSize)]
		if !delta.LooksRandom(probe) {
			p.ratio = min(1, float64(len(compressor().EncodeAll(probe, nil)))/float64(len(probe)))
		}
		for w := range p.windows {
			copy(p.windows[w][:], data[from+p.offset(w):])
		}
	}
	return nil
}

// pair finds the sampled files' earlier selves: by path, or else the nearest in length with the same alias.
func (s *survey) pair() {
	sizes, byPath, byAlias := map[string]int64{}, map[string]int64{}, map[string][]int64{}
	for _, c := range s.added {
		sizes[c.Path] = c.Size()
	}
	for _, c := range s.gone {
		byPath[c.Path] = c.Size()
	}
	for _, c := range s.gone {
		if _, stays := sizes[c.Path]; !stays {
			byAlias[patch.Alias(c.Path)] = append(byAlias[patch.Alias(c.Path)], c.Size())
		}
	}
	for _, f := range s.files {
		earlier := byAlias[patch.Alias(f.path)]
		if size, ok := byPath[f.path]; ok {
			earlier = []int64{size}
		}
		f.paired, f.growth = len(earlier) > 0, math.Inf(1)
		for _, size := range earlier {
			f.growth = min(f.growth, math.Abs(float64(sizes[f.path]-size)))
		}
	}
}
