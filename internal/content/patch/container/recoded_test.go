package container

import (
	"bytes"
	"errors"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"

	"lodestar/internal/content/patch/patchtest"
	"lodestar/internal/content/patch/scratch"
	"lodestar/internal/content/patch/version"
)

// mixed has what makes a compressor use every kind of block: text, noise, runs, and bytes of few values.
func mixed(size int) []byte {
	few := patchtest.Random(2, size/8)
	for i := range few {
		few[i] &= few[i] >> 3 & 7
	}
	return slices.Concat(patchtest.Text(1, size/4), patchtest.Random(1, size/4), make([]byte, size/3), few, patchtest.Text(1, size/8))
}

// branchy looks to every filter like code that is full of calls, some of which overlap.
func branchy(size int) []byte {
	const telling = "\x00\x00\x00\xff\xff\xe8\xe8\xe9\xeb\x94\x90\x48\x01\x40\x7f\xf0\xf8"
	data := patchtest.Random(3, size)
	for i, b := range data {
		if b < 200 {
			data[i] = telling[int(b)%len(telling)]
		}
	}
	return data
}

func wantText(t *testing.T, compressed, text []byte) {
	t.Helper()
	if Sniff(version.Newest, "", compressed) != Recoded || Sniff(version.First, "", compressed) != None {
		t.Fatal("it was taken for another format, or in a version that lacks it")
	}
	if parts := reopen(t, Recoded, compressed); parts == nil || !bytes.Equal(parts[TextPart], text) {
		t.Fatal("it was not opened, or has another text")
	}
}

func TestStreamsOfEveryWriterComeBack(t *testing.T) {
	text := slices.Concat(mixed(60_000), patchtest.Random(5, 140_000), make([]byte, 270_000), patchtest.Text(1, 10_000))
	for _, command := range []string{
		"xz -0 --check=none", "xz -3 --check=crc32", "xz -6 --check=sha256", "xz --lzma2=dict=64KiB,lc=0,lp=4,pb=4", "xz --lzma2=dict=4KiB,lc=4,pb=0",
		"xz -1 -T2 --block-size=100000", "zstd --fast=5", "zstd -1 --no-check", "zstd -3 --long=27", "zstd -9 --stream-size=" + strconv.Itoa(len(text)),
		"zstd -19", "zstd -3 --target-compressed-block-size=2000", "zstd -3 --zstd=wlog=10", "bzip2 -1",
	} {
		t.Run(command, func(t *testing.T) {
			t.Parallel()
			words := strings.Fields(command)
			wantText(t, patchtest.Pipe(t, text, words[0], words[1:]...), text)
		})
	}
	for _, size := range []int{1, 40, 3000, 60_000} {
		wantText(t, patchtest.XZ(t, text[:size]), text[:size])
		for _, level := range []zstd.EncoderLevel{zstd.SpeedFastest, zstd.SpeedBetterCompression} {
			wantText(t, patchtest.Zstd(t, text[:size], zstd.WithEncoderLevel(level)), text[:size])
		}
	}
}

func TestFiltersAreUndone(t *testing.T) {
	text := branchy(80_001)
	for _, filters := range []string{"--x86", "--x86=start=4096", "--arm", "--armthumb", "--arm64", "--powerpc", "--sparc", "--delta=dist=256", "--delta=dist=3 --x86"} {
		t.Run(filters, func(t *testing.T) {
			t.Parallel()
			wantText(t, patchtest.Pipe(t, text, "xz", append(strings.Fields(filters), "--lzma2=preset=0", "--block-size=70001")...), text)
		})
	}
	if reopen(t, Recoded, patchtest.Pipe(t, text, "xz", "--x86", "--ia64", "--lzma2=preset=0")) == nil {
		t.Error("a stream with a filter that is not known was not opened")
	}
}

func TestWhatLiesBetweenStreamsIsKept(t *testing.T) {
	a, b := patchtest.Text(1, 5000), patchtest.Text(2, 7000)
	skippable := append([]byte("\x5e\x2a\x4d\x18\x00\x00\x01\x00"), patchtest.Random(1, 1<<16)...)
	wantText(t, slices.Concat(patchtest.XZ(t, a), make([]byte, 8), patchtest.XZ(t, nil), patchtest.XZ(t, b), []byte("signature")), slices.Concat(a, b))
	periodic := bytes.Repeat([]byte("ab"), 500)
	wantText(t, slices.Concat(patchtest.Pipe(t, a, "bzip2"), patchtest.Pipe(t, periodic, "bzip2"), patchtest.Pipe(t, nil, "bzip2")), slices.Concat(a, periodic))
	empty := patchtest.Zstd(t, nil, zstd.WithZeroFrames(true))
	wantText(t, slices.Concat(skippable, patchtest.Zstd(t, a), empty, skippable, patchtest.Zstd(t, b), []byte("sig")), slices.Concat(a, b))
}

func TestMatchesMayReachPastWhatIsInMemory(t *testing.T) {
	far := patchtest.Text(1, 20_000)
	text := slices.Concat(far, make([]byte, 11<<20), patchtest.Edit(1, far, 50), patchtest.Random(1, 50_000))
	wantText(t, patchtest.Pipe(t, text, "zstd", "-1", "--long=25"), text)
	wantText(t, patchtest.Pipe(t, text, "xz", "--lzma2=preset=1,dict=16MiB"), text)
}

func TestRefusalsSayWhy(t *testing.T) {
	text := patchtest.Text(1, 5000)
	damaged := patchtest.XZ(t, text)
	damaged[100]++
	for why, data := range map[string][]byte{
		"it is cut short":           patchtest.Zstd(t, text)[:500],
		"its LZMA2 data is damaged": damaged,
		"it expands too far":        patchtest.Zstd(t, make([]byte, 1<<20)),
		"needs a dictionary":        patchtest.Zstd(t, text, zstd.WithEncoderDictRaw(7, text)),
		"not compressed with gzip":  patchtest.Squashfs(t, patchtest.Files{"a": text}, "-comp", "lz4"),
	} {
		store := scratch.New("", 1<<30)
		_, err := Opener{Version: version.Newest, Store: store, Limit: 256 * int64(len(data))}.Open(Recoded, bytes.NewReader(data))
		if patchtest.Must(t, store.Close()); !errors.Is(err, ErrUnsuitable) || !strings.Contains(Reason(err), why) {
			t.Errorf("got %v, want that %s", err, why)
		}
	}
}
