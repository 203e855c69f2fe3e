package appdir

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"lodestar/internal/logbook/printed"
	"lodestar/internal/runtime/applog"
)

// Instances of one app that run together, as in a surge, each write a log of their own. Those are numbered
// from 0, and each also keeps the start before. A hook has only the one.

const withheld = "lodestar: this log stays on its machine, since an earlier version wrote it and did not mask secrets\n"

// LogPath names an app's first log, or that of its latest hook.
func (s *Tree) LogPath(app string, hook bool) string { return s.NumberedLog(app, hook, 0) }

// NumberedLog is LogPath for any of an app's logs.
func (s *Tree) NumberedLog(app string, hook bool, number int) string {
	switch {
	case hook:
		return s.Path("logs", app, "hook.log")
	case number == 0:
		return s.Path("logs", app, "instance.log")
	}
	return s.Path("logs", app, fmt.Sprintf("instance-%d.log", number))
}

// logsOf lists the numbers of an app's logs.
func (s *Tree) logsOf(app string) []int {
	numbers := []int{0}
	entries, _ := os.ReadDir(s.Path("logs", app)) // it has none
	for _, entry := range entries {
		var number int
		if _, err := fmt.Sscanf(entry.Name(), "instance-%d.log", &number); err == nil && !slices.Contains(numbers, number) {
			numbers = append(numbers, number)
		}
	}
	return numbers
}

// latestLogs finds the log of each app that was last written to.
func (s *Tree) latestLogs() map[string]int {
	latest := map[string]int{}
	apps, _ := os.ReadDir(s.Path("logs")) // without it, the first log of each is shown
	for _, app := range apps {
		var written time.Time
		for _, number := range s.logsOf(app.Name()) {
			if info, err := os.Stat(s.NumberedLog(app.Name(), false, number)); err == nil && info.ModTime().After(written) {
				latest[app.Name()], written = number, info.ModTime()
			}
		}
	}
	return latest
}

// ShownLog is the number of the log that Tail reads.
func (s *Tree) ShownLog(app string) int { return s.shown[app] }

// ShowLog changes that.
func (s *Tree) ShowLog(app string, number int) { s.shown[app] = number }

// CreateLog starts LogPath afresh.
func (s *Tree) CreateLog(app string, hook bool) (*os.File, error) {
	return s.CreateNumberedLog(app, hook, 0, []int{0})
}

// CreateNumberedLog starts a log afresh. For an instance, it first deletes all the app's logs but some.
func (s *Tree) CreateNumberedLog(app string, hook bool, number int, kept []int) (*os.File, error) {
	err := os.MkdirAll(s.Path("logs", app), 0o700)
	for _, other := range s.logsOf(app) {
		if !hook && !slices.Contains(kept, other) {
			err = errors.Join(err, applog.Remove(s.NumberedLog(app, false, other)))
		}
	}
	if err != nil {
		return nil, err
	}
	return applog.Create(s.NumberedLog(app, hook, number))
}

// AdoptLog lets Tail read a survivor's log even if that is unmasked, since the agent has its secrets.
func (s *Tree) AdoptLog(app string, hook bool) { s.adopted[s.LogPath(app, hook)] = true }

// Tail implements agent.Runtime.
func (s *Tree) Tail(app string, hook bool, limit int, done func(tail []byte, dropped int64)) {
	var tail []byte
	var dropped int64
	path := s.NumberedLog(app, hook, s.shown[app])
	adopted := s.adopted[path]
	s.loop.Go(func() {
		if !adopted && applog.Unmasked(path) {
			tail = []byte(withheld[:min(limit, len(withheld))])
			return
		}
		var err error
		tail, dropped, err = applog.Tail(path, limit)
		s.Warn("cannot read a log", err)
	}, func() { done(tail, dropped) })
}

// Output implements agent.Printer. The log that is shown comes last.
func (s *Tree) Output(app string, hook bool, after []printed.Place, context int, done func(printed.Output)) {
	var output printed.Output
	speed, shown := s.loop.Speed(), s.shown[app]
	s.loop.Go(func() {
		var paths []string
		for _, number := range s.logsOf(app) {
			if !hook && number != shown {
				paths = append(paths, s.NumberedLog(app, false, number))
			}
		}
		var err error
		output, err = applog.Read(s.NumberedLog(app, hook, shown), applog.Reading{Beside: paths, After: after, Context: context, Now: time.Now(), Speed: speed})
		if err != nil {
			s.Warn("cannot read a log", err)
			output = printed.Output{}
		}
	}, func() { done(output) })
}

// TailOfFailure implements agent.FailureKeeper.
func (s *Tree) TailOfFailure(app string, hook bool, limit int, done func(tail []byte, dropped int64)) {
	var tail []byte
	var dropped int64
	latest := s.NumberedLog(app, hook, s.shown[app])
	s.loop.Go(func() {
		if path, failed := applog.FailedBefore(latest); failed && !applog.Unmasked(path) {
			var err error
			tail, dropped, err = applog.Tail(path, limit)
			s.Warn("cannot read a log", err)
		}
	}, func() { done(tail, dropped) })
}
