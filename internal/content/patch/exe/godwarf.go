package exe

import (
	"bytes"
	"cmp"
	"crypto/subtle"
	"debug/elf"
	"encoding/binary"
	"math/bits"
	"sort"

	"lodestar/internal/content/patch/elf64"
	"lodestar/internal/content/patch/version"
	"lodestar/internal/platform/cursor"
)

// Go writes its DWARF frames and lines from the same facts as its function
// table. The frames follow from that wholly. Of a function's lines, all that is
// left to say is where statements start: a note for each row, in place of its opcodes.

// A span is a stretch of a function, up to end, that has one value in a table.
type span struct{ end, value int64 }

// goDebug finds the tables of the function at an address.
type goDebug struct {
	*goModule
	records []int64
	// steps bounds the work on a file whose functions all share long tables.
	steps int64
	// These are reused.
	lines, files []span
	out          []byte
}

// convertDWARF needs the records unchained.
func (m *goModule) convertDWARF(undo bool) {
	if m.entrySize != 4 || m.version < version.Second {
		return
	}
	d := &goDebug{goModule: m, records: m.records(), steps: int64(len(m.data))}
	m.disk.Want(m.data[min(max(m.pcTables, 0), int64(len(m.data))):])
	m.relateLists(undo)
	if frames := cmp.Or(m.Section(".debug_frame"), m.Section(".zdebug_frame")); frames != nil && frames.Flags&elf.SHF_ALLOC == 0 {
		d.cancelFrames(frames)
	}
	if lines := cmp.Or(m.Section(".debug_line"), m.Section(".zdebug_line")); lines != nil && lines.Flags&elf.SHF_ALLOC == 0 {
		d.convertLines(lines, undo)
	}
}

// The places of tables' offsets in a function's record.
const goStackTable, goFileTable, goLineTable = 16, 20, 24

// table reads one of the tables of the function that starts at an address. It is empty if there is none.
func (d *goDebug) table(spans []span, addr, place int64) []span {
	i := sort.Search(len(d.records), func(i int) bool { return d.textAddr+d.i32(d.records[i]) >= addr })
	spans = spans[:0]
	if i == len(d.records) || d.textAddr+d.i32(d.records[i]) != addr || d.i32(d.records[i]+place) <= 0 {
		return spans
	}
	quantum := int64(1)
	if d.Machine == elf.EM_AARCH64 {
		quantum = 4
	}
	const most = 1 << 18
	now := span{value: -1}
	for at := d.pcTables + d.i32(d.records[i]+place); d.steps > 0 && len(spans) < most && (len(spans) == 0 || d.u8(at) != 0); d.steps-- {
		var change, length int64
		change, at = d.uleb(at)
		length, at = d.uleb(at)
		now = span{now.end + quantum*max(length&0xffffff, 1), now.value + int64(int32(change>>1^-(change&1)))}
		spans = append(spans, now)
	}
	return spans
}

func appendSigned(out []byte, v int64) []byte {
	for ; v < -64 || v >= 64; v >>= 7 {
		out = append(out, byte(v)|0x80)
	}
	return append(out, byte(v)&0x7f)
}

// cancelFrames XORs each entry, from its function's size on, with what it should hold. It is its own inverse.
func (d *goDebug) cancelFrames(section *elf64.Section) {
	const sizeAt = 16
	d.eachFrame(section, -1, func(at, _ int64) {
		d.lines = d.table(d.lines, d.i64(at+8), goStackTable)
		if end := at + 4 + d.i32(at); len(d.lines) > 0 && end <= section.Offset+section.Size {
			if implied := d.frame(d.lines); (int64(len(implied))+7)&^7 == end-at-sizeAt {
				subtle.XORBytes(d.data[at+sizeAt:end], d.data[at+sizeAt:end], implied)
			}
		}
	})
}

// frame spells out a function's size, and how deep its stack is at each point.
func (d *goDebug) frame(depths []span) []byte {
	const advance, advance1, advance2, advance4, sameValue, savedAt, depthIs, linkRegister = 0x40, 2, 3, 4, 8, 0x11, 0x13, 30
	size, from := depths[len(depths)-1].end, int64(0)
	out := le.AppendUint64(d.out[:0], uint64(size))
	for _, s := range depths {
		switch {
		case d.Machine == elf.EM_X86_64:
			s.value += 8
		case s.value > 0:
			out = appendSigned(append(out, savedAt, linkRegister), s.value/4)
		default:
			out = append(out, sameValue, linkRegister)
		}
		out = appendSigned(append(out, depthIs), -s.value/4)
		switch length := min(s.end, size-1) - from; {
		case length < 1<<6:
			out = append(out, advance+byte(length))
		case length < 1<<8:
			out = append(out, advance1, byte(length))
		case length < 1<<16:
			out = le.AppendUint16(append(out, advance2), uint16(length))
		default:
			out = le.AppendUint32(append(out, advance4), uint32(length))
		}
		from = s.end
	}
	d.out = out
	return out
}

// The opcodes of a line program, and the shape that Go gives its special ones.
const (
	lineExtended, lineAdvancePC, lineAdvance, lineFile, lineToggle, lineAddPC, lineFixedPC, linePrologue = 0, 2, 3, 4, 6, 8, 9, 10
	firstSpecial, lineBase, lineRange, pcRange                                                           = 11, -4, 10, 24

	// Each function's program starts with one of these, and then its address.
	lineStart, notedStart = "\x00\x09\x02", "\x00\x09\x82"
	lineStartSize         = 3 + 8
)

// A row's note is these flags, then four times the sum of one and its distance from
// the last row. That is zero for a row that is where the line or the file next changes.
const noteToggle, notePrologue = 1, 2

// convertLines replaces each function's program by its notes and then zeros, or undoes that.
func (d *goDebug) convertLines(section *elf64.Section, undo bool) {
	var notes []byte
	limit := section.Offset + section.Size
	for unit := section.Offset; unit+12 <= limit && d.i32(unit) > 0; unit += 4 + d.i32(unit) {
		header, end := unit+6, min(unit+4+d.i32(unit), limit)
		if d.u16(unit+4) >= 5 {
			header += 2
		}
		for at := header + 4 + max(d.i32(header), 0); at+lineStartSize < end; {
			d.pass(at)
			start, program := d.data[at:at+3], d.data[at+lineStartSize:end]
			d.lines, d.files = d.table(d.lines, d.i64(at+3), goLineTable), d.table(d.files, d.i64(at+3), goFileTable)
			size := 0
			if string(start) == notedStart && undo {
				size = copy(program, d.spell(program))
				copy(start, lineStart)
			} else if string(start) == lineStart {
				notes, size = d.note(notes[:0], program)
				if !undo && size > len(notes) && bytes.Equal(d.spell(notes), program[:size]) {
					clear(program[copy(program, notes):size])
					copy(start, notedStart)
				}
			}
			at += lineStartSize + int64(size)
			if size == 0 {
				break
			}
		}
	}
}

// rows follows the line and the file through a function.
type rows struct {
	lines, files []span
	pc           int64
	begun        bool
}

// next is where either changes next, or the function's size.
func (r *rows) next() int64 {
	if !r.begun {
		return 0
	}
	return min(r.lines[0].end, r.files[0].end)
}

// move reports whether a place is inside the function.
func (r *rows) move(pc int64) bool {
	for _, spans := range []*[]span{&r.lines, &r.files} {
		for len(*spans) > 0 && (*spans)[0].end <= pc {
			*spans = (*spans)[1:]
		}
	}
	r.pc, r.begun = pc, true
	return len(r.lines) > 0 && len(r.files) > 0
}

// note reads a function's program. Its size is zero if it is not as Go writes them.
func (d *goDebug) note(notes, program []byte) (_ []byte, size int) {
	r, inside := rows{lines: d.lines, files: d.files}, true
	var pc, flags int64
	for in := cursor.Over(program); in.Len() > 0 && !in.Failed(); {
		switch op := int64(in.Byte()); op {
		case lineExtended:
			if string(in.Take(2)) != "\x01\x01" {
				return notes, 0
			}
			return notes, len(program) - in.Len()
		case lineAdvancePC:
			pc += int64(in.Varint(1 << 24))
		case lineAdvance, lineFile:
			for more := true; more; {
				more = in.Byte() >= 0x80
			}
		case lineToggle:
			flags |= noteToggle
		case linePrologue:
			flags |= notePrologue
		case lineAddPC:
			pc += pcRange
		case lineFixedPC:
			pc += int64(bits.ReverseBytes16(uint16(in.Fixed(2))))
		default:
			if op < firstSpecial {
				return notes, 0
			}
			pc += (op - firstSpecial) / lineRange
			if !inside || pc != r.next() {
				flags |= (pc - r.pc + 1) << 2
			}
			notes, flags, inside = binary.AppendUvarint(notes, uint64(flags)), 0, r.move(pc)
		}
	}
	return notes, 0
}

// spell writes the program that notes stand for. Past their end they are zeros.
func (d *goDebug) spell(notes []byte) []byte {
	if len(d.lines) == 0 || len(d.files) == 0 {
		return nil
	}
	out, r := d.out[:0], rows{lines: d.lines, files: d.files}
	line, file := int64(1), int64(0)
	for ; ; d.steps-- {
		note, n := binary.Uvarint(notes)
		notes = notes[max(n, 0):]
		last, pc := r.pc, r.next()
		if note>>2 != 0 {
			pc = last + int64(note>>2&0xffffff) - 1
		}
		if d.steps <= 0 || n < 0 || pc < last || !r.move(pc) {
			d.out = append(binary.AppendUvarint(append(out, lineAdvancePC), uint64(d.lines[len(d.lines)-1].end-last)), lineExtended, 1, 1)
			return d.out
		}
		if r.files[0].value != file {
			file = r.files[0].value
			out = binary.AppendUvarint(append(out, lineFile), uint64(file+1))
		}
		if note&notePrologue != 0 {
			out = append(out, linePrologue)
		}
		if note&noteToggle != 0 {
			out = append(out, lineToggle)
		}
		out, line = appendRow(out, pc-last, r.lines[0].value-line), r.lines[0].value
	}
}

// appendRow puts as much of both steps as fits in a special opcode, and the rest before it.
func appendRow(out []byte, pc, line int64) []byte {
	const lastLine = lineBase + lineRange - 1
	special := min(max(line, lineBase), lastLine) - lineBase + lineRange*min(pc, pcRange)
	if over := pc - pcRange; special > 255-firstSpecial && line > lastLine && (over == 0 || over == pcRange || over == 127) {
		special = 255 - firstSpecial
	} else if special > 255-firstSpecial {
		special -= lineRange
	}
	pc, line = pc-special/lineRange, line-special%lineRange-lineBase
	switch {
	case pc == 0:
	case pc <= pcRange:
		out, special = append(out, lineAddPC), special-lineRange*(pcRange-pc)
	case pc >= 1<<14 && pc < 1<<16:
		out = le.AppendUint16(append(out, lineFixedPC), uint16(pc))
	default:
		out = binary.AppendUvarint(append(out, lineAdvancePC), uint64(pc))
	}
	if line != 0 {
		out = appendSigned(append(out, lineAdvance), line)
	}
	return append(out, byte(firstSpecial+special))
}
