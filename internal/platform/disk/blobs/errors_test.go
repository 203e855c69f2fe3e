package blobs

import (
	"os"
	"testing"
)

func TestABlobOutlivesAFailedRead(t *testing.T) {
	s := open(t, t.TempDir())
	put(t, s, "a", noise(1, 10_000))
	readable := s.routine.active.data
	failing, err := os.OpenFile(readable.Name(), os.O_WRONLY, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer failing.Close()
	s.routine.active.data = failing
	if _, ok := s.Get("a"); ok {
		t.Fatal("the read did not fail")
	}
	s.routine.active.data = readable
	holdsExactly(t, s, map[string][]byte{"a": noise(1, 10_000)})
}
