package link

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/platform/cursor"
)

// Keys gives the secret that this node shares with a peer, if it knows the peer.
type Keys func(peer contact.Node) (key [32]byte, ok bool)

// Codec turns runs into sealed datagrams and back. Each direction has its own
// key, and the nonce is the incarnation and the sequence number, so there is no
// handshake and nothing to store.
type Codec struct {
	self    contact.Node
	keys    Keys
	elapsed func() time.Duration
	pairs   map[contact.Node]*pairKeys
	// latest is changed only on the loop, and under sharing, since OpenEarly reads it.
	latest  map[source]leftOut
	sharing sync.Mutex
	introducer
	greeter *Greeter
	// garbled is the last source whose datagram did not open, and which has not been answered.
	garbled source
	pieces  helloPieces

	run    Run
	nonce  nonce
	opened []byte
	// train is brief datagrams that the layer has yet to hear.
	train   Run
	symbols [][]byte
}

type source struct {
	node   contact.Node
	bearer contact.BearerID
}

// leftOut is what brief datagrams take from the last full one, and the key that opened it.
type leftOut struct {
	incarnation, sequence, oldest uint64
	stamp                         uint32
	key                           cipher.AEAD
}

func (full leftOut) sequenceOf(low uint64) uint64 {
	return full.sequence + uint64(int16(low-full.sequence))
}

type pairKeys struct {
	checked time.Duration
	edition uint64
	out, in cipher.AEAD
}

// keyRefresh is how long a key is used before Keys is asked again, since the
// peer may have left the fleet.
const keyRefresh = time.Minute

// ErrForeign is what Hear returns for noise, which every radio link has.
var ErrForeign = errors.New("the datagram is damaged, or not from a known node to this one")

// NewCodec returns a codec for one node. elapsed is its steady clock.
func NewCodec(self contact.Node, keys Keys, elapsed func() time.Duration) *Codec {
	return &Codec{self: self, keys: keys, elapsed: elapsed, pairs: map[contact.Node]*pairKeys{}, latest: map[source]leftOut{}}
}

func (c *Codec) pair(peer contact.Node) *pairKeys {
	now, known := c.elapsed(), c.pairs[peer]
	edition := c.greeter.Edition()
	if known != nil && now-known.checked < keyRefresh && known.edition == edition {
		return known
	}
	secret, ok := c.keys(peer)
	if !ok {
		delete(c.pairs, peer)
		return nil
	}
	known = &pairKeys{checked: now, edition: edition, out: directionCipher(secret, c.self), in: directionCipher(secret, peer)}
	c.pairs[peer] = known
	return known
}

func directionCipher(secret [32]byte, from contact.Node) cipher.AEAD {
	key, keyErr := hkdf.Key(sha256.New, secret[:], nil, fmt.Sprint("lodestar link from ", from), 32)
	block, blockErr := aes.NewCipher(key)
	aead, aeadErr := cipher.NewGCMWithTagSize(block, tagSize)
	if err := errors.Join(keyErr, blockErr, aeadErr); err != nil {
		panic(err) // the sizes are constants
	}
	return aead
}

// open returns a run that is valid until it is next called. Its symbol lasts until opened is emptied.
func (c *Codec) open(datagram []byte, early Opened) (run *Run, brief bool, err error) {
	in := cursor.Over(datagram)
	version, route := in.Fixed(1), readRoute(&in)
	version, brief = version&^briefMark, version&briefMark != 0
	c.run = Run{From: route.From, To: route.To, Bearer: readBearer(&in, version), Count: 1, lanes: c.run.lanes[:0]}
	run, read := &c.run, c.run.readBody
	if brief {
		full := c.latest[source{run.From, run.Bearer}]
		run.incarnation, run.stamp, run.oldest, run.train = full.incarnation, full.stamp, full.oldest, denseTrain
		run.sequence = full.sequenceOf(in.Fixed(2))
		read = run.readSymbol
	} else {
		run.incarnation, run.sequence = in.Fixed(incarnationSize), in.Varint(maxSequence-1)
	}
	if in.Failed() || route.To != c.self || route.From == c.self || run.sequence >= maxSequence {
		return nil, brief, ErrForeign
	}
	if !brief && run.incarnation == 0 && run.sequence == helloMark {
		c.takeHello(source{run.From, run.Bearer}, in.Rest())
		return nil, brief, ErrForeign
	}
	keys := c.pair(route.From)
	if keys == nil {
		if !brief && run.incarnation == 0 {
			c.meet(route.From, in.Rest())
		}
		c.garbled = source{run.From, run.Bearer}
		return nil, brief, ErrForeign
	}
	if version != datagramVersion && version != bearerVersion {
		return nil, brief, fmt.Errorf("node %d seems to send link format %d, and this node reads only format %d",
			route.From, version, datagramVersion)
	}
	if early.key == keys.in && early.incarnation == run.incarnation && early.sequence == run.sequence && read(early.body) {
		return run, brief, nil
	}
	header := datagram[:len(datagram)-in.Len()]
	opened, err := keys.in.Open(slices.Grow(c.opened, in.Len()), c.nonce.of(run.incarnation, run.sequence), in.Rest(), header)
	if err != nil && !brief && run.incarnation != 0 {
		c.garbled = source{run.From, run.Bearer}
	}
	if err != nil || !read(opened[len(c.opened):]) {
		return nil, brief, ErrForeign
	}
	c.opened = opened
	return run, brief, nil
}
