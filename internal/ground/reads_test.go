package ground

import (
	"testing"
	"time"

	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/ground/status"
)

// With a snapshot for every few of them, a thousand consoles kept a large ground reading every site for each.
func TestQuestionsThatComeFasterThanTheyAreAnsweredShareFewSnapshots(t *testing.T) {
	const questions = 2000
	s := newTrio(t, 3)
	g, answered, sittings := s.leader().ground, 0, map[*sitting]bool{}
	for range questions {
		glance(g, lt.Admin, func(status.View) (bool, error) { return true, nil }, func(bool, error) {
			answered++
			for _, waiting := range g.readers.ready {
				sittings[waiting.sitting] = true
			}
		})
		s.Run(10 * time.Microsecond)
	}
	passed := -1
	g.readers.askFirst(func(status.View) {}, func() { passed = questions - answered })
	s.Run(time.Second)
	if answered != questions || len(sittings) > 20 || passed < questions/2 {
		t.Errorf("%d were answered, from %d snapshots, and the ledger's own question passed %d", answered, len(sittings), passed)
	}
}
