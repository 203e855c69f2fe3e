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
	ok(t, os.Symlink(outside+"/file", dir+"/link"))
	root := must(os.OpenRoot(dir))
	defer root.Close()
	for _, path := range []string{"work/file", "pipe", "link"} {
		entry := Entry{Path: path, Mode: 0o600, Chunks: []Chunk{ChunkOf(text)}}
		if (&verifier{root: root}).read(&folder{root: root}, &entry, span{chunks: entry.Chunks}, make([]byte, MaxChunk)) == nil {
			t.Errorf("%s passes", path)
		}
	}
}
