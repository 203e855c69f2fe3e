package deflate

import (
	"encoding/binary"
	"math"

	"lodestar/internal/content/patch/match"
	"lodestar/internal/platform/cursor"
)

// forecast serves a writer's tokens by position, to a parse that may stray from them.
type forecast struct {
	tokens []token
	at     int // where tokens[0] starts
}

// next needs ascending positions within the parsed text.
func (f *forecast) next(at int) token {
	for f.at+f.tokens[0].length() <= at {
		f.at, f.tokens = f.at+f.tokens[0].length(), f.tokens[1:]
	}
	t := f.tokens[0]
	if f.at == at {
		return t
	}
	if rest := f.at + t.length() - at; rest >= minMatch {
		return matchToken(rest, t.distance())
	}
	return literal
}

// occurrences names a match's distance by how many nearer ones would do as well, which is mostly none.
type occurrences struct {
	data    []byte
	indexed int
	head    [1 << 15]int32
	back    [2 * windowSize]int32
}

const maxRank, maxWalk = 200, 1 << 10

// each visits the distances at which data[at:at+length] occurs, nearest first, for ascending at.
func (o *occurrences) each(at, length int, visit func(distance int) bool) {
	for o.indexed = max(o.indexed, at-windowSize); o.indexed <= at; o.indexed++ {
		b := o.data[o.indexed:]
		head := &o.head[(uint32(b[0])|uint32(b[1])<<8|uint32(b[2])<<16)*goMultiplier>>17]
		o.back[o.indexed%len(o.back)], *head = *head, int32(o.indexed+1)
	}
	from := at
	for range maxWalk {
		from = int(o.back[from%len(o.back)]) - 1
		if from < max(at-windowSize, 0) {
			return
		}
		if match.CommonPrefix(o.data[from:], o.data[at:at+length]) == length && !visit(at-from) {
			return
		}
	}
}

// corrector writes and reads corrections. Each replaces the token forecast at
// one position, and is the gap since the last one ended, the token's length,
// and for a match either its rank among occurrences or maxRank and its distance.
type corrector struct {
	text
	found *occurrences
	last  int // where the last correction ended
}

func (c *corrector) occurrences() *occurrences {
	if c.found == nil {
		c.found = &occurrences{data: c.data}
	}
	return c.found
}

// note appends the correction that puts t at a position.
func (c *corrector) note(out []byte, at int, t token) []byte {
	out = binary.AppendUvarint(binary.AppendUvarint(out, uint64(at-c.last)), uint64(t.length()))
	c.last = at + t.length()
	if t == literal {
		return out
	}
	rank, found := 0, false
	c.occurrences().each(at, t.length(), func(distance int) bool {
		found = distance == t.distance()
		if !found {
			rank++
		}
		return !found && rank < maxRank
	})
	if found {
		return append(out, byte(rank))
	}
	return binary.LittleEndian.AppendUint16(append(out, maxRank), uint16(t.distance()))
}

// nextAt reads where the next correction applies.
func (c *corrector) nextAt(in *cursor.Cursor) int {
	if in.Len() == 0 {
		return math.MaxInt
	}
	return c.last + in.Count(len(c.data))
}

// read reads the rest of the correction at a position.
func (c *corrector) read(in *cursor.Cursor, at int) token {
	length := in.Count(min(maxMatch, len(c.data)-at))
	c.last = at + length
	if length < minMatch {
		return literal
	}
	rank, distance := int(in.Byte()), 0
	if rank == maxRank {
		distance = int(in.Byte()) | int(in.Byte())<<8
	} else {
		c.occurrences().each(at, length, func(d int) bool {
			distance = d
			rank--
			return rank >= 0
		})
	}
	if distance < 1 || distance > windowSize {
		in.Require(false)
		return literal
	}
	return matchToken(length, distance)
}
