package release

import (
	"os"
	"syscall"
	"testing"
)

// An app that runs can swap its own directories after Verify has listed them.
func TestAFileIsNotReadThroughALinkNorFromAPipe(t *testing.T) {
	dir, outside, text := t.TempDir(), t.TempDir(), []byte("text")
	ok(t, os.WriteFile(outside+"/file", text, 0o600))
	ok(t, os.Symlink(outside, dir+"/work"))
	ok(t, syscall.Mkfifo(dir+"/pipe", 0o600))
	root := must(os.OpenRoot(dir))
	defer root.Close()
	for _, path := range []string{"work/file", "pipe"} {
		if (span{path: path, chunks: []Chunk{ChunkOf(text)}}).verify(root, make([]byte, MaxChunk)) == nil {
			t.Errorf("%s passes", path)
		}
	}
}
