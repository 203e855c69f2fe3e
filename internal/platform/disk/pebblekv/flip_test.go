package pebblekv

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
)

// Pebble takes any damage in its newest log for a write that was never finished. Only
// the witness tells otherwise, and a power cut may leave that behind. So a flipped bit
// can also leave a disk that is a little older. The simulator's flips have both effects.
func TestAfterAPowerCutAFlippedBitLeavesNoStateOrOneAsOldAsTheWitness(t *testing.T) {
	const syncs, witnessed, places = 20, 10, 10
	original := newFixture(t, 1)
	kv := original.open()
	var witness []byte
	for i := range syncs {
		if original.loop.Await(write(kv, i, i+1)); i+1 == witnessed {
			var err error
			witness, err = os.ReadFile(original.files(witnessFile)[0])
			original.must(err)
		}
	}
	emptied, older := 0, 0
	for place := range places {
		f := newFixture(t, 1)
		f.must(os.CopyFS(f.dir, os.DirFS(original.dir)))
		f.must(os.WriteFile(filepath.Join(f.dir, formatDir, witnessFile), witness, 0o600))
		f.flip(f.files("*.log")[0], (float64(place)+0.5)/places)
		damaged := f.open()
		n := count(damaged)
		if _, prefix := damaged.Get(fmt.Sprint(n - 1)); n == 0 {
			emptied++
		} else if older++; n < witnessed || n == syncs || !prefix {
			t.Errorf("a flip at %d/%d of the log left %d of %d syncs", place, places, n, syncs)
		}
		f.must(damaged.Close())
	}
	if emptied == 0 || older == 0 {
		t.Errorf("%d flips left no state, and %d an older one", emptied, older)
	}
	original.must(kv.Close())
}
