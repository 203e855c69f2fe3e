package alerter

import (
	"errors"
	"iter"
	"maps"
	"time"

	"lodestar/internal/ground/ledger"
)

const (
	// longestAsked bounds a Retry-After, and patience is how long a refused event holds back its alert's end once later ones are taken.
	longestAsked, patience = time.Hour, time.Hour
	// mostRefused bounds the events that are passed over since the last that was taken. So many show that the fault is the receiver's.
	mostRefused = 200
)

// queue decides which of a webhook's events to post next. Each round begins with the oldest,
// so order holds through an outage. Only if the receiver keeps refusing that one does the round go on:
// to each later event that is untried, and to one that has failed. It is the leader's memory alone.
type queue struct {
	// tried has the waiting events that have failed, by Event.Serial.
	tried map[uint64]tries
	// settled has the events that need no more posts, by Event.Number.
	settled map[uint64]bool
	// newest is the serial of the latest event that was taken. doneBefore is, for each alert, the first that may need a post.
	newest     uint64
	doneBefore map[string]uint64
	round      round
	// ofEvent is set if the last failure may have been due to its event, so that the receiver may take other posts.
	ofEvent bool
}

// tries are one event's failed posts.
type tries struct {
	alert    string
	failures int
	// passed is when a later event was first seen to be taken, and stuck is set once that is longer ago than patience.
	passed time.Time
	stuck  bool
	// silent is set if the last post met with silence.
	silent bool
}

type round struct {
	// pause is what follows the round. It is set once the oldest event has failed.
	pause time.Duration
	// passing is set while later events may be tried.
	passing bool
}

func newQueue() *queue {
	return &queue{tried: map[uint64]tries{}, settled: map[uint64]bool{}, doneBefore: map[string]uint64{}}
}

func (q *queue) failures(event ledger.Event) int { return q.tried[event.Serial()].failures }

// next picks among the waiting events, oldest first. It returns nil at the end of a round.
func (q *queue) next(events iter.Seq[ledger.Event]) (leastTried *ledger.Event) {
	refused, inARow, waiting, undecided := 0, 0, map[string]bool{}, map[string]bool{}
	clear(q.settled) // the ledger may have moved events up
	for event := range events {
		key, tried := event.Alert.Key(), q.tried[event.Serial()]
		switch {
		case event.Serial() < q.doneBefore[key]: // after a later event of its alert, it would leave the receiver with the wrong state
			q.settled[event.Number] = true
			continue
		case q.round.pause == 0:
			return &event
		case !q.round.passing || inARow == mostRefused:
			return leastTried
		case event.Ended && waiting[key]: // an end waits for its beginning
		case undecided[key]: // if a frozen receiver woke to take this one, the earlier would be lost
		case tried.failures == 0:
			return &event
		case refused > 0 && (leastTried == nil || tried.failures < q.failures(*leastTried)):
			leastTried = &event
		}
		refused++
		if !q.wasPassed(event) {
			inARow++
		}
		waiting[key] = waiting[key] || !tried.stuck
		undecided[key] = undecided[key] || tried.silent && tried.passed.IsZero()
	}
	return leastTried
}

func (q *queue) wasPassed(event ledger.Event) bool { return event.Passed || event.Serial() < q.newest }

// record takes the result of a post.
func (q *queue) record(event ledger.Event, err error, now time.Time) {
	serial := event.Serial()
	if err == nil {
		q.newest = max(q.newest, serial)
		q.settle(event)
		return
	}
	answer, _ := errors.AsType[refusal](err)
	tried := q.tried[serial]
	tried.alert, tried.silent = event.Alert.Key(), isSilence(err)
	q.ofEvent = tried.silent || answer.mayBeOfEvent()
	tried.failures++
	if q.round.pause == 0 {
		q.round = round{pause: backoff(tried.failures), passing: tried.failures > failuresBorne}
	} else {
		q.round.passing = tried.failures == 1
	}
	q.round = round{pause: max(q.round.pause, min(answer.pause, longestAsked)), passing: q.round.passing && q.ofEvent}
	if q.wasPassed(event) && q.ofEvent {
		if tried.passed.IsZero() {
			tried.passed = now
		}
		tried.stuck = now.Sub(tried.passed) >= patience
	}
	q.tried[serial] = tried
}

// settle ends the posts of an event, and of its alert's earlier ones.
func (q *queue) settle(event ledger.Event) {
	key := event.Alert.Key()
	q.settled[event.Number], q.doneBefore[key] = true, event.Serial()+1
	maps.DeleteFunc(q.tried, func(serial uint64, tried tries) bool { return tried.alert == key && serial <= event.Serial() })
}

func backoff(failures int) time.Duration { return min(firstPause<<min(failures-1, 10), longestPause) }

// endRound says how long to wait before the next.
func (q *queue) endRound() (pause time.Duration) {
	pause, q.round = q.round.pause, round{}
	return pause
}

// advance passes the settled events at the front, and gives the number of the first that is not.
func (q *queue) advance(first uint64) uint64 {
	for q.settled[first] {
		first++
	}
	return first
}
