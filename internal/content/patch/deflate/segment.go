package deflate

import (
	"encoding/binary"
	"io"
	"slices"
	"sync"

	"lodestar/internal/platform/cursor"
)

// A segment is a run of whole blocks that can be described, and rebuilt, without the others.
//
// Its recipe is:
//
//	writer + 32 × phase
//	length of the blocks' descriptions, then each: a byte as below, perhaps a count, perhaps a header
//	corrections, to the end
type segment struct {
	text
	phase  uint // how many bits of its first byte belong to the segment before
	blocks []block
}

// The bits of a block's description, after the two of its kind.
const (
	isFinal      = 1 << 2
	onlyLiterals = 1 << 3
	styleShift   = 4
	countsBytes  = 1 << 6
	countsTokens = 1 << 7 // with neither count, the block takes the rest of the segment
)

var tokenBuffers = sync.Pool{New: func() any { return new([]token) }}

func (b *block) hasMatches() bool {
	return slices.ContainsFunc(b.tokens, func(t token) bool { return t != literal })
}

// corrections lists where the blocks, as far as end, depart from what a writer would do.
func (s *segment) corrections(w *writer, end int) (out []byte) {
	buffer := tokenBuffers.Get().(*[]token)
	defer tokenBuffers.Put(buffer)
	*buffer = w.parse((*buffer)[:0], s.text, end)
	f, c := forecast{*buffer, s.start}, corrector{text: s.text, last: s.start}
	if end < len(s.data) {
		end -= 2 * maxMatch // the cut spoils the last choices
	}
	at := s.start
	for i := range s.blocks {
		b := &s.blocks[i]
		if !b.hasMatches() {
			at += b.size
			continue
		}
		for _, t := range b.tokens {
			if at >= end {
				return out
			}
			if f.next(at) != t {
				out = c.note(out, at, t)
			}
			at += t.length()
		}
	}
	return out
}

// identify finds the writer that needs the fewest corrections. It tries each
// on a sample, and on the whole only if the sample leaves it in the running.
func (s *segment) identify() (best int, corrections []byte) {
	const nearlyExact = 32
	sampleEnd := s.start
	for i := range s.blocks {
		if s.blocks[i].hasMatches() {
			break
		}
		sampleEnd += s.blocks[i].size
	}
	if sampleEnd == len(s.data) {
		return 0, nil
	}
	sampleEnd = min(s.start+((sampleEnd-s.start)/maxStored+1)*maxStored, len(s.data))
	var bestSample []byte
	whole := false
	for i := range writers {
		sample := s.corrections(&writers[i], sampleEnd)
		if len(sample) <= nearlyExact && sampleEnd < len(s.data) {
			if all := s.corrections(&writers[i], len(s.data)); !whole || len(all) < len(corrections) {
				best, corrections, whole = i, all, true
			}
			if len(corrections) <= nearlyExact {
				break
			}
		} else if !whole && (i == 0 || len(sample) < len(bestSample)) {
			best, bestSample = i, sample
			if len(sample) == 0 {
				break
			}
		}
	}
	if sampleEnd == len(s.data) {
		return best, bestSample
	} else if !whole {
		corrections = s.corrections(&writers[best], len(s.data))
	}
	return best, corrections
}

func (s *segment) lastTokens() (recent []token) {
	toEnd := len(s.data) - s.start
	for i := range s.blocks {
		toEnd -= s.blocks[i].size
		recent = s.blocks[i].appendRecent(recent, toEnd)
	}
	return recent
}

func (s *segment) describe() []byte {
	index, corrections := s.identify()
	styles := [2]style{zlibStyle, goStyle}
	if writers[index].family >= goFlate {
		styles = [2]style{goStyle, zlibStyle}
	}
	var list []byte
	at := s.start
	for _, b := range s.blocks {
		description, count := b.kind, b.size
		if b.final {
			description |= isFinal
		}
		if !b.hasMatches() {
			description |= onlyLiterals
		}
		switch {
		case at+b.size == len(s.data):
		case description&onlyLiterals != 0 || writers[index].family == goSpeed:
			description |= countsBytes
		default:
			description, count = description|countsTokens, len(b.tokens)
		}
		var spelled bitWriter
		if b.kind == dynamicBlock {
			if i := slices.IndexFunc(styles[:], func(st style) bool {
				h := st.header(b.tokens, s.data[at:])
				return h.equal(&b.header)
			}); i >= 0 {
				description |= byte(styles[i]) << styleShift
			} else {
				b.header.write(&spelled)
			}
		}
		list = append(list, description)
		if description&(countsBytes|countsTokens) != 0 {
			list = binary.AppendUvarint(list, uint64(count))
		}
		list = append(list, spelled.align()...)
		at += b.size
	}
	out := binary.AppendUvarint([]byte{byte(index) | byte(s.phase)<<5}, uint64(len(list)))
	return slices.Concat(out, list, corrections)
}

// packed is a rebuilt segment. The first phase bits of its first byte are zeros.
type packed struct {
	data  []byte
	phase uint
}

// rebuild follows a segment's recipe. It sends its last tokens to the next segment, come what may.
func rebuild(t text, recipe []byte, next chan<- []token) (packed, error) {
	var recent []token
	defer func() { next <- recent }()
	in := new(cursor.Over(recipe))
	first := in.Byte()
	list := new(cursor.Over(in.Take(in.Count(len(recipe)))))
	if int(first&31) >= len(writers) {
		return packed{}, ErrRecipe
	}
	forecasts, chosen := tokenBuffers.Get().(*[]token), tokenBuffers.Get().(*[]token)
	defer tokenBuffers.Put(forecasts)
	defer tokenBuffers.Put(chosen)
	*forecasts = writers[first&31].parse((*forecasts)[:0], t, len(t.data))
	f, c := forecast{*forecasts, t.start}, corrector{text: t, last: t.start}
	correctAt := c.nextAt(in)
	w := bitWriter{count: uint(first >> 5), out: make([]byte, 0, (len(t.data)-t.start)/3)}
	for at, blocks := t.start, 0; list.Len() > 0; blocks++ {
		description := list.Byte()
		b := block{kind: description & 3, final: description&isFinal != 0, tokens: (*chosen)[:0]}
		start, end, tokens := at, len(t.data), len(t.data)
		if description&countsBytes != 0 {
			end = at + list.Count(end-at)
		} else if description&countsTokens != 0 {
			tokens = list.Count(end - at)
		}
		if b.kind == storedBlock {
			at = end
		}
		for at < end && len(b.tokens) < tokens {
			choice := literal
			if at == correctAt {
				choice = c.read(in, at)
				correctAt = c.nextAt(in)
			} else if description&onlyLiterals == 0 {
				choice = f.next(at)
			}
			b.tokens, at = append(b.tokens, choice), at+choice.length()
		}
		*chosen, b.size = b.tokens, at-start
		recent = b.appendRecent(recent, len(t.data)-at)
		ok := b.kind <= dynamicBlock && blocks < segmentBlocks
		if st := style(description >> styleShift & 3); b.kind == dynamicBlock && st != spelledOut {
			b.header = st.header(b.tokens, t.data[start:])
		} else if b.kind == dynamicBlock && ok {
			b.header, ok = readSpelledHeader(list)
		}
		if !ok || !b.write(&w, t.data[start:at]) {
			return packed{}, ErrRecipe
		}
	}
	if in.Failed() || list.Failed() {
		return packed{}, ErrRecipe
	}
	return packed{w.align(), uint(first >> 5)}, nil
}

func readSpelledHeader(list *cursor.Cursor) (header, bool) {
	f := inflaters.Get().(*inflater)
	defer inflaters.Put(f)
	r := bitReader{unread: list.Rest(), err: io.EOF}
	h, ok := readHeader(&r, &f.literals)
	list.Take(int(r.position()+7) / 8)
	return h, ok
}
