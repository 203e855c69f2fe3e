package floats

import (
	"encoding/binary"
	"errors"
	"math"
	"math/bits"
	"slices"

	"github.com/klauspost/compress/fse"

	"lodestar/internal/platform/cursor"
)

// A swift code has the same blocks, but no model that learns as it goes. The encoder says how large
// each group of numbers is, or how far it has moved, and that sorts their symbols into streams,
// each with a table of its own. It is the streams, and then the bits that go as they are.

// group is how many numbers share a scale. Weights keep one along a row, and a row is seldom shorter.
const group = 64

const (
	// streamPlain has the blocks' headers and the bytes between numbers, and streamScales the changes in the scale.
	streamPlain = iota
	streamScales
	// streamAlone has the sizes of numbers with no earlier self, and streamAfresh of those whose earlier self is lost in the change.
	streamAlone
	streamAfresh
	// The rest have changes, by how many representable numbers are expected to lie between, in half octaves.
	streamChanges
	streamCount = streamChanges + changeClasses

	changeClasses, leastChange = 64, -12
)

// A size is a magnitude's exponent and first two bits. Its symbol counts from sizeBias below the scale.
const sizeBias, sizeZero, sizeEscape = 90, 126, 127

// Changes of under direct have a symbol each, for either sign. Larger ones have one for their length and two bits more.
const direct = 16

// EncodeSwiftly is Encode at several times the speed, for a few percent more bytes.
func EncodeSwiftly(source, target []byte) []byte {
	e, finder := &swiftEncoder{source: source, target: target}, &finder{source: source}
	e.raw = make([]byte, 0, len(target)/2)
	if len(source) == 0 {
		e.streams[streamAlone] = make([]byte, 0, len(target)/2)
	}
	var last block
	for at := 0; at < len(target); {
		b := finder.plan(target, at, last)
		if b == last {
			e.streams[streamPlain] = append(e.streams[streamPlain], 0)
		} else {
			e.streams[streamPlain] = binary.AppendVarint(append(e.streams[streamPlain], 1, byte(b.format), byte(b.lead), byte(b.zeros), byte(count(b.based))), int64(b.shift))
		}
		start, end := b.span(at, len(target))
		if b.format == plainBytes {
			start = end
		}
		for i := at; i < start; i++ {
			e.streams[streamPlain] = append(e.streams[streamPlain], target[i]-b.earlierByte(source, i))
		}
		for width := widths[b.format]; start < end; start += group * width {
			e.group(b, start, min(group, (end-start)/width))
		}
		at, last = end, b
	}
	code := make([]byte, 0, len(target)/2+e.bits.at)
	for _, stream := range e.streams {
		code = appendStream(code, stream)
	}
	return append(code, e.bits.finish(e.raw)...)
}

// earlierByte is what a block of plain bytes predicts at a place.
func (b block) earlierByte(source []byte, at int) byte {
	if b.based && b.format == plainBytes && uint(at+b.shift) < uint(len(source)) {
		return source[at+b.shift]
	}
	return 0
}

// shape is what the numbers of one block have in common.
type shape struct {
	signBit  uint32
	mantissa int
	zeros    int
	// low is how many bits of a magnitude lie below its size, and are not known to be zero.
	low int
}

func shapeOf(b block) shape {
	mantissa := mantissas[b.format]
	zeros := min(b.zeros, mantissa-2)
	return shape{b.format.signBit(), mantissa, zeros, mantissa - 2 - zeros}
}

// widened is a float32 with the same exponent field and mantissa, so its bits give a size.
func (s shape) widened(value uint32) float32 {
	return math.Float32frombits(value&^s.signBit<<((23-s.mantissa)&31) | -(value&s.signBit)&(1<<31))
}

func (s shape) ordinal(value uint32) int64 {
	return int64(value&^s.signBit>>(s.zeros&31)) ^ -int64(value&s.signBit)>>63
}

func (s shape) number(ordinal int64) uint32 {
	negative := ordinal >> 63
	return uint32(ordinal^negative)<<(s.zeros&31)&(s.signBit-1) | uint32(negative)&s.signBit
}

// class is the stream for the change to a number, in a group whose changes have some size.
func (s shape) class(earlier uint32, scale int) int {
	exponent := int(earlier & (s.signBit - 1) >> (s.mantissa & 31))
	if scale>>2 >= exponent {
		return streamAfresh
	}
	return streamChanges + min(max(scale>>1-2*(exponent-s.mantissa+s.zeros)-leastChange, 0), changeClasses-1)
}

func (f format) loadAll(into []uint32, data []byte) {
	if f == single32 {
		for i := range into {
			into[i] = binary.LittleEndian.Uint32(data[4*i:])
		}
		return
	}
	for i := range into {
		into[i] = uint32(binary.LittleEndian.Uint16(data[2*i:]))
	}
}

func (f format) storeAll(data []byte, values []uint32) {
	if f == single32 {
		for i, value := range values {
			binary.LittleEndian.PutUint32(data[4*i:], value)
		}
		return
	}
	for i, value := range values {
		binary.LittleEndian.PutUint16(data[2*i:], uint16(value))
	}
}

type swiftEncoder struct {
	source, target []byte
	streams        [streamCount][]byte
	raw            []byte
	bits           bitWriter
	scale          int
}

func (e *swiftEncoder) group(b block, at, n int) {
	var valueRoom, earlierRoom [group]uint32
	s, values, earlier := shapeOf(b), valueRoom[:n], earlierRoom[:n]
	b.format.loadAll(values, e.target[at:])
	if b.based {
		b.format.loadAll(earlier, e.source[at+b.shift:])
	}
	var sum float32
	for i, value := range values {
		sum += math.Float32frombits(math.Float32bits(s.widened(value)-s.widened(earlier[i])) &^ (1 << 31))
	}
	const mostSize = 255 << 2
	scale := min(int(math.Float32bits(sum/float32(n))<<1>>22), mostSize)
	// A step of one is mostly chance, and costs more to say than it saves.
	if scale-e.scale >= -1 && scale-e.scale <= 1 {
		scale = e.scale
	}
	e.streams[streamScales], e.scale = binary.AppendVarint(e.streams[streamScales], int64(scale-e.scale)), scale
	// No number leaves more than a word of bits.
	e.raw = slices.Grow(e.raw[:e.bits.at], 4*group+8)
	raw, w := e.raw[:cap(e.raw)], e.bits
	if !b.based {
		var symbols [group]byte
		for i, value := range values {
			symbol, rest, width := s.size(value, scale)
			symbols[i], w = symbol, w.write(raw, rest, width)
		}
		e.streams[streamAlone], e.bits = append(e.streams[streamAlone], symbols[:n]...), w
		return
	}
	for i, value := range values {
		class := s.class(earlier[i], scale)
		var symbol byte
		var rest uint32
		var width int
		if class == streamAfresh {
			symbol, rest, width = s.size(value^earlier[i]&s.signBit, scale)
		} else {
			symbol, rest, width = change(s.ordinal(value) - s.ordinal(earlier[i]))
		}
		e.streams[class] = append(e.streams[class], symbol)
		w = w.write(raw, rest, width)
	}
	e.bits = w
}

// size gives a number's symbol, and the bits that go as they are: the low width of rest. So does change for a distance.
func (s shape) size(value uint32, scale int) (symbol byte, rest uint32, width int) {
	magnitude := value &^ s.signBit
	size, sign := int(magnitude>>((s.mantissa-2)&31))-scale+sizeBias, byte((magnitude-value)>>31)
	if magnitude == 0 {
		return sizeZero<<1 | sign, 0, 0
	} else if uint(size) >= sizeZero {
		return sizeEscape<<1 | sign, magnitude, bits.Len32(s.signBit - 1)
	}
	return byte(size<<1) | sign, magnitude >> (s.zeros & 31), s.low
}

func change(distance int64) (symbol byte, rest uint32, width int) {
	negative := distance >> 63
	rest = uint32(distance ^ negative - negative)
	if rest < direct {
		return byte(int64(rest)<<1 - negative), 0, 0
	}
	width = bits.Len32(rest) - 3
	return byte((width+1)<<3 + int(rest>>(width&31))<<1 - int(negative)), rest, width
}

// DecodeSwift is Decode for a code of EncodeSwiftly.
func DecodeSwift(source, target, code []byte) error {
	d, in := &swiftDecoder{source: source, target: target}, cursor.Over(code)
	// No byte of the target takes more than one of the streams, and no block more than its header and scales.
	room := len(target) + len(target)/16 + 64
	for i := range d.streams {
		d.streams[i] = readStream(&in, room)
		room -= len(d.streams[i])
	}
	d.raw.data = in.Rest()
	plain := cursor.Over(d.streams[streamPlain])
	var b block
	for at := 0; at < len(target); {
		if plain.Byte() != 0 {
			b = block{format(plain.Byte()), int(plain.Byte()), int(plain.Byte()), plain.Byte() != 0, signed(&plain)}
		}
		if in.Failed() || b.format >= formats {
			return ErrMalformed
		}
		start, end := b.span(at, len(target))
		if b.format == plainBytes {
			start = end
		} else if b.based && (start+b.shift < 0 || end+b.shift > len(source)) {
			return ErrMalformed
		}
		for i, difference := range plain.Take(start - at) {
			target[at+i] = difference + b.earlierByte(source, at+i)
		}
		for width := widths[b.format]; start < end; start += group * width {
			d.group(b, start, min(group, (end-start)/width))
		}
		if end == at || plain.Failed() || d.failed || d.raw.overrun() {
			return ErrMalformed
		}
		at = end
	}
	return nil
}

// signed reads what binary.AppendVarint wrote, of up to 32 bits.
func signed(in *cursor.Cursor) int {
	folded := int(in.Varint(math.MaxUint32))
	return folded>>1 ^ -(folded & 1)
}

type swiftDecoder struct {
	source, target []byte
	streams        [streamCount][]byte
	// read is how far each stream of changed has been.
	read   [streamCount]int
	raw    bitReader
	scale  int
	failed bool
}

func (d *swiftDecoder) group(b block, at, n int) {
	scales := cursor.Over(d.streams[streamScales])
	d.scale += signed(&scales)
	d.streams[streamScales], d.failed = scales.Rest(), d.failed || scales.Failed()
	var room [group]uint32
	s, values := shapeOf(b), room[:n]
	if b.based {
		b.format.loadAll(values, d.source[at+b.shift:])
		d.changed(s, values)
	} else {
		d.alone(s, values)
	}
	b.format.storeAll(d.target[at:], values)
}

// alone fills in numbers that have no earlier self.
func (d *swiftDecoder) alone(s shape, values []uint32) {
	symbols := d.streams[streamAlone]
	if len(symbols) < len(values) {
		d.failed = true
		return
	}
	raw, at := d.raw.window()
	offset, up, zeros, low, mask := d.scale-sizeBias, (s.mantissa-2)&31, s.zeros&31, s.low, s.signBit-1
	for i, symbol := range symbols[:len(values)] {
		if symbol>>1 >= sizeZero {
			values[i], at = s.sized(symbol, d.scale, raw, at)
			continue
		}
		// This is sized, with no call for all but a few numbers.
		values[i] = -uint32(symbol&1)&s.signBit | (uint32(int(symbol>>1)+offset)<<up|raw.read(at, low)<<zeros)&mask
		at += low
	}
	d.streams[streamAlone], d.raw.at = symbols[len(values):], d.raw.at&^7+at
}

// changed turns numbers into their later selves.
func (d *swiftDecoder) changed(s shape, values []uint32) {
	raw, at := d.raw.window()
	scale := d.scale
	for i, earlier := range values {
		class := s.class(earlier, scale)
		stream, next := d.streams[class], d.read[class]
		if uint(next) >= uint(len(stream)) {
			d.failed = true
			return
		}
		symbol := stream[next]
		d.read[class] = next + 1
		if class == streamAfresh {
			values[i], at = s.sized(symbol, scale, raw, at)
			values[i] ^= earlier & s.signBit
			continue
		}
		c, negative := changes[symbol>>1], -int64(symbol&1)
		values[i] = s.number(s.ordinal(earlier) + (int64(c.least|raw.read(at, int(c.width))) ^ negative - negative))
		at += int(c.width)
	}
	d.raw.at = d.raw.at&^7 + at
}

// sized undoes size, with the bits at a place. It also returns the place after them.
func (s shape) sized(symbol byte, scale int, raw *bitWindow, at int) (value uint32, next int) {
	sign := -uint32(symbol&1) & s.signBit
	switch symbol >> 1 {
	case sizeZero:
		return sign, at
	case sizeEscape:
		width := bits.Len32(s.signBit - 1)
		return sign | raw.read(at, width), at + width
	}
	return sign | (uint32(int(symbol>>1)+scale-sizeBias)<<(s.mantissa-2)|raw.read(at, s.low)<<s.zeros)&(s.signBit-1), at + s.low
}

// changes undoes change: each symbol, less its sign, has its least distance and how many bits follow.
var changes = func() (table [128]struct{ least, width uint32 }) {
	for size := range uint32(len(table)) {
		table[size].least = size
		if size >= direct {
			table[size].width = (size-direct)>>2 + 2
			table[size].least = (4 | size&3) << table[size].width
		}
	}
	return table
}()

// A stream is its length, and then its parts. Each is the length of its code and that code, which is
// the part itself if as long, and one byte if all its bytes are that.
const streamPart = 256 << 10

func appendStream(code, stream []byte) []byte {
	code = binary.AppendUvarint(code, uint64(len(stream)))
	var scratch fse.Scratch
	for ; len(stream) > 0; stream = stream[min(streamPart, len(stream)):] {
		part := stream[:min(streamPart, len(stream))]
		scratch.TableLog = 12
		packed, err := fse.Compress(part, &scratch)
		if errors.Is(err, fse.ErrUseRLE) {
			packed = part[:1]
		} else if err != nil || len(packed) >= len(part) || len(packed) == 1 {
			packed = part
		}
		code = append(binary.AppendUvarint(code, uint64(len(packed))), packed...)
	}
	return code
}

func readStream(in *cursor.Cursor, most int) []byte {
	stream := make([]byte, in.Count(most))
	var scratch fse.Scratch
	for rest := stream; len(rest) > 0 && !in.Failed(); rest = rest[min(streamPart, len(rest)):] {
		part := rest[:min(streamPart, len(rest))]
		switch packed := in.Take(in.Count(len(part))); len(packed) {
		case len(part):
			copy(part, packed)
		case 1:
			for i := range part {
				part[i] = packed[0]
			}
		default:
			scratch.DecompressLimit = len(part) + 1
			unpacked, err := fse.Decompress(packed, &scratch)
			in.Require(err == nil && len(unpacked) == len(part))
			copy(part, unpacked)
		}
	}
	return stream
}

// bitWriter packs bits as rawBits does. It is a value, so that it stays in registers.
type bitWriter struct {
	// pending has count bits, which belong at a place.
	at, count int
	pending   uint64
}

// write takes the low width bits of a value. out must have eight bytes of room.
func (w bitWriter) write(out []byte, value uint32, width int) bitWriter {
	pending, count := w.pending|uint64(value)&(1<<(width&63)-1)<<(w.count&7), w.count+width
	binary.LittleEndian.PutUint64(out[w.at:], pending)
	return bitWriter{w.at + count>>3, count & 7, pending >> (count & 56)}
}

// finish pads the bits, so that a reader can always load a whole word.
func (w bitWriter) finish(out []byte) []byte {
	return append(append(out[:w.at], byte(w.pending)), make([]byte, 11-w.at&3)...)
}

type bitReader struct {
	data []byte
	at   int
}

// bitWindow has all the bits that one group may take. Its fixed size spares each read a check.
type bitWindow [windowBytes + 8]byte

const windowBytes = 8 * group

// window returns the next bytes, with zeros past the end, and the place of the next bit among them.
func (r *bitReader) window() (*bitWindow, int) {
	rest := r.data[min(r.at>>3, len(r.data)):]
	if len(rest) >= len(bitWindow{}) {
		return (*bitWindow)(rest), r.at & 7
	}
	padded := new(bitWindow)
	copy(padded[:], rest)
	return padded, r.at & 7
}

func (w *bitWindow) read(at, width int) uint32 {
	from := at >> 3 & (windowBytes - 1)
	return uint32(binary.LittleEndian.Uint64(w[from:from+8]) >> (at & 7) & (1<<(width&63) - 1))
}

func (r *bitReader) overrun() bool { return r.at>>3+8 > len(r.data) }
