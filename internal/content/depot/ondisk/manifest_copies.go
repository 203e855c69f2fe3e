package ondisk

import (
	"errors"
	"os"
	"path/filepath"

	"lodestar/internal/content/digest"
	"lodestar/internal/content/release"
)

// manifestCopies has a second copy of the manifest of each release that has been laid out. Each start is checked
// against that manifest, so damage to the only one would keep an app down whose files are whole, until a link opens.
// A copy is never synced, and its hash says whether it is of use.
type manifestCopies struct{ depot *Depot }

func (c manifestCopies) path(name string) string {
	return filepath.Join(c.depot.config.Dir, "laid-out", name)
}

// keep does nothing on a full disk. The next check tries again.
func (c manifestCopies) keep(id digest.Sum) {
	path := c.path(id.String())
	if data, err := os.ReadFile(path); err == nil && digest.Of(data) == id {
		return
	}
	m, err := c.depot.store.Manifest(id)
	if err == nil && errors.Join(os.MkdirAll(c.path(""), 0o700), os.WriteFile(path, m.Encode(), 0o600)) != nil {
		_ = os.Remove(path) // a part is of no use
	}
}

// find gives nil unless there is a sound one.
func (c manifestCopies) find(id digest.Sum) *release.Manifest {
	data, err := os.ReadFile(c.path(id.String()))
	if err != nil || digest.Of(data) != id {
		return nil
	}
	m, _ := c.depot.store.Decode(data)
	return m
}

// collect deletes those of the releases that have gone.
func (c manifestCopies) collect() {
	entries, _ := os.ReadDir(c.path("")) // there may be none
	for _, entry := range entries {
		var id digest.Sum
		if id.UnmarshalText([]byte(entry.Name())) != nil || !c.depot.Retains(id) {
			_ = os.Remove(c.path(entry.Name())) // the next collection tries again
		}
	}
}
