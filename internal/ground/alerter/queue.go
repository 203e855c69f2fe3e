package alerter

import (
	"errors"
	"iter"
	"time"

	"lodestar/internal/ground/ledger"
)

const (
	// longestAsked bounds a Retry-After, and patience is how long an event is repeated once later ones are taken.
	longestAsked, patience = time.Hour, time.Hour
	// mostRefused bounds the events that are passed over. So many show that the fault is the receiver's.
	mostRefused = 200
)

// queue decides which of a webhook's events to post next. Each round begins with the oldest,
// so order holds through an outage. Only if the receiver keeps refusing that one does the round go on:
// to each later event that is untried, and to one that has failed. It is the leader's memory alone,
// so the next leader may repeat the events that were taken out of turn.
type queue struct {
	// failures, passed and settled are by Event.Number. passed is when a later event was first seen to be taken.
	failures map[uint64]int
	passed   map[uint64]time.Time
	settled  map[uint64]bool
	// silent has the events whose last post met with silence.
	silent map[uint64]bool
	// newest is the number of the latest event that was taken, and newestOf that for each alert.
	newest   uint64
	newestOf map[string]uint64
	round    round
	// ofEvent is set if the last failure may have been due to its event, so that the receiver may take other posts.
	ofEvent bool
}

type round struct {
	// pause is what follows the round. It is set once the oldest event has failed.
	pause time.Duration
	// passing is set while later events may be tried.
	passing bool
}

func newQueue() *queue {
	return &queue{failures: map[uint64]int{}, passed: map[uint64]time.Time{}, settled: map[uint64]bool{}, silent: map[uint64]bool{}, newestOf: map[string]uint64{}}
}

// next picks among the waiting events, oldest first. It returns nil at the end of a round.
func (q *queue) next(events iter.Seq[ledger.Event]) (leastTried *ledger.Event) {
	refused, waiting, undecided := 0, map[string]bool{}, map[string]bool{}
	for event := range events {
		key := event.Alert.Key()
		// After a later event of its alert, this one would leave the receiver with the wrong state.
		if event.Number < q.newestOf[key] {
			q.settled[event.Number] = true
		}
		switch {
		case q.settled[event.Number]:
			continue
		case q.round.pause == 0:
			return &event
		case !q.round.passing || refused == mostRefused:
			return leastTried
		case event.Ended && waiting[key]: // no end comes before its beginning
		case undecided[key]: // if a frozen receiver woke to take this one, the earlier would be lost
		case q.failures[event.Number] == 0:
			return &event
		case refused > 0 && (leastTried == nil || q.failures[event.Number] < q.failures[leastTried.Number]):
			leastTried = &event
		}
		refused, waiting[key] = refused+1, true
		undecided[key] = undecided[key] || q.silent[event.Number] && q.passed[event.Number].IsZero()
	}
	return leastTried
}

// record takes the result of a post, and reports whether its event is now given up.
func (q *queue) record(event ledger.Event, err error, now time.Time) (givenUp bool) {
	n := event.Number
	if err == nil {
		q.settled[n], q.newest, q.newestOf[event.Alert.Key()] = true, max(q.newest, n), n
		return false
	}
	answer, _ := errors.AsType[refusal](err)
	q.silent[n] = isSilence(err)
	mayBeOfEvent := q.silent[n] || answer.mayBeOfEvent()
	q.ofEvent = mayBeOfEvent
	if q.failures[n]++; q.round.pause == 0 {
		q.round = round{pause: backoff(q.failures[n]), passing: q.failures[n] > failuresBorne}
	} else {
		q.round.passing = q.failures[n] == 1
	}
	q.round = round{pause: max(q.round.pause, min(answer.pause, longestAsked)), passing: q.round.passing && mayBeOfEvent}
	if n >= q.newest || !mayBeOfEvent {
		return false
	}
	if q.passed[n].IsZero() {
		q.passed[n] = now
	}
	q.settled[n] = now.Sub(q.passed[n]) >= patience
	return q.settled[n]
}

func backoff(failures int) time.Duration { return min(firstPause<<min(failures-1, 10), longestPause) }

// endRound says how long to wait before the next.
func (q *queue) endRound() (pause time.Duration) {
	pause, q.round = q.round.pause, round{}
	return pause
}

// advance passes the settled events at the front, and gives the number of the first that is not.
func (q *queue) advance(first uint64) uint64 {
	for ; q.settled[first]; first++ {
		delete(q.settled, first)
		delete(q.failures, first)
		delete(q.passed, first)
		delete(q.silent, first)
	}
	return first
}
