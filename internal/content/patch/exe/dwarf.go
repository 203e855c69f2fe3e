package exe

import (
	"debug/dwarf"
	"debug/elf"
	"strings"

	"lodestar/internal/content/patch/elf64"
)

// DWARF attribute forms that hold references, or have no fixed size.
const (
	formAddr, formBlock2, formBlock4, formData4 = 0x01, 0x03, 0x04, 0x06
	formString, formBlock, formBlock1           = 0x08, 0x09, 0x0a
	formStrp, formRefAddr, formRef4             = 0x0e, 0x10, 0x13
	formSecOffset, formExprloc, formAddrx       = 0x17, 0x18, 0x1b
	formLineStrp, formImplicitConst             = 0x1f, 0x21

	attrGoRuntimeType = 0x2904
	opAddr            = 0x03
)

// formSizes gives each form's size as a digit, l for LEB128, or ? if it is variable or unknown.
const formSizes = "?8???248??" + "?11l4l4124" + "8l?4?0ll44" + "?480ll8123" + "41234"

type dwarfAttribute struct{ name, form int64 }

// dwarfScanner knows where the debugging sections start. They must be inflated.
type dwarfScanner struct {
	*scanner
	module   *goModule
	sections map[string]*elf64.Section
	// addresses is the start of the current unit's part of .debug_addr.
	addresses int64
}

func (s *scanner) scanDWARF(module *goModule) {
	d := dwarfScanner{scanner: s, module: module, sections: map[string]*elf64.Section{}}
	for i := range s.Sections {
		section := &s.Sections[i]
		if _, name, ok := strings.Cut(section.Name, "debug_"); ok && section.InFile() && section.Flags&elf.SHF_ALLOC == 0 {
			d.sections[name] = section
		}
	}
	if info, abbrev := d.sections["info"], d.sections["abbrev"]; info != nil && abbrev != nil {
		d.scanUnits(info, abbrev)
		d.scanNames(d.sections["pubnames"], info)
		d.scanNames(d.sections["pubtypes"], info)
	}
	if frames := d.sections["frame"]; frames != nil {
		s.eachFrame(frames, -1, func(at, _ int64) {
			s.pointer(at + 8)
			s.extent(at+16, s.i64(at+8))
		})
	}
	for _, name := range []string{"addr", "aranges", "line", "loc", "loclists", "ranges", "rnglists"} {
		if section := d.sections[name]; section != nil {
			d.scanCodeAddresses(section)
		}
	}
	if d.module != nil {
		d.scanLists("rnglists", false)
		d.scanLists("loclists", true)
	}
}

// scanNames reads an index of names: for each unit, its offset, then pairs of an offset in it and a string.
func (d *dwarfScanner) scanNames(section, info *elf64.Section) {
	if section == nil {
		return
	}
	for set, limit := section.Offset, section.Offset+section.Size; set < limit && d.i32(set) > 0; set += 4 + d.i32(set) {
		d.pass(set)
		d.index(set+6, info.Offset)
		for at, end := set+14, min(set+d.i32(set), limit); at < end; at = d.skip(formString, at+4, end) {
			d.index(at, info.Offset+d.i32(set+6))
		}
	}
}

// scanCodeAddresses takes any 8 bytes that lie in the code for an address.
func (d *dwarfScanner) scanCodeAddresses(section *elf64.Section) {
	data := d.bytes(section)
	for i := 0; i+8 <= len(data); i++ {
		d.pass(section.Offset + int64(i))
		if addr := le.Uint64(data[i:]); addr >= 1<<16 && addr < 1<<32 && isCode(d.sectionAt(int64(addr))) {
			d.address(section.Offset+int64(i), word, 0, int64(addr))
			i += 7
		}
	}
}

// scanLists reads DWARF 5 range or location lists, as far as they hold only what Go's linker writes.
func (d *dwarfScanner) scanLists(name string, withExpressions bool) {
	if section := d.sections[name]; section != nil {
		d.eachListEntry(section, withExpressions, func(kind, at int64) int64 {
			switch kind {
			case baseIndex, startIndexLength:
				at = d.addressIndex(at)
			case offsetPair:
				_, at = d.uleb(at)
			}
			return at
		})
	}
}

func (d *dwarfScanner) addressIndex(at int64) (next int64) {
	index, next := d.uleb(at)
	if d.addresses > 0 && next-at <= 4 {
		d.offset(at, varIndex, uint8(next-at), d.addresses, d.addresses+8*index)
	}
	return next
}

// readAbbreviations reads the table at an offset, and returns where it ends.
func (d *dwarfScanner) readAbbreviations(at int64) (map[int64][]dwarfAttribute, int64) {
	table := map[int64][]dwarfAttribute{}
	for {
		code, next := d.uleb(at)
		if code == 0 {
			return table, next
		}
		_, at = d.uleb(next)
		at++
		attributes := []dwarfAttribute{}
		for {
			var a dwarfAttribute
			a.name, at = d.uleb(at)
			a.form, at = d.uleb(at)
			if a.name == 0 {
				break
			}
			if a.form == formImplicitConst {
				_, at = d.uleb(at)
			} else if len(attributes) < 64 {
				attributes = append(attributes, a)
			}
		}
		table[code] = attributes
	}
}

func (d *dwarfScanner) scanUnits(info, abbrev *elf64.Section) {
	var table map[int64][]dwarfAttribute
	tableAt, budget := int64(-1), 4*abbrev.Size
	for unit := info.Offset; unit+12 <= info.Offset+info.Size && d.i32(unit) > 0 && budget > 0; unit += 4 + d.i32(unit) {
		tableField, at := unit+6, unit+11
		if d.u16(unit+4) >= 5 {
			tableField, at = unit+8, unit+12
		}
		d.index(tableField, abbrev.Offset)
		if wanted := abbrev.Offset + d.i32(tableField); wanted != tableAt {
			var end int64
			table, end = d.readAbbreviations(wanted)
			tableAt, budget = wanted, budget-(end-wanted)
		}
		for end := min(unit+4+d.i32(unit), info.Offset+info.Size); at < end; {
			d.pass(at)
			var code int64
			code, at = d.uleb(at)
			attributes, known := table[code]
			if !known && code != 0 {
				break
			}
			for _, a := range attributes {
				d.reference(a, at, unit)
				at = d.skip(a.form, at, end)
			}
		}
	}
}

// reference records the attribute at at, if it refers to something.
func (d *dwarfScanner) reference(a dwarfAttribute, at, unit int64) {
	into := func(names ...string) {
		for _, name := range names {
			if section := d.sections[name]; section != nil {
				d.index(at, section.Offset)
				return
			}
		}
	}
	switch a.form {
	case formAddr:
		if a.name == attrGoRuntimeType && d.module != nil {
			d.index(at, d.module.types)
		} else {
			d.pointer(at)
		}
	case formAddrx:
		d.addressIndex(at)
	case formRefAddr:
		into("info")
	case formRef4:
		d.index(at, unit)
	case formStrp:
		into("str")
	case formLineStrp:
		into("line_str")
	case formBlock1, formExprloc:
		if d.u8(at) >= 9 && d.u8(at+1) == opAddr {
			d.pointer(at + 2)
		}
	case formSecOffset, formData4:
		switch dwarf.Attr(a.name) {
		case dwarf.AttrStmtList:
			into("line")
		case dwarf.AttrRanges:
			into("rnglists", "ranges")
		case dwarf.AttrAddrBase:
			into("addr")
			if section := d.sections["addr"]; section != nil {
				d.addresses = section.Offset + d.i32(at)
			}
		default:
			if a.form == formSecOffset || dwarf.Attr(a.name) == dwarf.AttrLocation {
				into("loclists", "loc")
			}
		}
	}
}

// skip returns the offset after a value, or end if it cannot tell.
func (d *dwarfScanner) skip(form, at, end int64) int64 {
	switch form {
	case formString:
		for at < end && d.u8(at) != 0 {
			at++
		}
		return at + 1
	case formBlock1:
		return at + 1 + d.u8(at)
	case formBlock2:
		return at + 2 + d.u16(at)
	case formBlock4:
		return at + 4 + d.i32(at)&0xffffff
	case formBlock, formExprloc:
		n, next := d.uleb(at)
		return next + n&0xffffff
	}
	switch {
	case uint64(form) >= uint64(len(formSizes)) || formSizes[form] == '?':
		return end
	case formSizes[form] == 'l':
		_, next := d.uleb(at)
		return next
	default:
		return at + int64(formSizes[form]-'0')
	}
}
