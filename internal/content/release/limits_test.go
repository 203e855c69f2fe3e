package release

import (
	"archive/tar"
	"fmt"
	"io/fs"
	"strings"
	"testing"
	"unsafe"
)

func TestNamesAndLinksMeetTheirLimitsAsTheyAreRead(t *testing.T) {
	deep, target := strings.Repeat("/d", MaxPath/2-10), strings.Repeat("x", MaxPath)
	for name, test := range map[string]struct {
		path, target, reason string
		within               int
	}{
		"a long link":         {"", target + "x", "longer than the limit", 1},
		"many links":          {"", target, "paths and links take more", MaxManifest/MaxPath + 1},
		"implied directories": {deep, "x", "paths and links take more", 100},
	} {
		files := newTree()
		var err error
		for i := 0; i < test.within && err == nil; i++ {
			_, err = files.add(fmt.Sprint(i, test.path), fs.ModeSymlink, 0, test.target)
		}
		if err == nil || !strings.Contains(err.Error(), test.reason) {
			t.Errorf("%s: after %d entries, got %v", name, test.within, err)
		}
	}
}

func TestAnEntryDoesNotKeepItsExtendedHeader(t *testing.T) {
	// The tar package gives each record as a slice of the whole header.
	records, files := "name link comment", newTree()
	header := &tar.Header{Typeflag: tar.TypeSymlink, Name: records[:4], Linkname: records[5:9]}
	must(addTarEntry(header, files))
	entry := must(files.manifest()).Entries()[0]
	if unsafe.StringData(entry.Path) == unsafe.StringData(header.Name) || unsafe.StringData(entry.Link) == unsafe.StringData(header.Linkname) {
		t.Error("the manifest shares the header's memory")
	}
}
