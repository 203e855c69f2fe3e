package kube

import (
	"testing"

	"lodestar/internal/content/filetree"
	it "lodestar/internal/content/image/imagetest"
)

func TestAShortNameFindsNoOtherOwnersImage(t *testing.T) {
	for _, c := range []struct {
		saved, wanted string
		found         bool
	}{
		{"a.example/acme/redis:7", "redis:7", false},
		{"acme/redis:7", "redis:7", false},
		{"a.example/evil/acme/redis:7", "acme/redis:7", false},
		{"a.example/b.example/redis:7", "b.example/redis:7", false},
		{"a.example/acme/redis:7", "acme/redis:7", true},
		{"localhost/redis:7", "redis:7", true},
		{"a.example:5000/library/redis:7", "docker.io/library/redis:7", true},
	} {
		files := it.Files{"1.tar": it.Image{Name: c.saved, Layers: [][]byte{it.Layer(it.File("a", ""))}}.Docker().Tar()}
		if found := must(must(Open(must(filetree.Dir(files.Write(t.TempDir()))))).Find(c.wanted, "amd64")); (found != nil) != c.found {
			t.Errorf("%s finds %s: %v", c.wanted, c.saved, found != nil)
		}
	}
}
