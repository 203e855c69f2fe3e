package shelf

import (
	"testing"

	"lodestar/internal/lab/world"
	"lodestar/internal/logbook"
	"lodestar/internal/platform/lan"
)

func TestPagesFromAFastClockDisplaceNoOtherSitesNewest(t *testing.T) {
	w := world.New(1)
	w.NewHost("ground", func(p *world.Process) {
		s := Open(Config{Loop: p, KV: p.KV(), Limit: func() int64 { return 160_000 }, Send: func(lan.Peer, []byte) {}, OnPage: func(logbook.Page) {}})
		fast, sound := logbook.Stream{Site: 3}, logbook.Stream{Site: 4}
		put := func(stream logbook.Stream, pages int, from int64) {
			for number := range pages {
				s.Put(logbook.Page{ID: logbook.ID{Stream: stream, Number: number}, To: from + int64(number), Body: make([]byte, 800)})
			}
		}
		put(fast, 100, p.Now().AddDate(0, 1, 0).Unix())
		put(sound, 10, p.Now().Unix())
		if state := s.State(sound); len(state.Had.Minus(state.Held)) > 0 || len(s.State(fast).Held) == 0 {
			t.Errorf("it has %v of the sound site's pages, and %v of the other's", state.Held, s.State(fast).Held)
		}
	}).Start()
}
