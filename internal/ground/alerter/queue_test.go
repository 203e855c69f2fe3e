package alerter

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
)

// deliver plays events, written as +a for a beginning and -a for an end, until none is left. It lists those that were taken.
func deliver(t *testing.T, script string, answer func(number uint64, elapsed time.Duration) error) (taken string, lastAt time.Duration) {
	t.Helper()
	names := strings.Fields(script)
	var events []ledger.Event
	for n, name := range names {
		events = append(events, ledger.Event{Number: uint64(n), Ended: name[0] == '-', Alert: api.Alert{Subject: name[1:]}})
	}
	q, elapsed := newQueue(), time.Duration(0)
	for first, steps := uint64(0), 0; first < uint64(len(events)); first, steps = q.advance(first), steps+1 {
		if steps > 100_000 {
			t.Fatalf("%s is never delivered", script)
		}
		event := q.next(slices.Values(events[first:]))
		if event == nil {
			elapsed += q.endRound()
			continue
		}
		err := answer(event.Number, elapsed)
		if q.record(*event, err, time.Unix(1, 0).Add(elapsed)); err == nil {
			taken, lastAt = taken+" "+names[event.Number], elapsed
		}
	}
	return strings.TrimSpace(taken), lastAt
}

func TestAnOutageOfAnyKindLosesAndReordersNothing(t *testing.T) {
	const script = "+a +b -a +a -b +c"
	for _, failure := range []error{errors.New("connection refused"), refusal{status: 400}, refusal{status: 500}, refusal{status: 503}, refusal{status: 504}, unanswered{errors.New("EOF")}} {
		taken, _ := deliver(t, script, func(_ uint64, elapsed time.Duration) error {
			if elapsed < 3*patience {
				return failure
			}
			return nil
		})
		if taken != script {
			t.Errorf("after %v, it took %s", failure, taken)
		}
	}
}

func TestAnEventThatIsAlwaysRefusedHoldsBackNoLaterAlert(t *testing.T) {
	for _, c := range []struct {
		script  string
		refused []uint64
		want    string
	}{
		{"+a +b -b +c", []uint64{0}, "+b -b +c"}, {"+a +b +c +d +e", []uint64{0, 1, 3}, "+c +e"}, {"+a -a +a", []uint64{0}, "+a"},
	} {
		for _, status := range []int{400, 413, 500} {
			taken, lastAt := deliver(t, c.script, func(number uint64, _ time.Duration) error {
				if slices.Contains(c.refused, number) {
					return refusal{status: status}
				}
				return nil
			})
			if taken != c.want || lastAt > longestPause {
				t.Errorf("of %s under %d, it took %s by %v", c.script, status, taken, lastAt)
			}
		}
	}
}

func TestNothingIsPostedBeforeRetryAfterHasPassed(t *testing.T) {
	posts := 0
	taken, lastAt := deliver(t, "+a +b", func(uint64, time.Duration) error {
		if posts++; posts == 1 {
			return refusal{status: 429, pause: 10 * time.Minute}
		}
		return nil
	})
	if taken != "+a +b" || lastAt != 10*time.Minute {
		t.Errorf("it took %s by %v", taken, lastAt)
	}
}

func TestAnEventThatHangsItsReceiverHoldsBackNoLaterAlert(t *testing.T) {
	for _, failure := range []error{unanswered{errors.New("timeout")}, refusal{status: 502}, refusal{status: 504}} {
		taken, lastAt := deliver(t, "+a -a +a +b", func(number uint64, _ time.Duration) error {
			if number == 0 {
				return failure
			}
			return nil
		})
		if taken != "+b +a" || lastAt > longestPause {
			t.Errorf("under %v, it took %s by %v", failure, taken, lastAt)
		}
	}
}

func TestAFrozenReceiverLosesNothingWheneverItWakes(t *testing.T) {
	for frozen := range 30 {
		posts := 0
		taken, _ := deliver(t, "+a -a +a +b -b +b", func(uint64, time.Duration) error {
			if posts++; posts <= frozen {
				return unanswered{errors.New("timeout")}
			}
			return nil
		})
		events := strings.Fields(taken)
		slices.SortStableFunc(events, func(x, y string) int { return strings.Compare(x[1:], y[1:]) })
		if strings.Join(events, " ") != "+a -a +a +b -b +b" {
			t.Errorf("woken after %d posts, it took %s", frozen, taken)
		}
	}
}
