package link

import (
	"bytes"
	"hash/crc32"
	"slices"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/platform/cursor"
)

// A hello tells a peer of a change of keys that has broken their hop, so it travels in the clear. It is said until
// the peer is heard under the present key, ever more seldom. Over a link that works one way, that is for ever.

const (
	// A hello is repeated after firstRepeat datagrams, and then after each laterRepeat.
	firstRepeat, laterRepeat = 16, 512
	// It is also repeated after helloGap, which doubles up to lastHelloGap. A peer that leaves helloGap unanswered may have lost the key.
	helloGap, lastHelloGap = 2 * time.Minute, 16 * time.Minute
	// A hello of over usualHello bytes is repeated more seldom, to stay within a hundredth of a slow window.
	usualHello = 2048
	// answerGap is the least time between two answers to a peer's datagrams that do not open. Anyone can send those.
	answerGap = 10 * time.Second
)

// Hellos are a node's keys, as its links need them.
type Hellos interface {
	// Hello is what a peer may need. It is nothing for most.
	Hello(peer contact.Node) []byte
	// Hear takes a hello, and reports whether that cost work to no purpose.
	Hear(peer contact.Node, hello []byte) (wasted bool)
	// Edition rises whenever a key or a hello may have changed.
	Edition() uint64
}

// Greeter says when to send hellos. A nil one never does.
type Greeter struct {
	hellos  Hellos
	elapsed func() time.Duration
	peers   map[contact.Node]*greeting
	// nextTake and nextAnswer bound what strangers can make a node do.
	nextTake, nextAnswer time.Duration
}

type greeting struct {
	edition uint64
	// sum is the hello's. weight is 0 if that is empty, and otherwise stretches the later repeats.
	sum    uint32
	weight int
	// agreed is set once the peer has been heard since the hello last changed. waiting is set from the next sending, at since.
	agreed, waiting bool
	since           time.Duration
	// The next is due at a time, or once so many datagrams are no longer left.
	at, gap    time.Duration
	left       int
	nextAnswer time.Duration
}

// NewGreeter is nil without hellos.
func NewGreeter(hellos Hellos, elapsed func() time.Duration) *Greeter {
	if hellos == nil {
		return nil
	}
	return &Greeter{hellos: hellos, elapsed: elapsed, peers: map[contact.Node]*greeting{}}
}

// Edition is that of the keys.
func (g *Greeter) Edition() uint64 {
	if g == nil {
		return 0
	}
	return g.hellos.Edition()
}

func (g *Greeter) greeting(peer contact.Node) *greeting {
	known, edition := g.peers[peer], g.hellos.Edition()
	if known != nil && known.edition == edition {
		return known
	}
	hello := g.hellos.Hello(peer)
	if sum := crc32.ChecksumIEEE(hello); known == nil || known.sum != sum {
		known = &greeting{sum: sum, weight: (len(hello) + usualHello - 1) / usualHello, gap: helloGap}
		g.peers[peer] = known
	}
	known.edition = edition
	return known
}

// Due gives the hello, if any, that should go ahead of so many datagrams.
func (g *Greeter) Due(peer contact.Node, datagrams int) []byte {
	if g == nil {
		return nil
	}
	p, now := g.greeting(peer), g.elapsed()
	if !p.waiting {
		p.waiting, p.since = true, now
	}
	if p.weight == 0 || p.agreed && now-p.since < helloGap {
		return nil
	}
	p.left -= datagrams
	switch {
	case now >= p.at:
		// After a long pause this is a new contact, whose start may well be lost.
		p.left = laterRepeat * p.weight
		if p.at == 0 || now-p.at > helloGap {
			p.left = firstRepeat
		}
		p.at, p.gap = now+p.gap*time.Duration(p.weight), min(2*p.gap, lastHelloGap)
	case p.left <= 0:
		p.left = laterRepeat * p.weight
	default:
		return nil
	}
	return g.hellos.Hello(peer)
}

// Heard notes that something of a peer's has opened under the present key.
func (g *Greeter) Heard(peer contact.Node) {
	if g != nil {
		p := g.greeting(peer)
		p.agreed, p.waiting, p.at, p.gap, p.nextAnswer = true, false, 0, helloGap, g.elapsed()+answerGap
	}
}

// Answer gives the hello, if any, for something that seems to be a peer's and did not open.
func (g *Greeter) Answer(peer contact.Node) []byte {
	if g == nil || g.elapsed() < g.nextAnswer {
		return nil
	}
	now, known := g.elapsed(), g.peers[peer]
	if known != nil && known.edition == g.hellos.Edition() && now < known.nextAnswer {
		return nil
	}
	g.nextAnswer = now + meetGap
	hello := g.hellos.Hello(peer)
	// Any number can be claimed, so one that has not been sent to is not remembered.
	if known != nil {
		g.greeting(peer).nextAnswer = now + answerGap
	}
	return hello
}

// Doubt has the next sending to a peer take a hello along, where there is no way to Answer at once.
func (g *Greeter) Doubt(peer contact.Node) {
	if g != nil && g.peers[peer] != nil {
		g.peers[peer].agreed = false
	}
}

// Take hands over a hello.
func (g *Greeter) Take(peer contact.Node, hello []byte) {
	if g != nil && g.elapsed() >= g.nextTake && g.hellos.Hear(peer, hello) {
		g.nextTake = g.elapsed() + meetGap
	}
}

// On a socket, a hello is cut into datagrams. Each has a full header with incarnation 0, which no stream has, and
// helloMark for a sequence number. Then come the whole's checksum in 4 bytes, and the piece's index and their count in one each.
const (
	helloMark  = 1
	helloPiece = MTU - 48
	// mostPieces bounds a hello, and mostUnfinished those that lack a piece.
	mostPieces, mostUnfinished = 255, 64
)

// helloPieces keeps those of unfinished hellos, so that a repeat fills the gaps.
type helloPieces map[helloName][][]byte

type helloName struct {
	from       contact.Node
	sum, count uint64
}

func (c *Codec) cutHello(to source, hello []byte) (datagrams [][]byte) {
	count, sum := (len(hello)+helloPiece-1)/helloPiece, crc32.ChecksumIEEE(hello)
	if count > mostPieces {
		return nil
	}
	for piece := range slices.Chunk(hello, helloPiece) {
		header := (&Run{From: c.self, To: to.node, Bearer: to.bearer, sequence: helloMark}).appendClear(nil, 0)
		header = append(header, byte(sum>>24), byte(sum>>16), byte(sum>>8), byte(sum), byte(len(datagrams)), byte(count))
		datagrams = append(datagrams, append(header, piece...))
	}
	return datagrams
}

func (c *Codec) takeHello(from source, data []byte) {
	in := cursor.Over(data)
	sum, index, count := in.Fixed(4), in.Fixed(1), in.Fixed(1)
	if in.Failed() || index >= count || c.greeter == nil {
		return
	}
	name := helloName{from.node, sum, count}
	if c.pieces[name] == nil {
		if c.pieces == nil || len(c.pieces) >= mostUnfinished {
			c.pieces = helloPieces{}
		}
		c.pieces[name] = make([][]byte, count)
	}
	pieces := c.pieces[name]
	pieces[index] = slices.Clone(in.Rest())
	if slices.ContainsFunc(pieces, func(piece []byte) bool { return piece == nil }) {
		return
	}
	delete(c.pieces, name)
	if hello := bytes.Join(pieces, nil); uint64(crc32.ChecksumIEEE(hello)) == sum {
		c.greeter.Take(from.node, hello)
	}
	// A node that lacks its site's key can send nothing else.
	c.garbled = from
}

// Answer gives the datagrams, if any, to send back to where those that Hear was last given came from.
func (c *Codec) Answer(l *Layer) (peer contact.Node, bearer contact.BearerID, datagrams [][]byte) {
	from := c.garbled
	c.garbled = source{}
	switch {
	case from == source{}:
	case l.PassesOn(from.bearer):
		datagrams = c.cutHello(from, c.greeter.Answer(from.node))
	default: // a radio sends only in its contacts
		c.greeter.Doubt(from.node)
	}
	return from.node, from.bearer, datagrams
}
