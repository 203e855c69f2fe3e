package alerter

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/level"
)

// delivery is a webhook's queue, in a ledger, and the leader that posts it.
type delivery struct {
	book *lt.Fixture
	// term is how long each leader lasts, and limit how long they go on.
	term, limit time.Duration
}

type answers func(serial uint64, elapsed time.Duration) error

// deliver plays events, written as +a for a beginning and -a for an end, for four hours. It lists those that were taken.
func deliver(t *testing.T, script string, answer answers) (taken string, lastAt time.Duration) {
	t.Helper()
	return delivery{lt.New(), 4 * time.Hour, 4 * time.Hour}.play(t, script, answer)
}

func (d delivery) note(news ledger.Alerting) { d.book.Do(ledger.Command{Alerting: &news}) }

func (d delivery) play(t *testing.T, script string, answer answers) (taken string, lastAt time.Duration) {
	t.Helper()
	names := strings.Fields(script)
	d.book.Do(ledger.Command{Caller: &lt.Admin, Alerting: &ledger.Alerting{Add: &ledger.Webhook{ID: "x"}}})
	for _, name := range names {
		if alert := (api.Alert{Subject: name[1:]}); name[0] == '-' {
			d.note(ledger.Alerting{Ended: []string{alert.Key()}})
		} else {
			d.note(ledger.Alerting{Begun: []api.Alert{alert}})
		}
	}
	q, elapsed, led := newQueue(), time.Duration(0), time.Duration(0)
	for posts := 0; elapsed < d.limit; posts++ {
		hook, _ := d.book.Webhook("x")
		if hook.First == hook.Next {
			break
		} else if posts > 10_000 {
			t.Fatalf("a round of %s never ends", script)
		}
		event, posted := q.next(d.book.Events(hook)), ledger.Posting{Webhook: "x"}
		if event != nil {
			err := answer(event.Serial(), elapsed)
			if q.record(*event, err, time.Unix(1, 0).Add(elapsed)); err == nil {
				taken, lastAt, posted.Taken = taken+" "+names[event.Serial()], elapsed, event.Serial()
			}
		}
		if posted.Before = q.advance(hook.First); posted.Before != hook.First || posted.Taken != 0 {
			d.note(ledger.Alerting{Posted: &posted})
		}
		if event == nil && q.round.pause > 0 {
			if elapsed, posts = elapsed+q.endRound(), 0; elapsed-led > d.term {
				q, led = newQueue(), elapsed
			}
		}
	}
	return strings.TrimSpace(taken), lastAt
}

const week = 7 * 24 * time.Hour

func refusing(failure error, until time.Duration, serials ...uint64) answers {
	return func(serial uint64, elapsed time.Duration) error {
		if slices.Contains(serials, serial) && elapsed < until {
			return failure
		}
		return nil
	}
}

func TestAnAlertThatWasRefusedForAWeekIsStillDeliveredAndNoOtherTwice(t *testing.T) {
	for _, c := range []struct {
		script  string
		refused []uint64
		until   time.Duration
		want    string
	}{
		{"+a +b", []uint64{0}, week, "+b +a"},
		{"+a +b -a +c -b +d", []uint64{0, 2, 3}, 9 * time.Hour, "+b -b +d +a -a +c"},
		{"+a -a +b", []uint64{1}, 9 * time.Hour, "+a +b -a"},
		{"+a +b -a +c", []uint64{0, 1}, 9 * time.Hour, "+c -a +b"},
	} {
		for _, failure := range []error{refusal{status: 500}, unanswered{errors.New("timeout")}} {
			if taken, _ := (delivery{lt.New(), 2 * time.Hour, 2 * week}).play(t, c.script, refusing(failure, c.until, c.refused...)); taken != c.want {
				t.Errorf("of %s under %v, it took %s", c.script, failure, taken)
			}
		}
	}
}

// crowd has some alerts that are refused for a while, each before one that is not. It counts those that were taken.
func crowd(t *testing.T, at level.Level, pairs int, until time.Duration) (refused, others int) {
	var script []string
	var serials []uint64
	for n := range pairs {
		script, serials = append(script, fmt.Sprint("+bad", n), fmt.Sprint("+good", n)), append(serials, uint64(2*n))
	}
	taken, _ := delivery{lt.NewAt(at), 90 * time.Minute, 4 * time.Hour}.play(t, strings.Join(script, " "), refusing(refusal{status: 400}, until, serials...))
	return strings.Count(taken, "bad"), strings.Count(taken, "good")
}

func TestRefusedEventsNeverPileUpToStopTheOthers(t *testing.T) {
	const pairs = mostRefused + 20
	for _, at := range []level.Level{level.Third, level.Top} {
		if refused, others := crowd(t, at, pairs, week); refused != 0 || others != pairs {
			t.Errorf("at level %d it took %d, and %d that it refuses", at, others, refused)
		}
		if refused, others := crowd(t, at, pairs, 2*patience); refused != pairs || others != pairs {
			t.Errorf("at level %d it took %d, and %d that it had refused", at, others, refused)
		}
	}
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

func TestAReminderKeepsToRetryAfter(t *testing.T) {
	var r reminder
	now := time.Now()
	if r.failed(refusal{status: 429, pause: 2 * time.Minute}, now); r.next.Sub(now) != 2*time.Minute || !r.quietUntil.Equal(r.next) {
		t.Errorf("the next is after %v, and events wait for %v", r.next.Sub(now), r.quietUntil.Sub(now))
	}
}
