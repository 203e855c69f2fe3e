// Package bundle reads and writes Bundle Protocol version 7 (RFC 9171), and the
// custody block and signal of CCSDS 734.6-O-1. It knows the formats alone,
// and nothing of what Lodestar puts in them.
package bundle

import (
	"slices"
	"time"
)

// Flags are a bundle's processing control flags.
type Flags uint64

// The bundle flags that Lodestar sets or reads.
const (
	Fragment    Flags = 0x1
	AdminRecord Flags = 0x2
	NoFragment  Flags = 0x4
)

// BlockFlags are a block's processing control flags. With none, a node that
// does not know the block carries it along.
type BlockFlags uint64

// DeleteIfUnknown has a node that cannot process the block delete the whole bundle.
const DeleteIfUnknown BlockFlags = 0x4

// BlockType says what a block holds.
type BlockType uint64

// The registered block types. FirstPrivate to 255 are for private use; ION
// takes 193 and 195.
const (
	PayloadBlock      BlockType = 1
	PreviousNodeBlock BlockType = 6
	AgeBlock          BlockType = 7
	HopCountBlock     BlockType = 10
	CustodyBlock      BlockType = 13
	FirstPrivate      BlockType = 192
	// PieceBlock is the one private type that Lodestar uses.
	PieceBlock = FirstPrivate + 8
)

// PayloadNumber is the payload's block number.
const PayloadNumber = 1

// Forever is the lifetime of a bundle that never expires. It is finite, about
// 35 years, because other implementations add it to a time.
const Forever uint64 = 1 << 40

// Bundle is a decoded bundle. Only Blocks may change in transit.
type Bundle struct {
	Flags                         Flags
	CRC                           CRC // of the primary block
	Destination, Source, ReportTo EID
	// Source, Created and Sequence identify the bundle. Created is a Time, or 0
	// if the source has no clock; the bundle then needs an age block.
	Created, Sequence uint64
	Lifetime          uint64 // in milliseconds
	// A fragment's place in the whole payload.
	FragmentOffset, TotalLength uint64

	Blocks []Block // the extension blocks

	Payload      []byte
	PayloadFlags BlockFlags
	PayloadCRC   CRC
}

// Block is an extension block.
type Block struct {
	Type   BlockType
	Number uint64 // unique in the bundle, and above 1
	Flags  BlockFlags
	CRC    CRC
	Data   []byte
}

const (
	version     = 7
	epochMillis = 946684800_000
)

// Time converts to milliseconds since 2000. Earlier times give 0: no clock.
func Time(t time.Time) uint64 { return uint64(max(t.UnixMilli()-epochMillis, 0)) }

// Block returns the data of the first block of a type.
func (b *Bundle) Block(kind BlockType) ([]byte, bool) {
	for i := range b.Blocks {
		if b.Blocks[i].Type == kind {
			return b.Blocks[i].Data, true
		}
	}
	return nil, false
}

// SetBlock replaces the data of the first block of a type, or adds such a block
// with no flags and no CRC.
func (b *Bundle) SetBlock(kind BlockType, data []byte) {
	for i := range b.Blocks {
		if b.Blocks[i].Type == kind {
			b.Blocks[i].Data = data
			return
		}
	}
	b.Blocks = append(b.Blocks, Block{Type: kind, Number: b.freeNumber(), CRC: NoCRC, Data: data})
}

// RemoveBlock removes every block of a type.
func (b *Bundle) RemoveBlock(kind BlockType) {
	b.Blocks = slices.DeleteFunc(b.Blocks, func(block Block) bool { return block.Type == kind })
}

func (b *Bundle) freeNumber() uint64 {
	number := uint64(PayloadNumber + 1)
	for slices.ContainsFunc(b.Blocks, func(block Block) bool { return block.Number == number }) {
		number++
	}
	return number
}

func (b *Bundle) payloadBlock() Block {
	return Block{Type: PayloadBlock, Number: PayloadNumber, Flags: b.PayloadFlags, CRC: b.PayloadCRC, Data: b.Payload}
}

// Encode returns the bundle's bytes. Equal bundles give equal bytes.
func (b *Bundle) Encode() []byte {
	const primaryRoom, blockRoom = 96, 16
	size := primaryRoom + blockRoom + len(b.Payload)
	for i := range b.Blocks {
		size += blockRoom + len(b.Blocks[i].Data)
	}
	out := append(make([]byte, 0, size), indefiniteArray)
	out = b.appendPrimary(out)
	for _, block := range b.Blocks {
		out = block.append(out)
	}
	return append(b.payloadBlock().append(out), breakCode)
}

func (b *Bundle) primaryItems() int {
	if b.Flags&Fragment != 0 {
		return 10 + b.CRC.items()
	}
	return 8 + b.CRC.items()
}

func (b *Bundle) appendPrimary(out []byte) []byte {
	start := len(out)
	out = appendArray(out, b.primaryItems())
	out = appendUints(out, version, uint64(b.Flags), b.CRC.code())
	out = b.ReportTo.append(b.Source.append(b.Destination.append(out)))
	out = appendUints(appendArray(out, 2), b.Created, b.Sequence, b.Lifetime)
	if b.Flags&Fragment != 0 {
		out = appendUints(out, b.FragmentOffset, b.TotalLength)
	}
	return b.CRC.append(out, start)
}

func (b Block) append(out []byte) []byte {
	start := len(out)
	out = appendArray(out, 5+b.CRC.items())
	out = appendUints(out, uint64(b.Type), b.Number, uint64(b.Flags), b.CRC.code())
	return b.CRC.append(appendBytes(out, b.Data), start)
}
