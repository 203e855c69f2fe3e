package derive

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"flag"
	"fmt"
	"os"
	"slices"
	"testing"

	"lodestar/internal/content/patch/patchtest"
)

// Makes the stored excerpts anew. Off because the stored deltas of package delta are made from them; use it only while
// the newest format is unreleased. Its gain was not measured, and no journal entry covers it.
var update = flag.Bool("update", false, "rewrite the excerpts of Go programs in package patchtest")

func TestAnExcerptOfAGoProgramHasItsFunctions(t *testing.T) {
	for _, arch := range []string{"amd64", "arm64"} {
		for i, flags := range []string{"-gcflags=all=-B", ""} {
			count := 110 + 10*i
			if *update {
				t.Setenv("GOFLAGS", flags)
				path := fmt.Sprintf("../patchtest/testdata/go-%s-%d.so", arch, i+1)
				patchtest.Must(t, os.WriteFile(path, excerpt(t, patchtest.GoProgram(t, arch, 1), count), 0o644))
			} else if got := reader.Outline(patchtest.Program(t, "go-"+arch+"-", i+1)).Go.Functions; got != count {
				t.Errorf("version %d for %s has %d functions", i+1, arch, got)
			}
		}
	}
}

// excerpt returns a file with only the first functions of a Go program, and what locates their tables.
func excerpt(t *testing.T, file []byte, count int) []byte {
	p := &program{Outline: reader.Outline(file), file: file}
	g := p.readGoTables()
	var records, data []byte
	var names, units, tables int
	for i := range count {
		f := g.function(i)
		names, units = max(names, f.name), max(units, f.unit+64)
		for k := range f.tables {
			if tables = max(tables, f.tableAt[k]+len(f.tables[k])); f.data[k] == nil {
				continue
			} else if f.dataAt[k] = bytes.Index(data, f.data[k]); f.dataAt[k]%4 != 0 || k > localMaps {
				data = append(data, make([]byte, -len(data)&3)...)
				f.dataAt[k], data = len(data), append(data, f.data[k]...)
			}
		}
		records = append(records, append(f.appendRecord(nil), make([]byte, 8)...)[:f.stride()]...)
	}
	out := make([]byte, 4096)
	add := func(parts ...[]byte) uint64 {
		out = append(out, make([]byte, -len(out)&31)...)
		start := len(out)
		out = append(out, slices.Concat(parts...)...)
		return uint64(start)
	}
	var module [48]uint64
	text := add(file[p.Go.Text:][:g.entries[count]])
	module[0], module[22], module[40] = add(appendWords(nil, -15, 8<<24, count, 0)), text, add(data)
	module[1], module[4], module[7] = add(p.Go.Names.Of(file)[:names+512]), add(p.Go.Units.Of(file)[:4*units]), add(p.Go.Files.Of(file)[:2048])
	module[10], module[13] = add(g.tables[:tables]), add(make([]byte, 8*count+8), records)
	module[16] = module[13]
	encoded, err1 := binary.Append(nil, le, module)
	variables, sectionNames := add(encoded), add([]byte("\x00.text\x00.gopclntab\x00.noptrdata\x00"))
	section := func(name uint32, flags elf.SectionFlag, start, end uint64) elf.Section64 {
		return elf.Section64{Name: name, Type: uint32(elf.SHT_PROGBITS), Flags: uint64(flags), Addr: start, Off: start, Size: end - start}
	}
	table, err2 := binary.Append(nil, le, []elf.Section64{
		{}, section(1, elf.SHF_ALLOC|elf.SHF_EXECINSTR, text, module[0]), section(7, elf.SHF_ALLOC, module[0], variables),
		section(18, elf.SHF_ALLOC|elf.SHF_WRITE, variables, sectionNames), section(0, 0, sectionNames, uint64(len(out))),
	})
	header := elf.Header64{Ident: [16]byte(file), Type: uint16(elf.ET_EXEC), Machine: le.Uint16(file[18:]), Shoff: add(table), Shentsize: 64, Shnum: 5, Shstrndx: 4}
	_, err3 := binary.Encode(out, le, header)
	patchtest.Must(t, err1, err2, err3)
	return out
}
