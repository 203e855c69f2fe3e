package derive

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"lodestar/internal/content/patch/exe"
	"lodestar/internal/content/patch/match"
	"lodestar/internal/content/patch/mix"
	"lodestar/internal/content/patch/offheap"
	"lodestar/internal/content/patch/patchtest"
	"lodestar/internal/content/patch/version"
)

var reader = exe.Reader{Version: version.Newest, Derives: true}

// sent is what a decoder has: the source and what is left of the target, their segments, and the code.
type sent struct {
	old, rest []byte
	segments  []match.Segment
	code      []byte
}

const tableBits = 20

func encode(t testing.TB, old, next []byte) (s sent) {
	var arena offheap.Arena
	defer arena.Free()
	data := slices.Concat(old, next)
	tables := New(reader, data, []int{len(old)}, []int{len(next)})
	tables.Withhold(&arena)
	s = sent{old: old, rest: slices.Clone(data[len(old):])}
	search := match.Options{Stride: 4, Tries: 2, Leap: 24, Prices: match.Prices{Literal: 16, Miss: 28, MissAgain: 25, Switch: 110}}
	s.segments = match.NewFinder(&arena, data, len(old), search).Find([]match.Range{{Start: len(old), End: len(data)}})
	coder := mix.NewEncoder(&arena, tableBits).For(version.Newest)
	patchtest.Must(t, tables.Code(coder, s.segments, func() error { return nil }, func(int) {}))
	s.code = coder.Finish()
	return s
}

var errOverrun = errors.New("the code ends too soon")

func (s sent) decode() ([]byte, error) {
	var arena offheap.Arena
	defer arena.Free()
	data := slices.Concat(s.old, s.rest)
	coder := mix.NewDecoder(&arena, tableBits, s.code).For(version.Newest)
	err := New(reader, data, []int{len(s.old)}, []int{len(s.rest)}).Code(coder, s.segments, func() error {
		if coder.Overrun() {
			return errOverrun
		}
		return nil
	}, func(int) {})
	return data[len(s.old):], err
}

func roundTrip(t testing.TB, old, next []byte) sent {
	t.Helper()
	s := encode(t, old, next)
	if got, err := s.decode(); err != nil || !bytes.Equal(got, next) {
		t.Fatalf("the tables did not come back: %v", err)
	}
	return s
}

func nonzero(b []byte) int { return len(b) - bytes.Count(b, []byte{0}) }

func TestTablesLeaveZerosAndCostLittleBesideTheirOlderSelves(t *testing.T) {
	t.Parallel()
	for _, name := range patchtest.Programs {
		old, next := patchtest.Program(t, name, 1), patchtest.Program(t, name, 2)
		alone, upgrade, unchanged := roundTrip(t, nil, next), roundTrip(t, old, next), roundTrip(t, next, next)
		o, withheld := reader.Outline(next), nonzero(next)-nonzero(alone.rest)
		for _, e := range []exe.Extent{o.Frames, o.Handlers, o.Go.Tables} {
			if left := nonzero(e.Of(alone.rest)); left > 0 {
				t.Errorf("%s: %d bytes are left in %+v", name, left, e)
			}
		}
		reader.Turn(alone.rest)
		if code := o.Code.Of(alone.rest); len(exe.Jumps(code, o.ARM, 0)) < 200 || len(exe.Jumps(code, o.ARM, 0)) != len(exe.Jumps(code, o.ARM, jumpReach)) {
			t.Errorf("%s: jumps are left", name)
		}
		if len(alone.code) > withheld/2 || len(upgrade.code) > len(alone.code)*3/4 || len(unchanged.code) > len(alone.code)/10 {
			t.Errorf("%s: %d bytes took %d alone, %d in an upgrade and %d unchanged", name, withheld, len(alone.code), len(upgrade.code), len(unchanged.code))
		}
	}
}

// The toolchain at hand may be newer than the one that made the excerpts.
func TestWholeGoProgramsComeBack(t *testing.T) {
	t.Parallel()
	for _, arch := range []string{"amd64", "arm64"} {
		next := patchtest.GoProgram(t, arch, 2)
		s := roundTrip(t, patchtest.GoProgram(t, arch, 1), next)
		if withheld := nonzero(next) - nonzero(s.rest); withheld < 200_000 || len(s.code) > withheld/100 {
			t.Errorf("%s: %d bytes took %d", arch, withheld, len(s.code))
		}
	}
}

// spoil changes a byte for each four of damage.
func spoil(file, damage []byte) []byte {
	for ; len(damage) >= 4; damage = damage[4:] {
		file[int(le.Uint32(damage)>>8)%len(file)] += damage[0]
	}
	return file
}

func damaged(t testing.TB, kind uint8, oldDamage, damage []byte) {
	names := patchtest.Programs
	name, oldName := names[int(kind)%len(names)], names[int(kind-kind/240)%len(names)]
	roundTrip(t, spoil(patchtest.Program(t, oldName, 1), oldDamage), spoil(patchtest.Program(t, name, 2), damage))
}

func TestDamagedFilesComeBack(t *testing.T) {
	t.Parallel()
	for seed := range uint64(24) {
		damaged(t, uint8(seed*11), patchtest.Random(seed, 1<<(seed%8+4)), patchtest.Random(seed+100, 1<<(seed%7+5)))
	}
}

func FuzzDamagedFiles(f *testing.F) {
	for kind := range uint8(len(patchtest.Programs)) {
		f.Add(kind, patchtest.Random(1, 400), patchtest.Random(2, 400))
	}
	f.Fuzz(func(t *testing.T, kind uint8, oldDamage, damage []byte) { damaged(t, kind, oldDamage, damage) })
}

// No guard stands around this decoder, so a panic fails.
func FuzzDecode(f *testing.F) {
	var sound []sent
	for kind, name := range patchtest.Programs {
		sound = append(sound, encode(f, patchtest.Program(f, name, 1), patchtest.Program(f, name, 2)))
		f.Add(uint8(kind), uint16(len(sound[kind].code)/2), patchtest.Random(1, 300), []byte{})
	}
	f.Fuzz(func(t *testing.T, kind uint8, kept uint16, tail, damage []byte) {
		s := sound[int(kind)%len(sound)]
		s.code, s.rest = slices.Concat(s.code[:int(kept)%len(s.code)], tail), spoil(slices.Clone(s.rest), damage)
		if _, err := s.decode(); err != nil && !errors.Is(err, errOverrun) && !errors.Is(err, errRange) {
			t.Fatal(err)
		}
	})
}

func TestEveryWordIsANumber(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		var arena offheap.Arena
		defer arena.Free()
		words := rapid.SliceOfN(rapid.Int32(), 1, 20).Draw(t, "words")
		through := func(m *mix.Coder, given int) {
			c, about := coder{Coder: m.For(version.Newest)}, &topic{}
			for _, w := range words {
				if got := c.number(about, given*int(w), 0, []int{int(words[0])}, 0); got != int(w) {
					t.Fatalf("%d became %d", w, got)
				}
			}
		}
		encoder := mix.NewEncoder(&arena, mix.MinTableBits)
		through(encoder, 1)
		through(mix.NewDecoder(&arena, mix.MinTableBits, encoder.Finish()), 0)
	})
}

func TestPackedCodeStaysAsRandomAsItWas(t *testing.T) {
	t.Parallel()
	file := patchtest.Program(t, "go-amd64-", 2)
	code := reader.Outline(file).Code
	copy(code.Of(file), patchtest.Random(1, len(file)))
	if s := roundTrip(t, nil, file); !bytes.Equal(code.Of(s.rest), code.Of(file)) {
		t.Error("jumps were taken out of it")
	}
}
