package ondisk

import "sync"

// turns lets one goroutine at a time work on each key.
type turns[K comparable] struct {
	mu   sync.Mutex
	busy map[K]chan struct{}
}

// take waits for the key's turn, which lasts until end is called.
func (t *turns[K]) take(key K) (end func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for t.busy[key] != nil {
		ended := t.busy[key]
		t.mu.Unlock()
		<-ended
		t.mu.Lock()
	}
	if t.busy == nil {
		t.busy = map[K]chan struct{}{}
	}
	t.busy[key] = make(chan struct{})
	return func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		close(t.busy[key])
		delete(t.busy, key)
	}
}

// current returns a channel that is closed when the key's turn ends, or nil if nobody has it.
func (t *turns[K]) current(key K) <-chan struct{} {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.busy[key]
}

// any reports whether some key's turn is taken.
func (t *turns[K]) any() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return len(t.busy) > 0
}
