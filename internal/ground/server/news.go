package server

import (
	"context"
	"sync"
	"time"

	"lodestar/api"
	"lodestar/internal/ground"
	"lodestar/internal/ground/status"
)

const (
	// updateEvery gathers a burst of changes into one update.
	updateEvery = 20 * time.Millisecond
	// unwatchedEvery is the same while nobody watches. The board is kept up even then, so that a first reader need not wait for it.
	unwatchedEvery = 5 * time.Second
)

// news advances the board when the ledger changes, and then wakes the watches. The loop so does the same for a thousand as for one.
type news struct {
	mu sync.Mutex
	// next is closed once the board has advanced.
	next     chan struct{}
	watchers int
	// due is set if the ledger has changed since the last advance began, and advancing while a goroutine sees to that.
	due, advancing bool
	// hurry cuts that goroutine's pause short.
	hurry chan struct{}
}

// Follow begins to keep the board current. Call it once, on any goroutine.
func (s *Server) Follow() {
	s.config.Loop.Post(func() { s.ground.Watch(func(string, string) { s.ledgerChanged() }) })
	s.ledgerChanged()
}

func (s *Server) ledgerChanged() {
	s.news.mu.Lock()
	defer s.news.mu.Unlock()
	s.news.due = true
	if !s.news.advancing {
		s.news.advancing = true
		go s.advance()
	}
}

func (s *Server) advance() {
	for s.news.takeDue() {
		began := time.Now()
		ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
		// If this fails, so do the watches, and the next reader advances the board.
		_, _ = ask(ctx, s, api.Caller{}, func(view status.View) (nothing, error) {
			s.board.Advance(view)
			return nothing{}, nil
		})
		cancel()
		select {
		case <-time.After(max(s.news.wake(), time.Since(began))):
		case <-s.news.hurry:
		}
	}
}

func ask[T any](ctx context.Context, s *Server, caller api.Caller, question func(status.View) (T, error)) (T, error) {
	return onLoop(ctx, s, func(done func(T, error)) { ground.Read(s.ground, caller, question, done) })
}

func (n *news) takeDue() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.advancing, n.due = n.due, false
	return n.advancing
}

// wake gives the pause before the next advance.
func (n *news) wake() time.Duration {
	n.mu.Lock()
	defer n.mu.Unlock()
	close(n.next)
	n.next = make(chan struct{})
	if n.watchers == 0 {
		return unwatchedEvery
	}
	return updateEvery
}

func (n *news) advanced() <-chan struct{} {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.next
}

// join counts a watcher until the result is called.
func (n *news) join() (leave func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.watchers++
	if n.watchers == 1 {
		select {
		case n.hurry <- struct{}{}:
		default:
		}
	}
	return func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.watchers--
	}
}

// crowd is a pause with which all the watchers together are woken 500 times a second.
func (n *news) crowd() time.Duration {
	n.mu.Lock()
	defer n.mu.Unlock()
	return time.Duration(n.watchers) * time.Second / 500
}
