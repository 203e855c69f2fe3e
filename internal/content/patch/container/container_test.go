package container

import (
	"bytes"
	"debug/elf"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"

	"lodestar/internal/content/patch/lz"
	"lodestar/internal/content/patch/patchtest"
	"lodestar/internal/content/patch/scratch"
	"lodestar/internal/content/patch/version"
)

func contents(t testing.TB, b scratch.Blob) []byte {
	data, err := io.ReadAll(scratch.Reader(b))
	patchtest.Must(t, err)
	return data
}

// reopen returns the parts of data, or nil if it has none, having checked that they make it again.
func reopen(t testing.TB, f Format, data []byte) (parts [][]byte) {
	t.Helper()
	store := scratch.New("", 1<<30)
	defer store.Close()
	opened, err := Opener{Version: version.Newest, Store: store, Limit: int64(256 * len(data))}.Open(f, bytes.NewReader(data))
	if errors.Is(err, ErrUnsuitable) {
		return nil
	}
	patchtest.Must(t, err)
	var blobs []scratch.Blob
	for _, part := range opened {
		parts, blobs = append(parts, contents(t, part.Data)), append(blobs, part.Data)
	}
	closer := Closer{Version: version.Newest, Store: store}
	if len(data) < 10_000 {
		closer.Tokens.Depth = lz.Thorough
	}
	if f == Recoded {
		if blobs[RecipePart], _, err = closer.Recode(t.Context(), bytes.NewReader(data), blobs, opened[TextPart].Trace); errors.Is(err, ErrUnsuitable) {
			return nil
		}
		patchtest.Must(t, err)
		parts[RecipePart] = contents(t, blobs[RecipePart])
	}
	var again bytes.Buffer
	if err := closer.Close(t.Context(), &again, f, blobs); err != nil || !bytes.Equal(again.Bytes(), data) {
		t.Fatalf("rebuilt %d bytes of %d, or different ones: %v", again.Len(), len(data), err)
	}
	return parts
}

func members(seed uint64, size int) patchtest.Files {
	return patchtest.Files{
		"a.txt": patchtest.Text(seed, size), "empty": nil, "inner.jar": patchtest.Random(seed, size/4),
		strings.Repeat("long/", 60) + "name": patchtest.Text(seed+1, size/2),
	}
}

func samples(t testing.TB, seed uint64, size int) map[Format][]byte {
	text := patchtest.Text(seed, size)
	return map[Format][]byte{Gzip: patchtest.Gzip(t, text, 6), Zip: patchtest.Zip(t, members(seed, size)), Tar: patchtest.Tar(t, members(seed, size))}
}

func TestSkeletonsHoldNothingThatFollowsFromTheMembers(t *testing.T) {
	one, other := samples(t, 1, 3000), samples(t, 2, 5000)
	for format, skeleton := range map[Format]int{Gzip: FramePart, Zip: 0, Tar: 0} {
		if got := Sniff(version.Newest, "", one[format]); got != format {
			t.Errorf("format %d was taken for %d", format, got)
		}
		if a, b := reopen(t, format, one[format]), reopen(t, format, other[format]); !bytes.Equal(a[skeleton], b[skeleton]) {
			t.Errorf("format %d: the skeletons differ", format)
		}
	}
}

// zip64 has the sizes of its one entry in an extra field, as a .conda does.
func zip64(contents []byte) []byte {
	extra := le.AppendUint64(le.AppendUint64([]byte("a\x01\x00\x10\x00"), uint64(len(contents))), uint64(len(contents)))
	shared := slices.Concat(make([]byte, 14), bytes.Repeat([]byte{0xff}, 8), []byte{1, 0, 20, 0})
	local := slices.Concat([]byte(localMagic), shared, extra, contents)
	central := slices.Concat([]byte(centralMagic+"--"), shared, make([]byte, 14), extra)
	end := le.AppendUint32(le.AppendUint32(append([]byte(endMagic), make([]byte, 8)...), uint32(len(central))), uint32(len(local)))
	return slices.Concat(local, central, end, []byte{0, 0})
}

func TestOddFilesComeBackAsTheyWere(t *testing.T) {
	s := samples(t, 1, 3000)
	wrongSum := slices.Clone(s[Gzip])
	wrongSum[len(wrongSum)-6]++
	for name, c := range map[string]struct {
		format Format
		data   []byte
	}{
		"a wrong checksum":      {Gzip, wrongSum},
		"members and padding":   {Gzip, slices.Concat(s[Gzip], s[Gzip], make([]byte, 100))},
		"a launcher":            {Zip, slices.Concat([]byte("#!/bin/sh\nexec java -jar $0\n"), s[Zip])},
		"bytes after the end":   {Zip, slices.Concat(s[Zip], []byte("signature"))},
		"zip64":                 {Zip, zip64([]byte("contents"))},
		"a tar that breaks off": {Tar, s[Tar][:len(s[Tar])-2000]},
	} {
		if reopen(t, c.format, c.data) == nil {
			t.Errorf("%s: it was not opened", name)
		}
	}
}

func TestDebuggingSectionsAreInflatedInPlace(t *testing.T) {
	program := patchtest.GoProgram(t, "amd64", 0)
	parts := reopen(t, ELF, program)
	original, err := elf.NewFile(bytes.NewReader(program))
	patchtest.Must(t, err)
	want, err := original.Section(".debug_info").Data()
	patchtest.Must(t, err)
	if !bytes.Contains(parts[TextPart], want) || len(parts[RecipePart]) > 300 {
		t.Fatalf("the text lacks .debug_info, or a recipe of %d bytes is too long", len(parts[RecipePart]))
	}
}

func FuzzWhatOpensCloses(f *testing.F) {
	for format, data := range samples(f, 1, 200) {
		f.Add(uint8(format), data)
	}
	f.Add(uint8(Solid), samples(f, 1, 200)[Zip])
	f.Add(uint8(ELF), patchtest.Library(f, 1))
	f.Add(uint8(Embedded), patchtest.Embed(f, patchtest.Library(f, 1), patchtest.Text(1, 3000)))
	for _, data := range smallImages(f) {
		f.Add(uint8(Sniff(version.Newest, "", data)), data)
	}
	f.Fuzz(func(t *testing.T, format uint8, data []byte) { reopen(t, Format(format), data) })
}

func FuzzClose(f *testing.F) {
	all := samples(f, 1, 200)
	all[ELF], all[Embedded] = patchtest.Library(f, 1), patchtest.Embed(f, patchtest.Library(f, 1), patchtest.Text(1, 3000))
	for format, data := range all {
		parts := reopen(f, format, data)
		f.Add(uint8(format), uint8(len(parts)), parts[0], parts[1], parts[2])
	}
	for _, data := range smallImages(f) {
		format := Sniff(version.Newest, "", data)
		parts := reopen(f, format, data)
		f.Add(uint8(format), uint8(min(len(parts), 3)), parts[0], parts[1%len(parts)], parts[2%len(parts)])
	}
	f.Fuzz(func(t *testing.T, format, count uint8, a, b, c []byte) {
		store := scratch.New("", 1<<30)
		defer store.Close()
		parts := slices.Repeat([]scratch.Blob{bytes.NewReader(a), bytes.NewReader(b), bytes.NewReader(c)}, 3)
		closer := Closer{Version: version.Newest, Store: store}
		if err := closer.Close(t.Context(), io.Discard, Format(format), parts[:count%8]); err != nil && !errors.Is(err, ErrUnsuitable) {
			t.Fatal(err)
		}
	})
}
