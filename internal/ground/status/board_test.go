package status_test

import (
	"maps"
	"testing"
	"time"

	"lodestar/internal/ground/board"
	"lodestar/internal/ground/board/boardtest"
	"lodestar/internal/ground/ledger"
)

func TestTwoBoardsSayWhatStatusSaysThroughDrawnHistories(t *testing.T) {
	t.Parallel()
	const steps = 150
	for seed := range uint64(12) {
		h, boards, readers := newHistory(t, seed), []*board.Board{board.New("one"), board.New("two")}, boardtest.Readers("nav", []string{"a", "c"})
		var last *ledger.Ledger
		for index := range uint64(steps) {
			h.step()
			h.Fixture.Now = h.Fixture.Now.Add(time.Second)
			last = ledger.Next(last, h.TakeNews(), maps.Clone(h.State), ledger.Mark{Epoch: 1, Index: index + 1})
			for _, reader := range readers {
				// Readers and boards both miss some states.
				if at := h.random.IntN(6); at < 3 {
					if err := reader.Check(boards[at/2], h.viewOf(last, nil)); err != nil {
						t.Fatalf("seed %d, step %d: %v", seed, index, err)
					}
				}
			}
		}
		if wholes := readers[1].Wholes; wholes > 3 {
			t.Errorf("seed %d: a watch began again %d times", seed, wholes)
		}
	}
}
