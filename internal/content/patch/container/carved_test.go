package container

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"lodestar/internal/content/patch/patchtest"
	"lodestar/internal/content/patch/scratch"
	"lodestar/internal/content/patch/version"
)

// tree has files of many blocks, with a hole, and enough small ones to fill several blocks of metadata.
func tree() patchtest.Files {
	files := patchtest.Files{
		"bin/large":   patchtest.Text(1, 140_001),
		"bin/holed":   slices.Concat(patchtest.Text(2, 20_000), make([]byte, 40_000), patchtest.Text(3, 9000), make([]byte, 20_000)),
		"a/b/c/noise": patchtest.Random(1, 30_000),
	}
	for i := range 400 {
		files[fmt.Sprintf("share/a-rather-long-name-for-file-%d", i)] = patchtest.Text(uint64(10+i), 50+i/4)
	}
	return files
}

// mbr returns a disk with one partition.
func mbr(partition []byte) []byte {
	disk := make([]byte, 4*sectorSize)
	disk[mbrEntries+4], disk[mbrEntries+8], disk[510], disk[511] = 0x83, 4, 0x55, 0xaa
	le.PutUint32(disk[mbrEntries+12:], uint32((len(partition)+sectorSize-1)/sectorSize))
	return append(disk, partition...)
}

// gpt returns a disk whose second partition is the only one.
func gpt(partition []byte) []byte {
	disk := mbr(partition)
	header, entry := disk[sectorSize:], disk[2*sectorSize+128:]
	copy(header, gptMagic)
	disk[mbrEntries+4], header[72], header[80], header[84], entry[32] = 0xee, 2, 4, 128, 4
	le.PutUint64(entry[40:], uint64(3+len(partition)/sectorSize))
	return append(disk, "the second table"...)
}

func smallImages(t testing.TB) [][]byte {
	text := mixed(900)
	files := patchtest.Files{"a": text, "d/b": patchtest.Text(2, 5000)}
	return [][]byte{
		patchtest.XZ(t, text), patchtest.Pipe(t, branchy(300), "xz", "--x86", "--lzma2=preset=0"), patchtest.Zstd(t, text),
		patchtest.Pipe(t, patchtest.Text(1, 3000), "zstd", "-19"), patchtest.Deb(files), patchtest.Cpio(files), patchtest.RPM(text), patchtest.Pipe(t, text, "bzip2"), patchtest.Bitcode("a", 20), gpt(make([]byte, 512)),
		patchtest.Squashfs(t, files, "-b", "4096", "-nopad"), patchtest.Squashfs(t, files, "-b", "4096", "-nopad", "-noI", "-comp", "zstd"),
		patchtest.Ext(t, patchtest.Files{"a": text}, "100k", "-t", "ext4", "-b", "1024", "-O", "^has_journal,^resize_inode", "-N", "16"),
	}
}

func TestFilesAreFoundInImages(t *testing.T) {
	files, partition := tree(), patchtest.Random(1, 8*sectorSize)
	squashfs := func(options string) func(*testing.T) []byte {
		return func(t *testing.T) []byte { return patchtest.Squashfs(t, files, strings.Fields(options)...) }
	}
	ext := func(options string) func(*testing.T) []byte {
		return func(t *testing.T) []byte { return patchtest.Ext(t, files, "8M", strings.Fields(options)...) }
	}
	given := func(image []byte) func(*testing.T) []byte { return func(*testing.T) []byte { return image } }
	members := patchtest.Files{"control.tar": []byte("odd"), "data.tar": partition}
	payload := patchtest.Files{"payload": partition}
	bzImage, appImage := slices.Concat(make([]byte, 3*sectorSize+7), partition, []byte("more")), append(make([]byte, 200+2*64), partition...)
	copy(bzImage[0x202:], "HdrS")
	bzImage[0x1f1], bzImage[0x248], bzImage[0x24d] = 2, 7, 0x10
	copy(appImage, "\x7fELF\x02\x01\x01\x00AI\x02")
	appImage[40], appImage[60] = 200, 2
	for name, c := range map[string]struct {
		image func(*testing.T) []byte
		want  patchtest.Files
	}{
		"squashfs, xz":     {squashfs("-comp xz -Xbcj x86"), files},
		"squashfs, zstd":   {squashfs("-comp zstd -b 16k -always-use-fragments"), files},
		"squashfs, gzip":   {squashfs("-comp gzip -no-fragments -no-exports"), files},
		"squashfs, stored": {squashfs("-noI -noD -noF"), files},
		"ext4":             {ext("-t ext4 -b 4096 -O 64bit"), files},
		"ext4, 1k blocks":  {ext("-t ext4 -b 1024 -g 256 -N 512 -O ^64bit,^has_journal,^resize_inode,^meta_bg,^flex_bg"), files},
		"ext2":             {ext("-t ext2 -b 1024"), files},
		"cpio":             {given(patchtest.Cpio(files)), files},
		"initramfs":        {given(slices.Concat(patchtest.Cpio(members), make([]byte, 400), []byte("more"))), patchtest.Files{":tail": []byte("more")}},
		"deb":              {given(patchtest.Deb(members)), members},
		"rpm":              {given(patchtest.RPM(partition)), payload},
		"bzImage":          {given(bzImage), payload},
		"zboot":            {given(slices.Concat([]byte("MZ\x00\x00zimg\x10\x00\x00\x00\x00\x10\x00\x00"), partition, []byte("more"))), payload},
		"AppImage":         {given(appImage), payload},
		"mbr":              {given(mbr(partition)), patchtest.Files{"partition 1": partition}},
		"gpt":              {given(gpt(partition)), patchtest.Files{"partition 2": partition}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			image, store := c.image(t), scratch.New("", 1<<30)
			defer store.Close()
			format := Sniff(version.Newest, "", image[:min(len(image), SniffSize)])
			parts, err := Opener{Version: version.Newest, Store: store, Limit: 1 << 30}.Open(format, bytes.NewReader(image))
			patchtest.Must(t, err)
			missing := maps.Clone(c.want)
			for _, part := range parts {
				if name := strings.TrimPrefix(part.Name, "/"); bytes.Equal(contents(t, part.Data), missing[name]) {
					delete(missing, name)
				}
			}
			if len(missing) > 0 || reopen(t, format, image) == nil {
				t.Errorf("it does not come back, or %d of its files were not found", len(missing))
			}
		})
	}
}

func TestFilesThatOverlapStayInTheRest(t *testing.T) {
	image, store := patchtest.Random(1, 100), scratch.New("", 1<<20)
	parts, err := Opener{Store: store}.carve(bytes.NewReader(image), []file{
		{"backward", 30, []piece{{60, 0, 10}, {10, 20, 10}}}, wholeFile("overlaps", 65, 10), wholeFile("too long", 90, 20), wholeFile("between", 30, 7),
	}, 8)
	patchtest.Must(t, err)
	var names []string
	var blobs []scratch.Blob
	for _, part := range parts {
		names, blobs = append(names, part.Name), append(blobs, part.Data)
	}
	var again bytes.Buffer
	if err := closeCarved(&again, blobs); err != nil || !bytes.Equal(again.Bytes(), image) || !slices.Equal(names[2:], []string{"backward", "between"}) {
		t.Fatalf("parts %q gave another image: %v", names, err)
	}
}
