package patch

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"io"
	"os"
	"path/filepath"

	"lodestar/internal/content/digest"
	"lodestar/internal/content/patch/delta"
	"lodestar/internal/content/patch/scratch"
)

// keptUnits holds the finished units of one patch, so that Make need not code them again after it was stopped. Each is a file:
//
//	three numbers(8) for each run's cost, delta, SHA-256 of those
//
// Nothing is synced. A file that is damaged or missing costs only the time to code its unit.
type keptUnits struct {
	dir string
	// plan stands for all that decides what each unit is.
	plan digest.Sum
}

// leastKept is the size of the smallest targets that take longer to code than to keep.
const leastKept = 32 << 10

func (k keptUnits) path(index int, u *unit) (path string, ok bool) {
	name := digest.Of(binary.AppendUvarint(k.plan[:], uint64(index)))
	return filepath.Join(k.dir, name.String()), k.dir != "" && u.targetSize >= leastKept
}

// load copies a unit's delta to store.
func (k keptUnits) load(index int, u *unit, store *scratch.Store) (e encodedUnit, found bool) {
	path, ok := k.path(index, u)
	if !ok {
		return e, false
	}
	file, err := os.Open(path)
	if err != nil {
		return e, false
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return e, false
	}
	sum, costs, copied := sha256.New(), make([][3]int64, len(u.runs)), store.NewWriter()
	body := io.TeeReader(io.LimitReader(file, info.Size()-sha256.Size), sum)
	if binary.Read(body, binary.BigEndian, costs) != nil {
		return e, false
	}
	if _, err := io.Copy(copied, body); err != nil {
		return e, false
	}
	if stored, err := io.ReadAll(file); err != nil || !bytes.Equal(stored, sum.Sum(nil)) {
		return e, false
	}
	for _, c := range costs {
		e.costs = append(e.costs, delta.Cost{Bytes: int(c[0]), Random: int(c[1]), Hurried: int(c[2])})
	}
	e.unit = u
	e.delta, err = copied.Blob()
	return e, err == nil
}

func (k keptUnits) save(index int, e encodedUnit) {
	path, ok := k.path(index, e.unit)
	if !ok {
		return
	}
	file, err := os.Create(path)
	if err != nil {
		return
	}
	defer file.Close()
	sum, costs := sha256.New(), make([][3]int64, len(e.runs))
	for i, c := range e.costs {
		costs[i] = [3]int64{int64(c.Bytes), int64(c.Random), int64(c.Hurried)}
	}
	if body := io.MultiWriter(file, sum); binary.Write(body, binary.BigEndian, costs) == nil && scratch.Copy(body, e.delta) == nil {
		_, _ = file.Write(sum.Sum(nil))
	}
}
