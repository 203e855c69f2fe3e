// Package disktest checks an implementation of disk.KV against its contract.
package disktest

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"lodestar/internal/platform/disk"
)

// Subject is a KV under test. The test's goroutine counts as its loop.
type Subject struct {
	// Open opens the KV, giving up any that it returned before.
	Open func() disk.KV
	// Await runs the loop until done holds.
	Await func(done func() bool)
}

// Conformance plays random writes, reads, syncs and reopenings beside a map.
func Conformance(t *testing.T, s Subject) {
	t.Helper()
	random := rand.New(rand.NewPCG(1, 2))
	key := func(longest int) string {
		key := make([]byte, random.IntN(longest+1))
		for i := range key {
			key[i] = "\x00a/\xff"[random.IntN(4)]
		}
		return string(key)
	}
	kv, model := s.Open(), map[string]string{}
	asked, synced := 0, 0
	sync := func() {
		asked++
		number := asked
		kv.Sync(func() {
			synced++
			if synced != number {
				t.Errorf("sync %d completed in place of %d", number, synced)
			}
		})
		if synced == number {
			t.Fatal("Sync called back before it returned")
		}
	}
	for step := range 3000 {
		var b disk.Batch
		for range random.IntN(4) {
			if k := key(3); random.IntN(3) == 0 {
				b.Delete(k)
				delete(model, k)
			} else {
				model[k] = strings.Repeat(fmt.Sprint(step), random.IntN(3))
				b.Set(k, []byte(model[k]))
			}
		}
		kv.Write(&b)
		if random.IntN(50) == 0 {
			sync()
			sync()
			s.Await(func() bool { return synced == asked })
			if random.IntN(10) == 0 {
				kv = s.Open()
			}
		}
		k := key(3)
		want, exists := model[k]
		if got, ok := kv.Get(k); ok != exists || string(got) != want {
			t.Fatalf("step %d: %q is %q (%v), want %q (%v)", step, k, got, ok, want, exists)
		}
		checkScan(t, kv, model, key(2), key(3), 1+random.IntN(40))
	}
}

func checkScan(t *testing.T, kv disk.KV, model map[string]string, prefix, start string, limit int) {
	t.Helper()
	var got, want []string
	for _, key := range slices.Sorted(maps.Keys(model)) {
		if strings.HasPrefix(key, prefix) && key >= start && len(want) < limit {
			want = append(want, key+"="+model[key])
		}
	}
	visit := func(key string, value []byte) bool {
		got = append(got, key+"="+string(value))
		return len(got) < limit
	}
	if start == "" {
		kv.Scan(prefix, visit)
	} else {
		kv.ScanFrom(prefix, start, visit)
	}
	if !slices.Equal(got, want) {
		t.Fatalf("scanning %q from %q gave %q, want %q", prefix, start, got, want)
	}
}
