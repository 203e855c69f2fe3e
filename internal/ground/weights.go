package ground

import (
	"slices"
	"sync"

	"lodestar/internal/content/digest"
	"lodestar/internal/content/release"
)

// weights adds up the distinct chunks of each app's releases. That reads all their manifests,
// so it is done off the loop, for one app at a time, and only when the releases have changed.
type weights struct {
	open func(digest.Sum) (*release.Manifest, release.Source, error)

	mu   sync.Mutex
	last map[string]weight
}

type weight struct {
	staying, going []digest.Sum
	all, freed     int64
}

// weigh gives the bytes of all the releases, and those that only the going ones have. One that this replica lacks has none.
func (w *weights) weigh(app string, staying, going []digest.Sum) (all, freed int64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if last := w.last[app]; w.open == nil || slices.Equal(last.staying, staying) && slices.Equal(last.going, going) {
		return last.all, last.freed
	}
	counted, whole := map[digest.Short]bool{}, true
	for i, id := range slices.Concat(staying, going) {
		manifest, _, err := w.open(id)
		if err != nil {
			whole = false
			continue
		}
		for _, chunk := range manifest.Chunks() {
			if counted[chunk.Sum.Short()] {
				continue
			}
			counted[chunk.Sum.Short()] = true
			all += int64(chunk.Size)
			if i >= len(staying) {
				freed += int64(chunk.Size)
			}
		}
	}
	if whole {
		w.last[app] = weight{staying, going, all, freed}
	}
	return all, freed
}
