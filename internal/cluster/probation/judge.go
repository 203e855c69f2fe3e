// Package probation judges a release by how it runs. Nothing here does anything but compute.
//
// The machines witness exits, lasting ill health and the values of the rules' terms. The leader's
// Judge decides which of those count against the release, and counts its running time. What must
// outlast a leader is a known.Probation. Whatever else is lost with one makes a probation longer.
package probation

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"lodestar/internal/cluster/known"
	"lodestar/internal/cluster/order"
	"lodestar/internal/cluster/place"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/rule"
	"lodestar/internal/protocol/spec"
)

const (
	// hindsight is how long, in wall time, the loss of a needed instance can go unnoticed: three
	// checks that time out. An app notices at once, so a charge waits this long for its excuse.
	hindsight = 30 * time.Second
	// recovery is how long an app has to find a needed one again.
	recovery = time.Minute
	// steady is the longest that an instance must last to answer for exits that its machine does not know of.
	steady = time.Hour
	// steps is how often in one probation its time is recorded, within these bounds.
	steps                     = 20
	shortestStep, longestStep = 10 * time.Second, 10 * time.Minute
	// The bounds of the time between reviews. The lower one is in wall time.
	shortestTick, longestTick = 200 * time.Millisecond, 30 * time.Second
)

const stillBlind = "its metrics were missing, and have yet to come"

// Facts are what the leader knows at one moment.
type Facts struct {
	Now time.Duration
	// Slots are those in reach.
	Slots []*place.Slot
	Needs place.Disturbance
	// Incarnations has that of each slot's agent, by machine.
	Incarnations map[int]uint64
}

// Charge is a reason to fail the release, and its evidence.
type Charge struct {
	Machine int
	// Failure has the whole reason as its Problem.
	Failure order.Failure
}

// Finding is the result of a review. At most one of its first three fields is set.
type Finding struct {
	Charge *Charge
	Passes bool
	// Progress is to be recorded.
	Progress *known.Probation
	// Again is how soon the next review is due.
	Again time.Duration
}

// suspicion is a charge, or an exit, that a needed app's outage may yet excuse.
type suspicion struct {
	Charge
	// exit is its incident's ID, if it is one.
	exit uint64
	// What it complains of began at from, and was seen at seen.
	from, seen time.Duration
}

// Judge is one leader's view of one stage of a generation's probation.
type Judge struct {
	rollout spec.Rollout
	speed   float64
	// progress is ahead of recorded by less than a step.
	progress, recorded known.Probation
	metrics            metrics
	// inherited is the longest run that was still going on at the last leader's last record. runs has the latest on each machine.
	inherited run
	runs      map[int]run

	// reviewed is the time of the last review, and counting whether time has run since.
	reviewed time.Duration
	counting bool
	// seen has the incidents of each machine that was watching at the last review.
	seen       map[int][]order.Incident
	suspicions []suspicion
	waits      string
	blind      bool
}

// New takes up a probation where the last leader left it. sampled says whether the watched version has metrics.
func New(rollout spec.Rollout, sampled bool, progress known.Probation, speed float64) *Judge {
	if !sampled {
		rollout.FailIf = nil
	}
	j := &Judge{rollout: rollout, speed: speed, progress: progress, recorded: progress, metrics: newMetrics(rollout.FailIf)}
	j.inherited, j.runs = run{id: progress.Lasting, lasted: progress.Lasted}, map[int]run{}
	if progress.Blind {
		j.blind, j.waits = true, stillBlind
	}
	return j
}

// Follows reports whether the record is as the judge has left it. If not, a new one must take its place.
func (j *Judge) Follows(progress known.Probation) bool {
	return j != nil && progress.Generation == j.progress.Generation && progress.Rebound == j.progress.Rebound && progress.Stage == j.progress.Stage && progress.Compare(j.progress) <= 0
}

func (j *Judge) wall(d time.Duration) time.Duration { return time.Duration(float64(d) * j.speed) }

func (j *Judge) length() time.Duration { return time.Duration(j.rollout.Probation) }

func (j *Judge) tick() time.Duration {
	tick := min(longestTick, j.length()/steps)
	for _, r := range j.metrics.rules {
		for _, term := range r.Terms {
			tick = min(tick, cmp.Or(term.Window/rule.Steps, tick))
		}
	}
	return max(tick, j.wall(shortestTick))
}

// patience is how late a review or a reading may be. A longer gap is a freeze, or a loss.
func (j *Judge) patience() time.Duration { return 2*j.tick() + j.wall(2*time.Second) }

// Watch is what the machines are to be told.
func (j *Judge) Watch() *order.Watch { return &order.Watch{Rules: j.rollout.FailIf, Every: j.tick()} }

// watches reports whether a slot's news is of this stage of this generation.
func (j *Judge) watches(s *place.Slot) bool {
	sameStage := j.progress.Stage == known.Vetting || (s.Settled.State == message.Running) == (j.progress.Stage == known.Trying)
	return s.Settled.Watch != nil && s.Settled.Generation == j.progress.Generation && sameStage
}

// Hear takes a machine's readings.
func (j *Judge) Hear(s *place.Slot, readings order.Readings, now time.Duration) {
	if j.watches(s) && s.Acknowledged() {
		j.metrics.hear(s.Machine, readings, now)
	}
}

// Review weighs what has happened since the last one. recorded is the record's progress.
func (j *Judge) Review(recorded known.Probation, f Facts) Finding {
	j.recorded = recorded
	healthy := slices.DeleteFunc(slices.Clone(f.Slots), func(s *place.Slot) bool { return s.Phase < order.Healthy || !j.watches(s) })
	read := j.metrics.read(healthy, f.Now, j.tick(), j.patience(), func(from time.Duration) bool { return j.excuses(f, from) })
	j.noteIncidents(f)
	if read.breach != nil && !slices.ContainsFunc(j.suspicions, func(s suspicion) bool { return s.exit == 0 }) {
		j.suspicions = append(j.suspicions, *read.breach)
	}
	pause, served := j.pause(f, len(healthy), read), j.progress.Served
	if j.counting && pause == "" {
		j.progress.Served += min(f.Now-j.reviewed, j.patience())
	}
	j.noteLongest(f, healthy)
	j.reviewed, j.counting, j.waits = f.Now, pause == "", pause

	finding := Finding{Charge: j.weigh(f), Again: j.tick()}
	left := j.length() - j.progress.Served
	if left <= 0 && pause == "" && j.progress.Stage != known.Comparing {
		j.waits = j.doubt(f, read)
	} else if left > 0 && j.counting {
		finding.Again = min(finding.Again, left)
	}
	if left < 0 && j.progress.Longest < j.unbroken() {
		j.progress.Overtime = min(j.progress.Overtime-left, j.mostOvertime())
	}
	j.progress.Served = min(j.progress.Served, j.length())
	// Only more time served ends it in the record, which must never go back in its order.
	j.progress.Blind = j.blind || j.progress.Blind && j.progress.Served == served
	unrecorded := j.progress.Served + j.progress.Overtime - j.recorded.Served - j.recorded.Overtime
	switch {
	case finding.Charge != nil:
	case left <= 0 && j.waits == "":
		finding.Passes = true
	case len(j.progress.Exits) > len(j.recorded.Exits), j.progress.Blind != j.recorded.Blind, unrecorded >= min(max(j.length()/steps, shortestStep), longestStep):
		finding.Progress = new(j.progress)
	}
	return finding
}

// excuses reports whether a needed app may be to blame for something that began at some time.
func (j *Judge) excuses(f Facts, from time.Duration) bool {
	return f.Needs.App != "" && from <= f.Needs.At+max(min(recovery, j.length()/4), j.wall(3*time.Second))
}

// pause says why time does not count, if it does not. Metrics that went missing stay so until they are seen.
func (j *Judge) pause(f Facts, healthy int, read reading) string {
	switch j.blind = j.blind && (read.unheard || read.missing != ""); {
	case f.Needs.App != "" && f.Needs.At >= f.Now:
		return f.Needs.App + ", which it needs, is down"
	case j.excuses(f, f.Now):
		return f.Needs.App + ", which it needs, has only just been seen steady"
	case healthy == 0 && !slices.ContainsFunc(f.Slots, func(s *place.Slot) bool { return s.Phase >= order.Healthy }):
		return "no instance is healthy"
	case read.missing != "" && j.progress.Stage != known.Comparing:
		j.blind = true
		return read.missing
	case j.blind:
		return stillBlind
	}
	return ""
}

// doubt says why a release that has served its time does not pass yet. One that has exited twice, say,
// may be about to do so again.
func (j *Judge) doubt(f Facts, read reading) string {
	unwitnessed := j.exitsAreForgotten(f)
	for _, s := range f.Slots {
		untried := unwitnessed && s.Phase >= order.Healthy && f.Now-s.HealthySince < min(j.length(), steady)
		if ails := s.Ran && s.Phase != order.Proven && s.Stuck == ""; s.Version != 0 && (ails || s.Flapping || untried) {
			return fmt.Sprintf("the instance on machine %d has yet to stay healthy", s.Machine)
		}
	}
	if len(j.progress.Exits) < 2 && j.progress.Longest < j.unbroken() { // after two, the loop above has judged its relapses
		return fmt.Sprintf("no instance has yet been seen healthy for %v on end", j.unbroken().Round(time.Second))
	}
	if len(j.suspicions) > 0 {
		return "a fault may be that of " + f.Needs.App + ", which it needs"
	}
	return read.unjudged
}

// exitsAreForgotten reports whether the release has exited repeatedly, and the machines that run it do not know
// that. After a move or a lost disk, none of them would say that it is flapping.
func (j *Judge) exitsAreForgotten(f Facts) bool {
	return len(j.progress.Exits) > 1 && slices.ContainsFunc(j.progress.Exits, func(exit uint64) bool {
		return !slices.ContainsFunc(f.Slots, func(s *place.Slot) bool {
			return s.Version != 0 && slices.ContainsFunc(s.Incidents, func(i order.Incident) bool { return i.ID == exit })
		})
	})
}

// noteIncidents takes up those that are new. One from before its machine was last out of sight has no
// known time, so it counts only if no app is needed.
func (j *Judge) noteIncidents(f Facts) {
	seen := map[int][]order.Incident{}
	for _, s := range f.Slots {
		before, inSight := j.seen[s.Machine]
		if !j.watches(s) || !inSight && !s.Acknowledged() {
			continue
		}
		seen[s.Machine] = s.Incidents
		for _, incident := range s.Incidents {
			old := slices.Contains(j.progress.Exits, incident.ID) || slices.ContainsFunc(before, func(i order.Incident) bool { return i.ID == incident.ID })
			if !old && (inSight || f.Needs.App == "") {
				j.suspicions = append(j.suspicions, j.suspect(s.Machine, incident, f.Now))
			}
		}
	}
	j.seen = seen
}

func (j *Judge) suspect(machine int, incident order.Incident, now time.Duration) suspicion {
	s := suspicion{Charge: Charge{machine, incident.Failure}, from: now, seen: now}
	if incident.Exit {
		s.exit, s.Failure.Problem = incident.ID, fmt.Sprintf("its instances exited %d times, last on machine %d: %s", order.MostExits, machine, s.Failure.Problem)
	} else {
		s.from -= max(time.Duration(j.rollout.Deadline), j.wall(place.Hiccup))
		s.Failure.Problem = fmt.Sprintf("the instance on machine %d was not healthy for %v: %s", machine, j.rollout.Deadline, s.Failure.Problem)
	}
	return s
}

// weigh drops the suspicions that are excused, and counts those that no longer could be. One that
// fails the release stays, so that it does so again if that could not be recorded.
func (j *Judge) weigh(f Facts) *Charge {
	j.suspicions = slices.DeleteFunc(j.suspicions, func(s suspicion) bool { return j.excuses(f, s.from) })
	for len(j.suspicions) > 0 {
		s := j.suspicions[0]
		if f.Needs.App != "" && f.Now-s.seen < j.wall(hindsight) {
			break
		}
		if s.exit == 0 || len(j.progress.Exits)+1 >= order.MostExits {
			return &s.Charge
		}
		j.progress.Exits, j.suspicions = append(slices.Clone(j.progress.Exits), s.exit), j.suspicions[1:]
	}
	return nil
}

// Status is the probation as a report has it, but for its fallback.
func (j *Judge) Status() message.Probation {
	return message.Probation{Left: max(1, int64((j.length() - j.progress.Served).Seconds())), Waits: j.waits, Blind: j.blind}
}
