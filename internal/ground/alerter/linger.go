package alerter

import (
	"time"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
)

// longestLinger passes the five minutes for which Alertmanager, by default, holds back a new alert of a group.
const longestLinger = 6 * time.Minute

// beginnings has when one webhook took the beginning of each alert whose end it has yet to take.
//
// Alertmanager calls nobody for an alert that ends within its group_wait. After an outage, a beginning and its end
// arrive together, however long the alert held. So such an alert is left to fire for as long as it held, up to longestLinger.
type beginnings map[string]beginning

type beginning struct {
	// noted and taken are in fleet time, and wall is taken by the wall clock.
	noted, taken, wall time.Time
}

func (b beginnings) took(event ledger.Event, fleetTime, now time.Time) {
	if _, known := b[event.Alert.Key()]; event.Ended {
		delete(b, event.Alert.Key())
	} else if !known {
		b[event.Alert.Key()] = beginning{api.Unix(event.Time), fleetTime, now}
	}
}

// lingersUntil is zero, unless the event is an end that was already waiting when its beginning was taken.
func (b beginnings) lingersUntil(event ledger.Event) time.Time {
	began, ended := b[event.Alert.Key()], api.Unix(event.Time)
	if !event.Ended || ended.After(began.taken) {
		return time.Time{}
	}
	return began.wall.Add(min(ended.Sub(began.noted), longestLinger))
}
