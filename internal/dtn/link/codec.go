package link

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"errors"
	"fmt"
	"time"

	"lodestar/internal/dtn/contact"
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

	run   Run
	nonce [12]byte
	plain []byte
}

type pairKeys struct {
	checked time.Duration
	out, in cipher.AEAD
}

// keyRefresh is how long a key is used before Keys is asked again, since the
// peer may have left the fleet.
const keyRefresh = time.Minute

// ErrForeign is what Open returns for noise, which every radio link has.
var ErrForeign = errors.New("the datagram is damaged, or not from a known node to this one")

// NewCodec returns a codec for one node. elapsed is its steady clock.
func NewCodec(self contact.Node, keys Keys, elapsed func() time.Duration) *Codec {
	return &Codec{self: self, keys: keys, elapsed: elapsed, pairs: map[contact.Node]*pairKeys{}}
}

func (c *Codec) pair(peer contact.Node) *pairKeys {
	now, known := c.elapsed(), c.pairs[peer]
	if known != nil && now-known.checked < keyRefresh {
		return known
	}
	secret, ok := c.keys(peer)
	if !ok {
		delete(c.pairs, peer)
		return nil
	}
	known = &pairKeys{checked: now, out: directionCipher(secret, c.self), in: directionCipher(secret, peer)}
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

func (c *Codec) nonceFor(incarnation, sequence uint64) []byte {
	return append(appendIncarnation(c.nonce[:0], incarnation),
		byte(sequence>>32), byte(sequence>>24), byte(sequence>>16), byte(sequence>>8), byte(sequence))
}

// Seal returns a run's datagrams, or none if there is no key for its receiver.
func (c *Codec) Seal(run *Run) [][]byte {
	keys := c.pair(run.To)
	if keys == nil {
		return nil
	}
	datagrams := make([][]byte, run.Count)
	buffer := make([]byte, 0, run.Bytes(run.Count))
	for i := range datagrams {
		header := run.appendClear(buffer[len(buffer):], i)
		c.plain = run.appendBody(c.plain[:0], i)
		sealed := keys.out.Seal(header[len(header):], c.nonceFor(run.incarnation, run.sequence+uint64(i)), c.plain, header)
		datagrams[i] = header[:len(header)+len(sealed)]
		buffer = buffer[:len(buffer)+len(datagrams[i])]
	}
	return datagrams
}

// Open authenticates a datagram. The run is valid until the codec's next use.
func (c *Codec) Open(datagram []byte) (*Run, error) {
	in := cursor{rest: datagram}
	version, route := in.fixed(1), in.route()
	c.run = Run{From: route.From, To: route.To, Count: 1, lanes: c.run.lanes[:0]}
	c.run.incarnation, c.run.sequence = in.fixed(incarnationSize), in.varint(maxSequence-1)
	if in.bad || route.To != c.self || route.From == c.self {
		return nil, ErrForeign
	}
	keys := c.pair(route.From)
	if keys == nil {
		return nil, ErrForeign
	}
	if version != datagramVersion {
		return nil, fmt.Errorf("node %d seems to send link format %d, and this node reads only format %d",
			route.From, version, datagramVersion)
	}
	header, nonce := datagram[:len(datagram)-len(in.rest)], c.nonceFor(c.run.incarnation, c.run.sequence)
	body, err := keys.in.Open(c.plain[:0], nonce, in.rest, header)
	if err != nil || !c.run.readBody(body) {
		return nil, ErrForeign
	}
	c.plain = body
	return &c.run, nil
}
