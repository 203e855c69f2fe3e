package status

import (
	"fmt"
	"time"

	"lodestar/api"
	"lodestar/internal/ground/builds"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/ground/planner"
	"lodestar/internal/platform/lan"
)

const (
	// longWait is how long a patch waits for a computer before the builders count as behind.
	longWait = 10 * time.Minute
	// A builder needs a person once it has been unreachable for longLost, or has failed manyFailures times in a row.
	longLost, manyFailures = time.Minute, 3
)

func (v View) board() builds.Board {
	if v.Board == nil {
		return builds.Board{}
	}
	return v.Board()
}

// holder is the name of the computer in a place of the group.
func (v View) holder(place int) string {
	if v.Holder != nil {
		place = v.Holder(place)
	}
	return fmt.Sprint("ground/", place)
}

// computerNamed takes a name from the board, which knows replicas by place.
func (v View) computerNamed(name string) string {
	for place := range lan.Replicas {
		if name == fmt.Sprint("ground/", place) {
			return v.holder(place)
		}
	}
	return name
}

func fromMilli(milli int64) time.Time { return time.UnixMilli(milli).UTC().Truncate(time.Second) }

// Builders lists the computers that make patches, and what waits for them.
func (v View) Builders() (api.Builders, error) {
	board := v.board()
	backlog := board.Backlog()
	all := api.Builders{Computers: []api.Builder{}, Making: backlog.Running, Waiting: backlog.Waiting, WorkSeconds: int64(backlog.Work.Seconds())}
	if backlog.Waiting > 0 {
		all.Oldest = new(fromMilli(backlog.Oldest.UnixMilli()))
	}
	for _, c := range board.Computers {
		all.Computers = append(all.Computers, api.Builder{
			Name: v.computerNamed(c.Name), Address: c.Address, Up: c.Has.Cores > 0, Cores: c.Has.Cores, Memory: c.Has.Memory, Making: c.Making, Failures: c.Failures, Failure: c.Failure,
		})
	}
	return all, nil
}

func (v View) builderAlerts() (alerts []api.Alert) {
	board := v.board()
	if len(board.Computers) == 0 { // no leader has yet described them
		for alert := range v.Ledger.NotedAlerts() {
			if alert.Kind == api.BuilderDown {
				alerts = append(alerts, alert)
			}
		}
	}
	for _, c := range board.Computers {
		alert := api.Alert{Kind: api.BuilderDown, Subject: c.Name, Since: v.now}
		since, noted := v.Ledger.NotedSince(alert.Key())
		switch lost := fromMilli(c.Lost); {
		case c.Address == "": // A replica has alerts of its own.
			continue
		case c.Has.Cores == 0 && (noted || v.now.Sub(lost) > longLost): // a new leader counts from its election
			if !noted {
				since = lost
			}
			alert.Since, alert.Message = since, fmt.Sprintf("the builder at %s cannot be reached; the others make its patches", c.Address)
		case c.Failures >= manyFailures:
			alert.Message = fmt.Sprintf("the builder at %s keeps failing, and the others make its patches: %s", c.Address, c.Failure)
		default:
			continue
		}
		alerts = append(alerts, alert)
	}
	if backlog := board.Backlog(); backlog.Waiting > 0 && v.now.Sub(backlog.Oldest) > longWait {
		alerts = append(alerts, api.Alert{
			Kind: api.BuildersBehind, Subject: "builders", Since: fromMilli(backlog.Oldest.Add(longWait).UnixMilli()),
			Message: fmt.Sprintf("patches wait over %.0f minutes to be made, and %d wait now for %d cores; add builders", longWait.Minutes(), backlog.Waiting, backlog.Cores),
		})
	}
	return alerts
}

func (v View) making(progress *builds.Progress) *api.Making {
	if progress == nil {
		return nil
	}
	making := &api.Making{Since: fromMilli(progress.Since), Ahead: progress.Ahead, Computer: v.computerNamed(progress.Computer)}
	if progress.Computer != "" {
		making.Effort, making.Seconds = progress.Effort.String(), int64(progress.Takes.Round(time.Second).Seconds())
	}
	return making
}

// whenMade adds to a guess how far its patch has got. Nothing leaves before that is made.
func (v View) whenMade(pair *ledger.Pair, guess planner.Forecast, progress *builds.Progress) planner.Forecast {
	guess.Making = progress
	if progress != nil && progress.Computer != "" && !guess.Arrives.IsZero() {
		if arrives, planned := v.outbound(pair.Cluster, fromMilli(progress.Since).Add(progress.Takes)); planned && arrives.After(guess.Arrives) {
			guess.Arrives = arrives
		}
	}
	return guess
}
