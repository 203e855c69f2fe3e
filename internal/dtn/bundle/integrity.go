package bundle

import (
	"crypto/hmac"
	"crypto/sha256"
	"crypto/sha512"
	"errors"
	"fmt"
	"hash"
	"slices"
)

// IntegrityBlock is BPSec's block integrity block (RFC 9172). Lodestar knows
// its one default context, BIB-HMAC-SHA2 (RFC 9173), without key wrapping.
const IntegrityBlock BlockType = 11

// Digest is an HMAC's hash function.
type Digest uint64

// The digests.
const (
	SHA256 Digest = 5
	SHA384 Digest = 6
	SHA512 Digest = 7
)

var digests = map[Digest]func() hash.Hash{SHA256: sha256.New, SHA384: sha512.New384, SHA512: sha512.New}

// Scope is what each HMAC covers besides its target's data.
type Scope uint64

// The parts of a scope.
const (
	ScopePrimary Scope = 1 << iota
	ScopeTargetHeader
	ScopeSecurityHeader
	ScopeAll = ScopePrimary | ScopeTargetHeader | ScopeSecurityHeader
)

const (
	hmacContext      = 1
	hasParameters    = 1
	digestParameter  = 1
	scopeParameter   = 3
	hmacResult       = 1
	primaryNumber    = 0
	definedFlagsMask = 0x17
)

// Integrity says what an integrity block protects, and how.
type Integrity struct {
	Source  EID
	Targets []uint64 // block numbers; the primary block is 0 and the payload 1
	Digest  Digest
	Scope   Scope
}

// Sign adds an integrity block, which takes the place of its targets' CRCs. It
// panics if a target is absent.
func (b *Bundle) Sign(in Integrity, key []byte) {
	b.Blocks = slices.Clone(b.Blocks)
	for i := range b.Blocks {
		if slices.Contains(in.Targets, b.Blocks[i].Number) {
			b.Blocks[i].CRC = NoCRC
		}
	}
	if slices.Contains(in.Targets, PayloadNumber) {
		b.PayloadCRC = NoCRC
	}
	if slices.Contains(in.Targets, primaryNumber) {
		b.CRC = NoCRC
	}

	block := Block{Type: IntegrityBlock, Number: b.freeNumber(), CRC: NoCRC}
	data := appendUints(appendArray(nil, len(in.Targets)), in.Targets...)
	data = in.Source.append(appendUints(data, hmacContext, hasParameters))
	data = appendUints(appendArray(appendArray(data, 2), 2), digestParameter, uint64(in.Digest))
	data = appendUints(appendArray(data, 2), scopeParameter, uint64(in.Scope))
	data = appendArray(data, len(in.Targets))
	for _, target := range in.Targets {
		sum, ok := b.hmac(in, block, target, key)
		if !ok {
			panic(fmt.Sprintf("bundle: there is no block %d to sign", target))
		}
		data = appendBytes(appendUints(appendArray(appendArray(data, 1), 2), hmacResult), sum)
	}
	block.Data = data
	b.Blocks = slices.Insert(b.Blocks, 0, block)
}

// Verify checks the integrity block that source added, and says what it covers.
func (b *Bundle) Verify(source EID, key []byte) (Integrity, error) {
	for _, block := range b.Blocks {
		in, sums, err := readIntegrity(block)
		if err != nil || in.Source != source {
			continue
		}
		for i, target := range in.Targets {
			if want, ok := b.hmac(in, block, target, key); !ok || !hmac.Equal(sums[i], want) {
				return Integrity{}, fmt.Errorf("block %d is missing, altered or signed with another key", target)
			}
		}
		return in, nil
	}
	return Integrity{}, fmt.Errorf("no integrity block from %v can be read", source)
}

func (b *Bundle) hmac(in Integrity, security Block, target uint64, key []byte) ([]byte, bool) {
	header := func(out []byte, block Block) []byte {
		return appendUints(out, uint64(block.Type), block.Number, uint64(block.Flags&definedFlagsMask))
	}
	block := b.payloadBlock()
	if target == primaryNumber {
		block.Data = b.appendPrimary(nil)
	} else if i := slices.IndexFunc(b.Blocks, func(block Block) bool { return block.Number == target }); i >= 0 {
		block = b.Blocks[i]
	} else if target != PayloadNumber {
		return nil, false
	}

	prefix := appendUints(nil, uint64(in.Scope))
	if in.Scope&ScopePrimary != 0 && target != primaryNumber {
		prefix = b.appendPrimary(prefix)
	}
	if in.Scope&ScopeTargetHeader != 0 && target != primaryNumber {
		prefix = header(prefix, block)
	}
	if in.Scope&ScopeSecurityHeader != 0 {
		prefix = header(prefix, security)
	}
	mac := hmac.New(digests[in.Digest], key)
	mac.Write(appendHead(prefix, majorBytes, uint64(len(block.Data))))
	mac.Write(block.Data)
	return mac.Sum(nil), true
}

var errOtherBlock = errors.New("not an integrity block")

func readIntegrity(block Block) (in Integrity, sums [][]byte, err error) {
	if block.Type != IntegrityBlock {
		return in, nil, errOtherBlock
	}
	r := reader{data: block.Data}
	targets := r.array()
	r.require(targets > 0 && targets <= maxBlocks+2, "it has no targets, or too many")
	for ; targets > 0 && r.err == nil; targets-- {
		target := r.uint()
		r.require(!slices.Contains(in.Targets, target), "a target is repeated")
		in.Targets = append(in.Targets, target)
	}
	r.require(r.uint() == hmacContext, "unknown security context")
	flags := r.uint()
	in.Source, in.Digest, in.Scope = readEID(&r), SHA384, ScopeAll
	if flags&hasParameters != 0 {
		in.readParameters(&r)
	}
	r.tuple(len(in.Targets))
	for range in.Targets {
		r.tuple(1)
		r.tuple(2)
		r.require(r.uint() == hmacResult, "unknown result")
		sums = append(sums, r.bytes())
	}
	return in, sums, r.finish()
}

func (in *Integrity) readParameters(r *reader) {
	for n := r.array(); n > 0 && r.err == nil; n-- {
		r.tuple(2)
		switch id, value := r.uint(), r.uint(); id {
		case digestParameter:
			in.Digest = Digest(value)
		case scopeParameter:
			in.Scope = Scope(value) & ScopeAll
		default:
			r.require(false, "unknown parameter")
		}
	}
	r.require(digests[in.Digest] != nil, "unknown digest")
}

// primarySigned reports whether an integrity block stands in for the primary
// block's CRC.
func (b *Bundle) primarySigned() bool {
	return slices.ContainsFunc(b.Blocks, func(block Block) bool {
		in, _, err := readIntegrity(block)
		return err == nil && slices.Contains(in.Targets, primaryNumber)
	})
}
