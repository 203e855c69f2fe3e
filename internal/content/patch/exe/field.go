package exe

// form is how a field stores its number.
type form uint8

const (
	word       form = iota // 32 bits, or the low half of 64
	implied                // not stored: it gives the length that follows a start
	wordIndex              // a word that counts 4-byte entries
	varIndex               // LEB128, of length aux, that counts 8-byte entries
	length                 // a word: the distance from the previous field's target to this one's
	branch26               // arm64 B and BL
	branch19               // arm64 B.cond and CBZ
	branch14               // arm64 TBZ
	page                   // arm64 ADRP, whose offset is aux instructions later
	pageOffset             // arm64 ADD, load or store, scaled by aux bits
)

// A field is a number in a file that follows from where two things are: its
// target, and the origin that its anchor names.
type field struct {
	at uint32
	// target is a position while scanning, and then an index into References.targets.
	target uint32
	anchor uint16
	form   form
	aux    uint8
}

func (f *field) end() int { return int(f.at) + f.width() }

func (f *field) width() int {
	if f.form == varIndex {
		return int(f.aux)
	}
	return 4
}

// turned reports whether the field is in an arm64 instruction that Reader.Turn has turned.
func (r *Reader) turned(f *field) bool { return r.Derives && f.form >= branch26 }

// word reads the field's word, or another in its code, at the start of b.
func (r *Reader) word(f *field, b []byte) uint32 { return turnIf(r.turned(f), le.Uint32(b)) }

// lowBits reads the offset that completes an ADRP at the start of b.
func (r *Reader) lowBits(f *field, b []byte) int32 {
	at := 4 * int(f.aux)
	if at+4 > len(b) {
		return 0
	}
	offset, _, _ := armOffset(r.word(f, b[at:]))
	return int32(offset)
}

func (f *field) readVarIndex(b []byte) (n int32) {
	for i := range f.aux {
		n |= int32(b[i]&0x7f) << (7 * i)
	}
	return n
}

// move writes to out the field at the start of old, with its target moved by change bytes.
func (r *Reader) move(f *field, out, old []byte, change int32) {
	if f.form == varIndex {
		n := f.readVarIndex(old) + change>>3
		for i := range f.aux {
			out[i] = old[i]&0x80 | byte(n>>(7*i))&0x7f
		}
		return
	}
	w := r.word(f, old)
	switch f.form {
	case implied:
	case wordIndex:
		w += uint32(change >> 2)
	case branch26:
		w = addBits(w, 0, 26, change>>2)
	case branch19:
		w = addBits(w, 5, 19, change>>2)
	case branch14:
		w = addBits(w, 5, 14, change>>2)
	case page:
		w = withARMPage(w, armPage(w)+uint32((r.lowBits(f, old)+change)>>12))
	case pageOffset:
		w = addBits(w, 10, 12-f.aux, change>>f.aux)
	default:
		w += uint32(change)
	}
	le.PutUint32(out, turnIf(r.turned(f), w))
}

// observe tells how far the target moved between the fields at the starts of
// old and next, unless this field cannot tell.
func (r *Reader) observe(f *field, old, next []byte) (change int32, ok bool) {
	switch f.form {
	case implied, pageOffset, length, branch19, branch14:
		return 0, false
	case varIndex:
		return (f.readVarIndex(next) - f.readVarIndex(old)) << 3, true
	}
	was, now := r.word(f, old), r.word(f, next)
	switch f.form {
	case wordIndex:
		return int32(now-was) << 2, true
	case branch26:
		return signedBits(now-was, 0, 26) << 2, was>>26 == now>>26
	case page:
		return int32(armPage(now)-armPage(was))<<12 + r.lowBits(f, next) - r.lowBits(f, old), isARMPage(now)
	default:
		return int32(now - was), true
	}
}

// blank clears the bits of the field at the start of b that depend on its target.
func (r *Reader) blank(f *field, b []byte) {
	keep := [...]uint32{implied: 0xffffffff, branch26: 0xfc000000, branch19: 0xff00001f, branch14: 0xfff8001f, page: 0x9f00001f, pageOffset: 0xffc003ff}[f.form]
	for i := range f.width() {
		b[i] &= byte(turnIf(r.turned(f), keep) >> (8 * i))
	}
}

// isLocal reports whether a field that counts from itself is likely to be a jump within a function.
func (r *Reader) isLocal(f *field, data []byte) bool {
	const near = 4 << 10
	switch w := r.word(f, data[f.at:]); f.form {
	case branch19, branch14:
		return true
	case branch26:
		return uint32(signedBits(w, 0, 26)<<2+near) < 2*near
	case word:
		isConditional := f.at > 1 && data[f.at-2] == 0x0f && data[f.at-1]>>4 == 8
		return isConditional && w+16*near < 32*near || f.at > 0 && data[f.at-1] == 0xe9 && w+near < 2*near
	}
	return false
}
