package elf64

import (
	"bytes"
	"debug/elf"
	"slices"
	"testing"

	"lodestar/internal/content/patch/patchtest"
	"lodestar/internal/content/patch/version"
)

func parse(v version.Number, file []byte) *File {
	return Parse(v, bytes.NewReader(file), int64(len(file)))
}

func TestCodeIsFoundInWhateverTheKernelWouldLoad(t *testing.T) {
	library := patchtest.Library(t, 1)
	sound := parse(version.First, library)
	text := *sound.Section(".text")
	entry := func(file []byte, i int) []byte { return file[int(sound.TableAt)+i*EntrySize:] }
	last := len(sound.Sections) - 2
	for name, spoil := range map[string]func(file []byte) []byte{
		"rubbish in section 0":   func(file []byte) []byte { copy(entry(file, 0), patchtest.Random(1, EntrySize)); return file },
		"a section past the end": func(file []byte) []byte { le.PutUint64(entry(file, last)[EntryLength:], 1<<30); return file },
		"overlapping sections": func(file []byte) []byte {
			le.PutUint64(entry(file, last)[EntryOffset:], uint64(text.Offset+1))
			return file
		},
		"no section table":  func(file []byte) []byte { clear(file[TableAtAt:][:8]); return file },
		"a table cut off":   func(file []byte) []byte { return file[:sound.TableAt] },
		"odd entries' size": func(file []byte) []byte { file[58]++; return file },
	} {
		file := spoil(slices.Clone(library))
		if parse(version.First, file) != nil {
			t.Errorf("%s: the first format now reads it", name)
		}
		f := parse(version.Second, file)
		if f == nil || !slices.ContainsFunc(f.Sections, func(s Section) bool {
			return s.Flags&elf.SHF_EXECINSTR != 0 && s.Offset <= text.Offset && s.Offset+s.Size >= text.Offset+text.Size && s.Addr-s.Offset == text.Addr-text.Offset
		}) {
			t.Errorf("%s: no code in %+v", name, f)
		}
	}
}

func FuzzParse(f *testing.F) {
	library := patchtest.Library(f, 1)
	f.Add(library)
	f.Add(library[:len(library)-100])
	f.Fuzz(func(t *testing.T, file []byte) {
		parsed := parse(version.Second, file)
		for i := 0; parsed != nil && i < len(parsed.Sections); i++ {
			if s := parsed.Sections[i]; s.InFile() && (s.Offset < HeaderSize || s.Offset+s.Size > int64(len(file))) {
				t.Fatalf("%+v is outside the file", s)
			}
		}
	})
}
