package exe

import (
	"bytes"
	"debug/elf"
	"encoding/hex"
	"io"
	"slices"
	"testing"

	"lodestar/internal/content/patch/container"
	"lodestar/internal/content/patch/match"
	"lodestar/internal/content/patch/offheap"
	"lodestar/internal/content/patch/patchtest"
	"lodestar/internal/content/patch/scratch"
	"lodestar/internal/content/patch/version"
)

var newest = Reader{Version: version.Newest}

func TestInstructionLengths(t *testing.T) {
	for _, instruction := range []string{
		"c3", "4889e5", "e800000000", "0f8400000000", "488d0500000000", "c7050000000001000000", "48b80102030405060708",
		"66c74424080100", "f6400101", "f7d8", "8b04c500000000", "c5fe6f06", "c4e37d18c101", "62f1fe486f06",
		"660f3a0fc108", "660f3800c1", "0f1f440000", "f30f1efa", "0f05",
	} {
		code, err := hex.DecodeString(instruction)
		patchtest.Must(t, err)
		var x X86
		for i, b := range code {
			if x.Step(b); (x == X86{}) != (i == len(code)-1) {
				t.Errorf("%s: wrong after byte %d", instruction, i)
			}
		}
	}
}

func inflated(t testing.TB, file []byte) []byte {
	store := scratch.New("", 1<<30)
	defer store.Close()
	parts, err := container.Opener{Store: store, Limit: 1 << 30, NoRecipes: true}.Open(container.ELF, bytes.NewReader(file))
	patchtest.Must(t, err)
	text, err := io.ReadAll(scratch.Reader(parts[container.TextPart].Data))
	patchtest.Must(t, err)
	return text
}

func TestRestoreUndoesNormalize(t *testing.T) {
	for _, file := range [][]byte{patchtest.Library(t, 1), patchtest.GoProgram(t, "amd64", 0), patchtest.GoProgram(t, "arm64", 0)} {
		changed := slices.Clone(file)
		if newest.Normalize(changed); bytes.Equal(changed, file) {
			t.Error("Normalize did nothing")
		}
		if newest.Restore(changed); !bytes.Equal(changed, file) {
			t.Error("Restore did not undo it")
		}
	}
}

func TestDerivedTablesBecomeZeros(t *testing.T) {
	zeros := func(table []byte) {
		t.Helper()
		if len(table) < 100 || slices.Max(table) != 0 {
			t.Errorf("the table is %.100x", table)
		}
	}
	library := patchtest.Library(t, 1)
	newest.Normalize(library)
	f, err := elf.NewFile(bytes.NewReader(library))
	patchtest.Must(t, err)
	index, err := f.Section(".eh_frame_hdr").Data()
	patchtest.Must(t, err)
	zeros(index[12:])
	hashes, err := f.Section(".gnu.hash").Data()
	patchtest.Must(t, err)
	zeros(hashes[16:])

	program := patchtest.GoProgram(t, "amd64", 0)
	newest.Normalize(program)
	m := newest.load(program).findGoModule()
	zeros(program[m.funcIndex:][:8*m.functions])
	zeros(program[m.buckets:][:(m.maxPC-m.minPC)/4096*20])
	chained := 0
	for _, record := range m.records() {
		if next := int64(nearNext.tag - nearNext.reach); m.i32(record) == next && m.i32(record+4) == next {
			chained++
		}
	}
	if int64(chained) < m.functions*3/4 {
		t.Errorf("the entry and the name follow from the last function's in %d of %d", chained, m.functions)
	}
}

// exercise does to a file all that a patch may.
func exercise(file []byte, cut uint16) {
	var arena offheap.Arena
	defer arena.Free()
	newest.Restore(slices.Clone(file))
	newest.Regions(file)
	newest.Normalize(file)
	size, half := len(file), int(cut)%(len(file)+1)
	if references := newest.Scan(&arena, file, []int{len(file)}); references != nil {
		data := slices.Concat(file, file[half:], file[:half])
		segments := []match.Segment{{At: size, From: half, Len: size - half}, {At: 2*size - half, Len: half}}
		moves := references.Follow(&arena, segments)
		moves.Learn(data, segments)
		moves.Rewrite(data, segments)
		references.BlankCopy(data)
	}
}

func TestDamagedGoProgramsAreHarmless(t *testing.T) {
	program := inflated(t, patchtest.GoProgram(t, "arm64", 0))
	module := newest.load(program).Section(".go.module")
	for seed := range uint64(6) {
		damaged, noise := slices.Clone(program), patchtest.Random(seed, 4000)
		for ; len(noise) > 0; noise = noise[4:] {
			damaged[4096+int(le.Uint32(noise))%(len(damaged)-4096)] = noise[3]
		}
		damaged[module.Offset+8+int64(seed*seed*11)]--
		if exercise(damaged, uint16(seed*9000)); !newest.Is(damaged) {
			t.Fatalf("seed %d: it is no longer an executable", seed)
		}
	}
}

func FuzzExecutable(f *testing.F) {
	library := inflated(f, patchtest.Library(f, 1))
	asARM := slices.Clone(library)
	asARM[18] = byte(elf.EM_AARCH64)
	f.Add(library, uint16(3000))
	f.Add(asARM, uint16(1))
	f.Fuzz(func(_ *testing.T, file []byte, cut uint16) { exercise(slices.Clone(file), cut) })
}

func TestGosFramesAndLinesFollowFromItsFunctionTable(t *testing.T) {
	for _, arch := range []string{"amd64", "arm64"} {
		program := inflated(t, patchtest.GoProgram(t, arch, 0))
		changed := slices.Clone(program)
		newest.Normalize(changed)
		im := newest.load(changed)
		for name, most := range map[string]int{".debug_frame": 15, ".debug_line": 45} {
			table := im.bytes(im.Section(name))
			if left := 100 - 100*bytes.Count(table, []byte{0})/len(table); left > most {
				t.Errorf("%s: %d%% of %s is not zeros", arch, left, name)
			}
		}
		lines := im.bytes(im.Section(".debug_line"))
		if noted, plain := bytes.Count(lines, []byte(notedStart)), bytes.Count(lines, []byte(lineStart)); noted < 9*plain {
			t.Errorf("%s: %d functions' lines are noted, and %d are not", arch, noted, plain)
		}
		if newest.Restore(changed); !bytes.Equal(changed, program) {
			t.Errorf("%s is not restored", arch)
		}
	}
}

// FuzzGoProgram damages a program that is too long to be an input itself. Each four bytes of damage say where in a section, and what.
func FuzzGoProgram(f *testing.F) {
	program := inflated(f, patchtest.GoProgram(f, "amd64", 0))
	sections := newest.load(program).Sections
	for i := range sections {
		if name := sections[i].Name; name == ".gopclntab" || name == ".go.module" || name == ".debug_line" || name == ".debug_loclists" {
			f.Add(uint8(i), patchtest.Random(uint64(i), 400))
		}
	}
	f.Fuzz(func(_ *testing.T, which uint8, damage []byte) {
		section, damaged := sections[int(which)%len(sections)], slices.Clone(program)
		for ; section.InFile() && len(damage) >= 4; damage = damage[4:] {
			damaged[section.Offset+int64(le.Uint32(damage)&0xffffff)%section.Size] = damage[3]
		}
		// Restoring what was normalized takes other paths than restoring the damage itself.
		normalized := slices.Clone(program)
		newest.Normalize(normalized)
		for i := range damaged {
			normalized[i] ^= damaged[i] ^ program[i]
		}
		newest.Restore(normalized)
		exercise(damaged, uint16(which)<<8)
	})
}

func TestASweepVisitsWhatSteppingThroughEveryByteDoes(t *testing.T) {
	t.Parallel()
	type visit struct {
		at int
		X86
	}
	for _, code := range [][]byte{patchtest.Random(1, 2<<20), patchtest.Program(t, "go-amd64-", 1)} {
		for from := Displacement; from <= Call; from++ {
			var got, want []visit
			sweepX86(code, from, func(at int, x X86) { got = append(got, visit{at, x}) })
			var x X86
			for at, begins := 0, true; at+4 <= len(code); at++ {
				if begins && x.Next >= from && (x.Left == 4 || from == ShortJump) {
					want = append(want, visit{at, x})
				}
				begins = x.Next < Displacement || x.Left == 1
				x.Step(code[at])
			}
			if !slices.Equal(got, want) {
				t.Errorf("from part %d it made %d visits, and stepping %d", from, len(got), len(want))
			}
		}
	}
}

func TestTheModuleOfGo127IsRead(t *testing.T) {
	t.Parallel()
	file := patchtest.Program(t, "go-amd64-", 1)
	want := newest.Outline(file).Go
	want.ReadOnly = want.Names.Start
	words := file[newest.load(file).Section(".noptrdata").Offset+8*goLayouts[go120Magic].typesAt:]
	for i, v := range []int{want.Files.Start, 48, want.Files.Start + 96, 64, 32, want.ReadOnly, want.Data.Start} {
		le.PutUint64(words[8*i:], uint64(v))
	}
	if got, m := newest.Outline(file).Go, newest.load(file).findGoModule(); got != want || m.typesEnd-m.types != 96 {
		t.Errorf("it has %d bytes of types, and %+v", m.typesEnd-m.types, got)
	}
}
