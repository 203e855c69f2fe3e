package container

import (
	"archive/zip"
	"crypto/sha256"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"strings"
	"testing"

	"lodestar/internal/content/patch/patchtest"
	"lodestar/internal/content/patch/version"
)

// Makes the stored samples anew. Off because that would hide a change of format; use it only while the newest
// format is unreleased. Its gain was not measured, and no journal entry covers it.
var update = flag.Bool("update", false, "rewrite testdata/samples.zip")

func sumOfParts(t *testing.T, data []byte) string {
	sum := sha256.New()
	for _, part := range reopen(t, Sniff(version.Second, "", data), data) {
		fmt.Fprintf(sum, "%d %d\n", len(part), part)
	}
	return fmt.Sprintf("%.8x", sum.Sum(nil))
}

// A patch names the parts of its base, so they must stay the same in every release and on every architecture.
// Each sample's name ends with the sum of its parts. If this fails, the format has changed, and needs a new version.
func TestStoredSamplesHaveTheSameParts(t *testing.T) {
	const path = "testdata/samples.zip"
	if *update {
		files := patchtest.Files{}
		for i, data := range smallImages(t) {
			files[fmt.Sprintf("%02d-%s", i, sumOfParts(t, data))] = data
		}
		patchtest.Must(t, os.MkdirAll("testdata", 0o755), os.WriteFile(path, patchtest.Zip(t, files), 0o644))
	}
	samples, err := zip.OpenReader(path)
	patchtest.Must(t, err)
	defer samples.Close()
	for _, f := range samples.File {
		data, err := fs.ReadFile(samples, f.Name)
		if patchtest.Must(t, err); !strings.HasSuffix(f.Name, sumOfParts(t, data)) {
			t.Errorf("%s has other parts", f.Name)
		}
	}
}
