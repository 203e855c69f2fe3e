package exe

import (
	"bytes"
	"debug/elf"
	"encoding/hex"
	"io"
	"slices"
	"testing"

	"lodestar/internal/patch/container"
	"lodestar/internal/patch/match"
	"lodestar/internal/patch/offheap"
	"lodestar/internal/patch/patchtest"
	"lodestar/internal/patch/scratch"
)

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
		if Normalize(changed); bytes.Equal(changed, file) {
			t.Error("Normalize did nothing")
		}
		if Restore(changed); !bytes.Equal(changed, file) {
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
	Normalize(library)
	f, err := elf.NewFile(bytes.NewReader(library))
	patchtest.Must(t, err)
	index, err := f.Section(".eh_frame_hdr").Data()
	patchtest.Must(t, err)
	zeros(index[12:])

	program := patchtest.GoProgram(t, "amd64", 0)
	Normalize(program)
	m := load(program).findGoModule()
	zeros(program[m.funcIndex:][:8*m.functions])
	zeros(program[m.buckets:][:(m.maxPC-m.minPC)/4096*20])
}

// exercise does to a file all that a patch may.
func exercise(file []byte, cut uint16) {
	var arena offheap.Arena
	defer arena.Free()
	Restore(slices.Clone(file))
	Regions(file)
	Normalize(file)
	size, half := int32(len(file)), int32(cut)%int32(len(file)+1)
	if references := Scan(&arena, file, []int{len(file)}); references != nil {
		data := slices.Concat(file, file[half:], file[:half])
		segments := []match.Segment{{At: size, From: half, Len: size - half}, {At: 2*size - half, Len: half}}
		moves := references.Follow(&arena, segments)
		moves.Learn(data, segments)
		moves.Rewrite(data, segments)
		references.Blank(data)
	}
}

func TestDamagedGoProgramsAreHarmless(t *testing.T) {
	program := inflated(t, patchtest.GoProgram(t, "arm64", 0))
	module := load(program).Section(".go.module")
	for seed := range uint64(6) {
		damaged, noise := slices.Clone(program), patchtest.Random(seed, 4000)
		for ; len(noise) > 0; noise = noise[4:] {
			damaged[4096+int(le.Uint32(noise))%(len(damaged)-4096)] = noise[3]
		}
		damaged[module.Offset+8+int64(seed*seed*11)]--
		if exercise(damaged, uint16(seed*9000)); !Is(damaged) {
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
