package release

import (
	"context"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// Kept is a directory in which another release was written. The zero value has nothing.
type Kept struct {
	Dir      string
	Manifest *Manifest
	// Shares reports whether a file may be one inode in both trees. That is for files which nobody writes.
	Shares func(Entry) bool
}

// sources maps each of a release's entries to the kept one with its bytes and mode, or to -1. One that has
// moved to a new path is found too. No kept file serves twice, or two of a release's own would seem to be one.
func (k Kept) sources(m *Manifest) []int32 {
	old, from := k.Manifest.entries, slices.Repeat([]int32{-1}, len(m.entries))
	taken := make([]bool, len(old))
	take := func(i, j int) bool {
		if e := &m.entries[i]; len(e.Chunks) == 0 || e.Mode != old[j].Mode || !slices.Equal(e.Chunks, old[j].Chunks) || !k.Shares(*e) {
			return false
		}
		from[i], taken[j] = int32(j), true
		return true
	}
	for i, j := 0, 0; i < len(m.entries) && j < len(old); {
		switch {
		case m.entries[i].Path < old[j].Path:
			i++
		case m.entries[i].Path > old[j].Path:
			j++
		default:
			take(i, j)
			i, j = i+1, j+1
		}
	}
	left := map[Chunk][]int32{} // by last chunk
	for j, entry := range slices.Backward(old) {
		if n := len(entry.Chunks); n > 0 && !taken[j] {
			left[entry.Chunks[n-1]] = append(left[entry.Chunks[n-1]], int32(j))
		}
	}
	for i, entry := range m.entries {
		n := len(entry.Chunks)
		if n == 0 || from[i] >= 0 {
			continue
		}
		// A path whose bytes change needs a new time, or caches that go by that would keep the old bytes.
		if _, replaces := k.Manifest.Find(entry.Path); replaces {
			continue
		}
		if like := left[entry.Chunks[n-1]]; len(like) > 0 && take(i, int(like[len(like)-1])) {
			left[entry.Chunks[n-1]] = like[:len(like)-1]
		}
	}
	return from
}

// link says which of a release's entries it has made under root. One that cannot be linked, for any reason, is left to be written.
func (k Kept) link(ctx context.Context, root *os.Root, m *Manifest) (linked []bool, err error) {
	linked = make([]bool, len(m.entries))
	if k.Manifest == nil {
		return linked, nil
	}
	keptRoot, err := os.OpenRoot(k.Dir)
	if err != nil {
		return linked, nil //nolint:nilerr // It may have been deleted since it was chosen.
	}
	defer keptRoot.Close()
	sources := k.sources(m)
	return linked, eachSpan(ctx, m, func() (func(span) error, func()) {
		from, to := &folder{root: keptRoot}, &folder{root: root}
		return func(s span) error {
			if sources[s.index] < 0 || !s.last {
				return nil
			}
			fromDir, fromName, absent := from.enter(k.Manifest.entries[sources[s.index]].Path)
			toDir, toName, err := to.enter(m.entries[s.index].Path)
			linked[s.index] = absent == nil && err == nil && unix.Linkat(fromDir, fromName, toDir, toName, 0) == nil
			return err
		}, func() { from.close(); to.close() }
	})
}
