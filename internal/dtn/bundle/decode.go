package bundle

import (
	"errors"
	"fmt"
)

// maxBlocks bounds a bundle's extension blocks.
const maxBlocks = 64

// Decode reads one bundle and checks its CRCs and RFC 9171's rules. The
// payload and the blocks' data point into data.
func Decode(data []byte) (Bundle, error) {
	b, err := parse(data)
	if err == nil {
		err = b.validate()
	}
	if err != nil {
		return Bundle{}, fmt.Errorf("malformed bundle: %w", err)
	}
	for _, block := range b.Blocks {
		if block.Flags&DeleteIfUnknown != 0 && !block.Type.known() {
			return Bundle{}, fmt.Errorf("the bundle is deleted, as its block of unknown type %d asks", block.Type)
		}
	}
	return b, nil
}

func parse(data []byte) (Bundle, error) {
	var b Bundle
	r := reader{data: data}
	r.literal(indefiniteArray)
	b.readPrimary(&r)
	for r.err == nil {
		block := readBlock(&r)
		if block.Type == PayloadBlock {
			r.require(block.Number == PayloadNumber, "the payload is not block 1")
			b.Payload, b.PayloadFlags, b.PayloadCRC = block.Data, block.Flags, block.CRC
			break
		}
		r.require(len(b.Blocks) < maxBlocks, "too many blocks")
		if b.Blocks == nil {
			b.Blocks = make([]Block, 0, 4)
		}
		b.Blocks = append(b.Blocks, block)
	}
	r.literal(breakCode)
	return b, r.finish()
}

func (b *Bundle) readPrimary(r *reader) {
	start := r.offset
	items := r.array()
	if v := r.uint(); v != version {
		r.fail(fmt.Errorf("it has version %d, and this node reads only version %d", v, version))
	}
	b.Flags, b.CRC = Flags(r.uint()), readCRCType(r)
	r.require(items == b.primaryItems(), "the primary block has the wrong length")
	b.Destination, b.Source, b.ReportTo = readEID(r), readEID(r), readEID(r)
	r.tuple(2)
	b.Created, b.Sequence, b.Lifetime = r.uint(), r.uint(), r.uint()
	if b.Flags&Fragment != 0 {
		b.FragmentOffset, b.TotalLength = r.uint(), r.uint()
	}
	b.CRC.verify(r, start)
}

func readBlock(r *reader) Block {
	start := r.offset
	items := r.array()
	b := Block{Type: BlockType(r.uint()), Number: r.uint(), Flags: BlockFlags(r.uint()), CRC: readCRCType(r)}
	r.require(items == 5+b.CRC.items(), "a block has the wrong length")
	b.Data = r.bytes()
	b.CRC.verify(r, start)
	return b
}

func (b *Bundle) validate() error {
	for i, block := range b.Blocks {
		if block.Number <= PayloadNumber {
			return errors.New("an extension block has a reserved number")
		}
		for _, earlier := range b.Blocks[:i] {
			if earlier.Number == block.Number {
				return fmt.Errorf("two blocks have number %d", block.Number)
			}
			if earlier.Type == block.Type && block.Type.single() {
				return fmt.Errorf("two blocks have type %d", block.Type)
			}
		}
	}
	if _, aged := b.Block(AgeBlock); b.Created == 0 && !aged {
		return errors.New("it has neither a creation time nor an age")
	}
	if b.CRC == NoCRC && !b.primarySigned() {
		return errors.New("the primary block has no CRC")
	}
	return nil
}

func (t BlockType) single() bool {
	return t == PreviousNodeBlock || t == AgeBlock || t == HopCountBlock || t == CustodyBlock
}

func (t BlockType) known() bool { return t.single() || t == IntegrityBlock || t == PieceBlock }
