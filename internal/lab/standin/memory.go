package standin

import (
	"maps"
	"slices"
	"strings"
	"sync"

	"lodestar/internal/platform/disk"
	"lodestar/internal/platform/loop"
)

// memoryKV is a disk.KV for a site that never restarts.
type memoryKV struct {
	loop   loop.Loop
	values map[string][]byte
}

func (kv memoryKV) Get(key string) ([]byte, bool) {
	value, ok := kv.values[key]
	return value, ok
}

func (kv memoryKV) Scan(prefix string, visit func(string, []byte) bool) {
	kv.ScanFrom(prefix, "", visit)
}

func (kv memoryKV) ScanFrom(prefix, start string, visit func(string, []byte) bool) {
	keys := slices.DeleteFunc(slices.Collect(maps.Keys(kv.values)), func(key string) bool { return key < start || !strings.HasPrefix(key, prefix) })
	slices.Sort(keys)
	for _, key := range keys {
		if !visit(key, kv.values[key]) {
			return
		}
	}
}

func (kv memoryKV) Write(batch *disk.Batch) {
	for _, change := range batch.Changes {
		if change.Delete {
			delete(kv.values, change.Key)
		} else {
			kv.values[change.Key] = change.Value
		}
	}
}

func (kv memoryKV) Sync(done func()) { kv.loop.Post(done) }

// memoryBlobs is a disk.Blobs for a site that never restarts.
type memoryBlobs struct {
	loop   loop.Loop
	mu     sync.Mutex
	values map[string][]byte
}

func (b *memoryBlobs) Put(key string, data []byte) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.values[key] = slices.Clone(data)
	return nil
}

func (b *memoryBlobs) Get(key string) ([]byte, bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	data, ok := b.values[key]
	return data, ok
}

func (b *memoryBlobs) Delete(key string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	delete(b.values, key)
}

func (b *memoryBlobs) Keys(visit func(string)) {
	b.mu.Lock()
	keys := slices.Sorted(maps.Keys(b.values))
	b.mu.Unlock()
	for _, key := range keys {
		visit(key)
	}
}

func (b *memoryBlobs) Sync(done func(error)) { b.loop.Post(func() { done(nil) }) }
