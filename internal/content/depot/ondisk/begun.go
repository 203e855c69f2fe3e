package ondisk

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"lodestar/internal/content/depot"
	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/wire"
)

const begunDir = "begun"

// keepBegun is how long the finished units of a patch are kept after the last was added.
const keepBegun = 6 * time.Hour

// begun has a directory for each slow patch that was begun here and not finished, for patch.MakeOptions.Keep.
// Its name is the order's depot.Mark, and a hash of the recipe.
type begun struct {
	dir string
	mu  sync.Mutex
	// names has the newest last.
	names []string
}

func openBegun(dir string) (*begun, error) {
	b := &begun{dir: dir}
	entries, err := os.ReadDir(dir)
	if errors.Is(err, os.ErrNotExist) {
		return b, nil
	}
	for _, entry := range entries {
		b.names = append(b.names, entry.Name())
	}
	slices.SortFunc(b.names, func(x, y string) int { return b.changed(x).Compare(b.changed(y)) })
	b.sweep()
	return b, err
}

func (b *begun) changed(name string) time.Time {
	info, err := os.Stat(filepath.Join(b.dir, name))
	if err != nil {
		return time.Time{}
	}
	return info.ModTime()
}

// sweep bounds them by age, and by number.
func (b *begun) sweep() {
	const most = 64
	for i, name := range slices.Clone(b.names) {
		if i == 0 && len(b.names) > most || time.Since(b.changed(name)) > keepBegun {
			b.remove(name)
		}
	}
}

func (b *begun) remove(name string) {
	b.names = slices.DeleteFunc(b.names, func(other string) bool { return other == name })
	_ = os.RemoveAll(filepath.Join(b.dir, name)) // The next start finds what is left.
}

// begin gives a recipe's directory, which is empty if it has none. finish deletes it.
func (b *begun) begin(r recipe) (dir string, finish func()) {
	order := depot.Order{Target: r.Target}
	if r.HasBase {
		order.Base = r.Bases[0]
	}
	name := fmt.Sprintf("%d-%s", order.Mark(), digest.Of(wire.Encode(r)).Short())
	dir = filepath.Join(b.dir, name)
	if r.Effort >= depot.Rough || os.MkdirAll(dir, 0o700) != nil {
		return "", func() {}
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.names = append(slices.DeleteFunc(b.names, func(other string) bool { return other == name }), name)
	b.sweep()
	return dir, func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.remove(name)
	}
}

// on adds the newest to what a computer has.
func (b *begun) on(c depot.Computer) depot.Computer {
	b.mu.Lock()
	defer b.mu.Unlock()
	for i, name := range b.names[max(len(b.names)-len(c.Begun), 0):] {
		mark, _, _ := strings.Cut(name, "-")
		c.Begun[i], _ = strconv.ParseUint(mark, 10, 64)
	}
	return c
}
