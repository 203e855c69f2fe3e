package replica

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"lodestar/internal/lab/world"
	"lodestar/internal/platform/disk"
)

func TestTxReadsItsOwnWrites(t *testing.T) {
	t.Parallel()
	host := world.New(1).NewHost("h", func(*world.Process) {})
	host.Start()
	tx := &space{store: &store{kv: host.Process().KV()}, tag: "t"}
	tx.locate()
	random, model := rand.New(rand.NewPCG(1, 1)), map[string]string{}
	for step := range 5000 {
		switch key := fmt.Sprint(random.IntN(30)); random.IntN(8) {
		case 0:
			var b disk.Batch
			tx.drain(&b)
			tx.store.kv.Write(&b)
		case 1, 2, 3:
			tx.Delete(key)
			delete(model, key)
		default:
			model[key] = fmt.Sprint(step)
			tx.Set(key, []byte(model[key]))
		}
		prefix, limit := []string{"", "1", "2"}[step%3], 1+random.IntN(20)
		start := []string{"", "12", "25", "3"}[random.IntN(4)]
		var got, want []string
		for _, key := range slices.Sorted(maps.Keys(model)) {
			if strings.HasPrefix(key, prefix) && key >= start && len(want) < limit {
				want = append(want, key+"="+model[key])
			}
		}
		tx.ScanFrom(prefix, start, func(key string, value []byte) bool {
			got = append(got, key+"="+string(value))
			return len(got) < limit
		})
		if value, _ := tx.Get("1"); !slices.Equal(got, want) || string(value) != model["1"] {
			t.Fatalf("step %d: scanned %q, want %q", step, got, want)
		}
	}
}
