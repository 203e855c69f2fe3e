package pebblekv

import (
	"fmt"
	"sync"
	"testing"

	"lodestar/internal/platform/disk"
	"lodestar/internal/platform/loop/realloop"
)

func TestWhatIsFrozenOutlastsLaterWritesAndTheClose(t *testing.T) {
	dir := t.TempDir()
	kv, err := Open(realloop.New(realloop.Config{}), dir, Options{Small: true})
	if err != nil {
		t.Fatal(err)
	}
	var readers sync.WaitGroup
	closed := make(chan struct{})
	for round := range 50 {
		var b disk.Batch
		b.Set("kept", fmt.Append(nil, round))
		b.Set(fmt.Sprint("round/", round), nil)
		b.Delete(fmt.Sprint("round/", round-1))
		kv.Write(&b)
		frozen := kv.Freeze()
		readers.Go(func() {
			defer frozen.Release()
			for _, wait := range []func(){func() {}, func() { <-closed }} {
				wait()
				seen, _ := frozen.Get("kept")
				text := string(seen)
				frozen.Scan("round/", func(key string, _ []byte) bool { text += " " + key; return true })
				if text != fmt.Sprintf("%d round/%[1]d", round) {
					t.Errorf("round %d reads as %q", round, text)
				}
			}
		})
	}
	if err := kv.Close(); err != nil {
		t.Error(err)
	}
	close(closed)
	readers.Wait()
	if kv, err = Open(realloop.New(realloop.Config{}), dir, Options{Small: true}); err != nil || kv.Close() != nil {
		t.Errorf("the last release did not give up the directory: %v", err)
	}
}
