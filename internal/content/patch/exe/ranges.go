package exe

import (
	"cmp"
	"debug/elf"
	"slices"

	"lodestar/internal/content/patch/elf64"
)

// Tables of ranges in a function count from its start, so one more instruction
// changes all that follow. Counting each from the last changes only one.

// relate makes the LEB128 number at at count from base, or undoes that, and keeps its length.
// With keepZero, zero stays zero. It returns the plain number, and the offset after it.
func (im *image) relate(at, base int64, keepZero, undo bool) (plain, next int64) {
	v, next := im.uleb(at)
	if next-at > 4 || !im.holds(at, next-at) || keepZero && v == 0 {
		return v & 0xfffffff, next
	}
	least, count := int64(0), int64(1)<<(7*(next-at))
	if keepZero {
		least, count = 1, count-1
	}
	if !undo {
		base = count - base%count
	}
	converted := (v-least+base)%count + least
	for i := range next - at {
		im.data[at+i] = im.data[at+i]&0x80 | byte(converted>>(7*i))&0x7f
	}
	if undo {
		return converted, next
	}
	return v, next
}

// relateCallSites converts the tables of exception handlers. It needs .eh_frame unchained.
func (im *image) relateCallSites(undo bool) {
	const omitted, inLEB128 = 0xff, 1
	frames, tables := im.Section(".eh_frame"), im.Section(".gcc_except_table")
	if frames == nil || tables == nil || im.derives {
		return
	}
	var starts []int64
	im.eachFrame(frames, 0, func(at, addr int64) {
		if im.hasHandlers(frames, at) {
			starts = append(starts, addr+frameHandlers+im.i32(at+frameHandlers)-tables.Addr+tables.Offset)
		}
	})
	slices.Sort(starts)
	at, limit := tables.Offset, tables.Offset+tables.Size
	for _, start := range starts {
		if start < at || start >= limit || im.u8(start) != omitted {
			continue
		}
		im.pass(start)
		at = start + 2
		if im.u8(start+1) != omitted {
			_, at = im.uleb(at)
		}
		if im.u8(at) != inLEB128 {
			continue
		}
		var size, covered, handler int64
		size, at = im.uleb(at + 1)
		for end := min(at+size&0xffffff, limit-16); at < end; {
			var from, length, own int64
			from, at = im.relate(at, covered, false, undo)
			length, at = im.uleb(at)
			own, at = im.relate(at, handler, true, undo)
			_, at = im.uleb(at)
			covered, handler = from+length&0xfffffff, cmp.Or(own, handler)
		}
	}
}

// The entries of DWARF 5 range and location lists that Go's linker writes.
const endOfList, baseIndex, startIndexLength, offsetPair = 0, 1, 3, 4

// eachListEntry reads a section of those lists, as far as it holds no other kind. visit returns the offset after an entry's first number.
func (im *image) eachListEntry(section *elf64.Section, withExpressions bool, visit func(kind, at int64) int64) {
	const headerSize = 12
	for at := section.Offset + headerSize; at < section.Offset+section.Size; {
		im.pass(at)
		kind := im.u8(at)
		if kind == 2 || kind > offsetPair {
			return
		}
		at = visit(kind, at+1)
		if kind <= baseIndex {
			continue
		}
		_, at = im.uleb(at)
		if withExpressions {
			n, next := im.uleb(at)
			at = next + n&0xffff
		}
	}
}

// relateLists converts the ranges in Go's lists.
func (im *image) relateLists(undo bool) {
	for i, name := range []string{".debug_rnglists", ".debug_loclists"} {
		section := im.Section(name)
		if section == nil || section.Flags&elf.SHF_ALLOC != 0 {
			continue
		}
		var last int64
		im.eachListEntry(section, i == 1, func(kind, at int64) (next int64) {
			switch {
			case kind == endOfList:
				last, next = 0, at
			case kind != offsetPair || at+8 > section.Offset+section.Size:
				_, next = im.uleb(at)
			default:
				last, next = im.relate(at, last, false, undo)
				last, _ = im.relate(next, last, false, undo)
			}
			return next
		})
	}
}
