package link

import (
	"cmp"
	"encoding/binary"
	"math"
	"math/bits"
	"time"

	"lodestar/internal/dtn/congestion"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/platform/cursor"
)

// A datagram, where "n" is an unsigned varint:
//
//	clear:   version 1 | from n | to n | incarnation 7 | sequence n
//	sealed:  flags 1 | stamp 4 | oldest n | symbol or status
//	tag:     12
//
//	symbol:  block n | sources-1 1 | index 1 | bytes
//	status:  top-oldest n | options 1 | an ack, or else any hearsay, gauge and echo 4
//	hearsay: owner n | Unix milliseconds n | 2*seconds old+doubted n
//	gauge:   disowned n
//	ack:     incarnation 7 | heard n | loss 1 | burst 1 | base n | top-base n | any alive 1, reading and tally | holes
//	reading: heard-until n | until-from n | lost n | milliseconds n
//	tally:   heard-sequence n | sequence+1-received n | arrived n | held n, both in tallyUnits
//	hole:    blocks skipped n | 2*absent n
//	    or:  blocks skipped n | 2*spans+1 n | each span's first 1 and count-1 1
//
// On a bearer the version has 64 added, the bearer's id 2 follows "to", and a status with no ack may end in:
//
//	credit:  2*first+granted 1 | token 4 | bytes n | owed n | period n | limit n | own n | peer's n | at n | a carrier's sum n, if any
//	summons: 4 1 | a standby's id 2
//
// On a busy link most datagrams are brief, and the receiver takes the rest from
// the last full one:
//
//	clear:   version+128 1 | from n | to n | the sequence's low bytes 2
//	sealed:  block n | sources-1 1 | index 1 | bytes
//	tag:     12
const (
	// MTU bounds a datagram that is received, with its Headers: those of IPv4 and UDP.
	MTU     = 1500
	Headers = 28
	// fullSize bounds one that is sent. With IPv6's longer header that is 1,280
	// bytes, which every path carries, so no round trip is needed to find out.
	fullSize = congestion.Datagram

	datagramVersion = 1
	bearerVersion   = datagramVersion | 0x40
	bearerIDSize    = 2
	maxCount        = 1 << 60
	briefMark       = 0x80
	incarnationSize = 7
	tagSize         = 12
	maxSequence     = 1 << 40 // the nonce has five bytes for it
	longestHeaders  = 83
	maxSymbol       = fullSize - longestHeaders
	tallyUnit       = 100 * time.Microsecond
	maxTallyTime    = 1 << 44 // over 50 years
)

const (
	flagStatus = 1 << iota
	flagIdle
	flagDense
	flagGauging
	flagEchoes
	flagAsks
	flagChallenge
)

const (
	optionPoll = 1 << iota
	optionAck
	optionFinal
	optionSilent // without optionAck, a standby rests
	optionHearsay
	optionGauge // with optionAck, a reading
	optionAlive
	optionEcho // with optionAck, a tally
)

func varintSize(n uint64) int { return (bits.Len64(n|1) + 6) / 7 }

// fullEvery is how often a busy link's datagram has the full header. Each is longer than
// its neighbours, and so ends a train that the kernel would take in one call.
func (r *Run) fullEvery() uint64 {
	if r.fast {
		return 512
	}
	return 16
}

// brief says whether a run's datagram has the short header.
func (r *Run) brief(i int) bool {
	return r.status == nil && r.dense(i) && (r.sequence+uint64(i))%r.fullEvery() != 0 && (!r.endsFull() || i < r.Count-1)
}

// endsFull says whether the last datagram has a flag to carry.
func (r *Run) endsFull() bool { return r.idle || r.asks }

// fullCount is how many of the run's first n datagrams are not brief.
func (r *Run) fullCount(n int) int {
	sparse := min(max(denseTrain-r.train, 0), n)
	before := func(i int) int { return int((r.sequence + uint64(i) + r.fullEvery() - 1) / r.fullEvery()) }
	full := sparse + before(n) - before(sparse)
	if last := n - 1; r.endsFull() && n == r.Count && r.dense(last) && (r.sequence+uint64(last))%r.fullEvery() != 0 {
		full++
	}
	return full
}

// briefOverhead is what a brief datagram has besides its symbol.
func (r *Run) briefOverhead() int {
	return Headers + 1 + varintSize(uint64(r.From)) + varintSize(uint64(r.To)) + int(bit(r.Bearer != 0, bearerIDSize)) + 2 + tagSize
}

// fullExtra is the most that a full header of the run adds to that.
func (r *Run) fullExtra() int {
	last := r.sequence + uint64(max(r.Count, 1)) - 1
	return incarnationSize + varintSize(last) - 2 + 1 + 4 + varintSize(r.oldest)
}

func (r *Run) laneSize(i int) int {
	return varintSize(r.lanes[i].block) + 2 + r.lanes[i].shape.symbolSize
}

func appendVarints(out []byte, values ...uint64) []byte {
	for _, n := range values {
		out = binary.AppendUvarint(out, n)
	}
	return out
}

func appendIncarnation(out []byte, incarnation uint64) []byte {
	var whole [8]byte
	binary.BigEndian.PutUint64(whole[:], incarnation)
	return append(out, whole[8-incarnationSize:]...)
}

func bit(set bool, flag byte) byte {
	if set {
		return flag
	}
	return 0
}

func (r *Run) appendClear(out []byte, i int) []byte {
	version := cmp.Or(bit(r.Bearer != 0, bearerVersion), datagramVersion)
	out = appendVarints(append(out, version|bit(r.brief(i), briefMark)), uint64(r.From), uint64(r.To))
	if r.Bearer != 0 {
		out = binary.BigEndian.AppendUint16(out, uint16(r.Bearer))
	}
	if r.brief(i) {
		return binary.BigEndian.AppendUint16(out, uint16(r.sequence+uint64(i)))
	}
	return appendVarints(appendIncarnation(out, r.incarnation), r.sequence+uint64(i))
}

func (r *Run) flags(i int) byte {
	flags := bit(r.dense(i), flagDense) | bit(r.gauging, flagGauging) | bit(r.echoes, flagEchoes)
	if i == r.Count-1 {
		flags |= bit(r.idle, flagIdle) | bit(r.asks, flagAsks)
	}
	if r.status != nil {
		flags |= flagStatus | bit(r.status.challenge, flagChallenge)
	}
	return flags
}

func (r *Run) appendBody(out []byte, i int) []byte {
	if !r.brief(i) {
		out = append(out, r.flags(i))
		out = appendVarints(binary.BigEndian.AppendUint32(out, r.stamp), r.oldest)
	}
	if r.status != nil {
		return r.status.append(out, r.oldest)
	}
	l := r.lanes[i%len(r.lanes)]
	index := l.first + i/len(r.lanes)
	out = append(appendVarints(out, l.block), byte(l.shape.sources-1), byte(index))
	return appendSymbol(out, l.whole.symbols, l.shape, index)
}

func (s *status) append(out []byte, oldest uint64) []byte {
	a := s.ack
	out = appendVarints(out, s.top-oldest)
	if a == nil {
		out = append(out, bit(s.poll, optionPoll)|bit(s.resting, optionSilent)|bit(s.hearsay != nil, optionHearsay)|bit(s.gauge != nil, optionGauge)|bit(s.echo != 0, optionEcho))
		if h := s.hearsay; h != nil {
			out = appendVarints(out, uint64(h.owner), uint64(max(h.shows.UnixMilli(), 0)), 2*uint64(h.age/time.Second)+uint64(bit(h.doubted, 1)))
		}
		if s.gauge != nil {
			out = appendVarints(out, s.gauge.disowned)
		}
		if s.echo != 0 {
			out = binary.BigEndian.AppendUint32(out, s.echo)
		}
		if c := s.credit; c != nil {
			out = binary.BigEndian.AppendUint32(append(out, bit(c.first, 2)|bit(c.granted, 1)), c.token)
			for _, n := range c.numbers() {
				out = appendVarints(out, uint64(max(*n, 0)))
			}
			if c.Pooled > 0 {
				out = appendVarints(out, uint64(c.Pooled))
			}
		} else if s.summons != 0 {
			out = binary.BigEndian.AppendUint16(append(out, summonsKind), uint16(s.summons))
		}
		return out
	}
	out = append(out, bit(s.poll, optionPoll)|optionAck|bit(a.final, optionFinal)|bit(a.silent, optionSilent)|bit(a.reading != nil, optionGauge)|bit(a.alive > 0, optionAlive)|bit(a.tally != nil, optionEcho))
	out = appendVarints(appendIncarnation(out, a.incarnation), a.heard)
	out = appendVarints(append(out, a.channel.level, a.channel.burst), a.base, a.top-a.base)
	if a.alive > 0 {
		out = append(out, a.alive)
	}
	if r := a.reading; r != nil {
		out = appendVarints(out, a.heard-r.until, r.until-r.from, r.lost, uint64(r.took.Milliseconds()))
	}
	if t := a.tally; t != nil {
		out = appendVarints(out, a.heard-t.Sequence, t.Sequence+1-t.Received, uint64(t.Arrived/tallyUnit), uint64(t.Held/tallyUnit))
	}
	next := a.base
	for _, h := range a.holes {
		out = h.append(appendVarints(out, h.block-next))
		next = h.block + max(h.absent, 1)
	}
	return out
}

func (h hole) append(out []byte) []byte {
	if h.absent > 0 {
		return appendVarints(out, 2*h.absent)
	}
	var spans []byte
	for rest := h.missing; rest != (symbolSet{}); {
		first, count := rest.firstRange()
		spans = append(spans, byte(first), byte(count-1))
		rest = rest.without(symbolRange(first, count))
	}
	return append(appendVarints(out, uint64(len(spans)+1)), spans...)
}

// Route reads a datagram's two ends, which are in the clear so that a radio
// can steer it. Every version keeps them in the same place.
func Route(datagram []byte) (contact.Link, bool) {
	c := cursor.Over(datagram)
	c.Take(1)
	route := readRoute(&c)
	return route, !c.Failed()
}

// BearerOf reads which bearer a datagram is for.
func BearerOf(datagram []byte) contact.BearerID {
	c := cursor.Over(datagram)
	version := c.Fixed(1)
	readRoute(&c)
	return readBearer(&c, version)
}

func readBearer(c *cursor.Cursor, version uint64) contact.BearerID {
	if version&^briefMark != bearerVersion {
		return 0
	}
	return contact.BearerID(c.Fixed(bearerIDSize))
}

func readRoute(c *cursor.Cursor) contact.Link {
	return contact.Link{From: contact.Node(c.Varint(math.MaxUint32)), To: contact.Node(c.Varint(math.MaxUint32))}
}

// readBody fills in a run of one datagram, reusing its lane.
func (r *Run) readBody(body []byte) bool {
	c := cursor.Over(body)
	flags := c.Fixed(1)
	r.stamp, r.oldest = uint32(c.Fixed(4)), c.Varint(maxSequence)
	r.idle, r.gauging = flags&flagIdle != 0, flags&flagGauging != 0
	r.echoes, r.asks = flags&flagEchoes != 0, flags&flagAsks != 0
	if flags&flagDense != 0 {
		r.train = denseTrain
	}
	if flags&flagStatus == 0 {
		return r.readSymbol(c.Rest())
	}
	r.status = &status{top: r.oldest + c.Varint(maxBlocks), challenge: flags&flagChallenge != 0}
	options := c.Fixed(1)
	r.status.poll = options&optionPoll != 0
	if options&optionAck != 0 {
		r.status.ack = readAck(&c, options)
		return !c.Failed()
	}
	r.status.resting = options&optionSilent != 0
	if options&optionHearsay != 0 {
		owner, shows, age := c.Varint(math.MaxUint32), c.Varint(math.MaxUint32*1000), c.Varint(2*uint64(voteLife/time.Second)+1)
		r.status.hearsay = &hearsay{contact.Node(owner), time.UnixMilli(int64(shows)), time.Duration(age/2) * time.Second, age%2 == 1}
	}
	if options&optionGauge != 0 {
		r.status.gauge = &gauge{disowned: c.Varint(maxSequence)}
	}
	if options&optionEcho != 0 {
		r.status.echo = uint32(c.Fixed(4))
	}
	if r.Bearer == 0 || c.Len() == 0 {
		return !c.Failed()
	}
	if kind := c.Byte(); kind == summonsKind {
		r.status.summons = contact.BearerID(c.Fixed(bearerIDSize))
	} else {
		r.status.credit = &credit{first: kind&2 != 0, granted: kind&1 != 0, token: uint32(c.Fixed(4))}
		for _, n := range r.status.credit.numbers() {
			*n = int64(c.Varint(maxCount))
		}
		if len(c.Rest()) > 0 {
			r.status.credit.Pooled = int64(c.Varint(maxCount))
		}
	}
	return !c.Failed()
}

func (c *credit) numbers() [7]*int64 {
	return [...]*int64{&c.bytes, &c.owed, &c.Period, &c.Limit, &c.Own, &c.Peers, &c.At}
}

func (r *Run) readSymbol(body []byte) bool {
	c := cursor.Over(body)
	number, sources, index := c.Varint(r.oldest+maxBlocks), int(c.Fixed(1))+1, int(c.Fixed(1))
	r.lanes = append(r.lanes, lane{block: number, shape: shape{sources, c.Len()}, first: index, symbol: c.Rest()})
	return c.Len() > 0 && c.Len() <= MTU-longestHeaders
}

func readAck(c *cursor.Cursor, options uint64) *ack {
	a := &ack{final: options&optionFinal != 0, silent: options&optionSilent != 0}
	a.incarnation, a.heard = c.Fixed(incarnationSize), c.Varint(maxSequence)
	a.channel = channel{level: uint8(c.Fixed(1)), burst: uint8(c.Fixed(1))}
	c.Require(a.channel.level > 0 && a.channel.burst > 0)
	a.base = c.Varint(maxSequence)
	a.top = a.base + c.Varint(maxBlocks+1)
	if options&optionAlive != 0 {
		a.alive = c.Byte()
	}
	if options&optionGauge != 0 {
		r := &reading{until: a.heard - c.Varint(a.heard)}
		r.from = r.until - c.Varint(r.until)
		r.lost, r.took = c.Varint(r.until-r.from), time.Duration(c.Varint(maxSequence))*time.Millisecond
		a.reading = r
	}
	if options&optionEcho != 0 {
		t := &congestion.Tally{Sequence: a.heard - c.Varint(a.heard)}
		t.Received = t.Sequence + 1 - c.Varint(t.Sequence+1)
		t.Arrived, t.Held = time.Duration(c.Varint(maxTallyTime))*tallyUnit, time.Duration(c.Varint(maxTallyTime))*tallyUnit
		a.tally = t
	}
	for next := a.base; c.Len() > 0; {
		h := hole{block: next + c.Varint(maxBlocks)}
		kind := c.Varint(2*maxBlocks + 2)
		if kind%2 == 0 {
			h.absent = kind / 2
		}
		for spans := kind % 2 * (kind / 2); spans > 0 && !c.Failed(); spans-- {
			h.missing = h.missing.with(symbolRange(int(c.Fixed(1)), int(c.Fixed(1))+1))
		}
		next = h.block + max(h.absent, 1)
		c.Require(kind > 1 && next <= a.top)
		a.holes = append(a.holes, h)
	}
	return a
}

// A block's bytes are: part n | parts n | each chunk's length+1 n and its bytes | zeros.

func contentOverhead(part, parts int) int {
	return varintSize(uint64(part)) + varintSize(uint64(parts))
}

func chunkSize(length int) int { return varintSize(uint64(length)+1) + length }

// cut makes the source symbols. Only those that span a chunk's edge are copies.
func (c *content) cut(s shape) {
	if c.symbols != nil {
		return
	}
	c.symbols = make([][]byte, 0, s.sources)
	var unfilled []byte
	add := func(data []byte) {
		for len(data) > 0 {
			if len(unfilled) == 0 && len(data) >= s.symbolSize {
				c.symbols, data = append(c.symbols, data[:s.symbolSize]), data[s.symbolSize:]
				continue
			}
			if len(unfilled) == 0 {
				unfilled = make([]byte, s.symbolSize)
				c.symbols = append(c.symbols, unfilled)
			}
			n := copy(unfilled, data)
			unfilled, data = unfilled[n:], data[n:]
		}
	}
	add(appendVarints(nil, uint64(c.part), uint64(c.parts)))
	for _, chunk := range c.chunks {
		add(appendVarints(nil, uint64(len(chunk))+1))
		add(chunk)
	}
	for len(c.symbols) < s.sources {
		c.symbols = append(c.symbols, make([]byte, s.symbolSize))
	}
}

func readContent(flat []byte) (*content, bool) {
	c := cursor.Over(flat)
	whole := &content{part: int(c.Varint(maxParts)), parts: int(c.Varint(maxParts))}
	for c.Len() > 0 && c.Rest()[0] != 0 {
		whole.chunks = append(whole.chunks, c.Take(max(int(c.Varint(MaxBundle))-1, 0)))
	}
	return whole, !c.Failed() && whole.part < whole.parts && (whole.parts == 1 || len(whole.chunks) == 1)
}
