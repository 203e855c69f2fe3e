package exe

import (
	"debug/elf"

	"lodestar/internal/content/patch/elf64"
)

// An Extent is a part of a file. Its address is Start plus Bias.
type Extent struct{ Start, End, Bias int }

// Of returns the extent's bytes.
func (e Extent) Of(file []byte) []byte { return file[e.Start:e.End:e.End] }

// Outline locates an executable's code, and the tables that package derive codes. Any extent may be empty.
type Outline struct {
	ARM  bool
	Code Extent
	// Frames is .eh_frame, and Handlers .gcc_except_table.
	Frames, Handlers Extent
	Go               GoOutline
}

// GoOutline locates the function table of Go 1.20 or later.
type GoOutline struct {
	Functions                            int
	Names, Units, Files, Tables, Records Extent
	// Data starts with the funcdata, whose end nothing tells.
	Data Extent
	// Entry points count from Text, and the masks of stack objects from ReadOnly.
	Text, ReadOnly int
}

// Outline returns the zero value for a file that is no executable. It may be normalized.
func (r Reader) Outline(data []byte) (o Outline) {
	im := r.load(data)
	if im == nil {
		return o
	}
	o.ARM, o.Frames, o.Handlers = im.Machine == elf.EM_AARCH64, extentOf(im.Section(".eh_frame")), extentOf(im.Section(".gcc_except_table"))
	var run Extent // of sections of code that follow each other
	for _, s := range im.loaded {
		switch e := extentOf(s); {
		case !isCode(s):
			run = Extent{}
		case run.End > 0 && e.Bias == run.Bias && e.Start >= run.End:
			run.End = e.End
		default:
			run = e
		}
		if run.End-run.Start > o.Code.End-o.Code.Start {
			o.Code = run
		}
	}
	if m := im.findGoModule(); m != nil {
		o.Go = m.outline()
	}
	return o
}

func extentOf(s *elf64.Section) Extent {
	if s == nil {
		return Extent{}
	}
	return Extent{int(s.Offset), int(s.Offset + s.Size), int(s.Addr - s.Offset)}
}

func (m *goModule) outline() GoOutline {
	records, size := m.funcIndex+8*m.functions+8, int64(len(m.data))
	inOrder := 0 < m.names && m.names < m.units && m.units < m.files && m.files < m.pcTables && m.pcTables < m.funcs
	if !inOrder || m.goLayout != goLayouts[go120Magic] || m.funcIndex != m.funcs || records > size || m.funcData < 0 {
		return GoOutline{}
	}
	between := func(start, end int64) Extent { return Extent{Start: int(start), End: int(end)} }
	return GoOutline{
		Functions: int(m.functions), Text: int(m.text), ReadOnly: int(max(m.readOnly, 0)),
		Names: between(m.names, m.units), Units: between(m.units, m.files), Files: between(m.files, m.pcTables),
		Tables: between(m.pcTables, m.funcs), Records: between(records, size), Data: between(m.funcData, size),
	}
}

// derived reports whether the functions' records and tables are left to package derive.
func (m *goModule) derived() bool { return m.derives && m.outline().Functions > 0 }
