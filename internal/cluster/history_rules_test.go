package cluster

import (
	"fmt"
	"slices"
	"time"

	"lodestar/internal/lab/world"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// brokenRule is the first rule that a history broke, and what was seen.
type brokenRule struct{ rule, seen string }

// witnessed is what the rules remember.
type witnessed struct {
	hold   crewsWord[bool]
	duties [historyMachines]crewsWord[message.Action]
	// reverted is the newest generation that had been sent when the crew last reverted.
	reverted  uint64
	lostDisks bool
	// stirred is the time of the last start, stop, or act that may cause one.
	stirred time.Duration
	// left and returned are when each machine last did so.
	left, returned [historyMachines]time.Duration

	// good has the deploys that may be the last good one. Several can share its release.
	good []message.Intent
	// homes has the data that each stateful replica last used, unless that was given up.
	homes map[string]replicaData
	// owners gives the replica that last used some data, by its fakeRuntime.writer.
	owners map[string]string
	// last is each machine's latest instance, and ending has those that were told to stop.
	last     [historyMachines]*program
	ending   map[*program]bool
	lastStop time.Duration
	shown    string
}

type replicaData struct {
	machine    int
	writer     string
	generation uint64
}

func newWitnessed() witnessed {
	w := witnessed{hold: crewsWord[bool]{false, 1}, homes: map[string]replicaData{}, owners: map[string]string{}, ending: map[*program]bool{}}
	for machine := range w.duties {
		w.duties[machine] = crewsWord[message.Action]{message.Enlist, 1}
	}
	return w
}

func (h *history) breaks(rule, format string, args ...any) {
	if h.broken.rule == "" {
		h.broken = brokenRule{rule, fmt.Sprintf("at %v: %s; %s; running %v", h.Now(), fmt.Sprintf(format, args...), h.shown, h.instances(web))}
		h.note("BREAKS %q", rule)
	}
}

func (h *history) starting(p *program) {
	h.note("  start %v, generation %d, on data %q", p, p.Generation, p.found)
	if p.Spec.Schedule == "" {
		h.judgeCause(p)
	}
	previous := h.last[p.machine]
	again := !p.Hook && previous != nil && previous.Release == p.Release
	// An agent stops an instance that stays unhealthy, to start it afresh.
	if restarts := again && (!h.ending[previous] || !previous.healthy); !restarts {
		h.judgeMachine(p)
		h.judgeHolds(p)
	}
	if !p.Hook {
		h.last[p.machine] = p
	}
	if !p.Hook || p.Spec.Job {
		h.judgeData(p)
	}
}

// judgeCause finds a start or stop that follows a quiet time, in which only harmless things were done.
func (h *history) judgeCause(p *program) {
	status := h.status()
	waits := len(status.Waiting) > 0 || status.Generation < uint64(len(h.sent)) || len(h.report.Problems) > 0
	whole := status.State == message.Running && status.Healthy == status.Replicas && status.Note == ""
	if whole && !waits && len(h.away) == 0 && h.Now()-h.stirred > 20*time.Minute {
		h.breaks("nothing starts or stops without a cause", "%v did", p)
	}
	h.stirred = h.Now()
}

func labelsFit(app spec.App, machine int) bool {
	return spec.Selects(app.Machines, map[string]string{"odd": fmt.Sprint(machine%2 == 1)})
}

func (h *history) judgeMachine(p *program) {
	duty := h.duties[p.machine]
	switch {
	case !labelsFit(p.Spec, p.machine):
		h.breaks("an instance starts only where its labels are", "%v started", p)
	case duty.inForce(h.Now(), message.Retire), duty.inForce(h.Now(), message.Drain) && !p.Spec.Stateful:
		h.breaks("a drained or retired machine gets nothing new", "%v started", p)
	}
}

func (h *history) judgeHolds(p *program) {
	isGood := slices.ContainsFunc(h.good, func(good message.Intent) bool { return good.Release == p.Release })
	ranBefore := slices.ContainsFunc(slices.Concat(h.starts, h.hooks), func(earlier *program) bool { return earlier.Release == p.Release })
	once := p.Hook && p.Spec.Schedule == ""
	if h.hold.inForce(h.Now(), true) && (once || !isGood && !ranBefore) {
		h.breaks("nothing new starts under the crew's hold", "%v started", p)
	}

	current := h.sent[p.Generation-1]
	if current.Spec.Rollout.OnFailure != spec.Hold || current.Release == p.Release || h.reverted >= p.Generation {
		return
	}
	for _, earlier := range slices.Concat(h.hooks, h.starts) {
		if earlier.Release == current.Release && earlier.Generation == p.Generation && earlier.began < h.Now()-time.Second {
			h.breaks("under onFailure: hold, old code starts nowhere new once new code has run", "%v started", p)
		}
	}
}

func (h *history) judgeData(p *program) {
	if !p.Spec.Stateful { // the data is nobody's from now on
		clear(h.homes)
		clear(h.owners)
		return
	}
	replica, writer := p.replica(), h.machines[p.machine].writer
	for _, other := range h.instances(web) {
		// A retired machine that is cut off cannot know that it was retired.
		givenUp := h.homes[replica].machine != other.machine || h.homes[replica].writer == ""
		unheard := slices.Contains(h.away, other.machine) || h.Now()-h.returned[other.machine] < time.Minute
		if !p.Hook && other != p && other.Spec.Stateful && other.replica() == replica && (!givenUp || !unheard) && other.Generation > h.lastPurge() {
			h.breaks("no replica runs twice", "%v started", p)
		}
	}
	if owner, owned := h.owners[writer]; owned && owner != replica {
		h.breaks("a replica never starts on another's data", "%v found that of replica %s", p, owner)
	}
	if home, ok := h.homes[replica]; ok && home.writer != writer && home.generation > h.lastPurge() && !h.yielded(replica, home) {
		h.breaks("a replica starts on its own data", "%v found %q, and its data is on machine %d", p, p.found, home.machine)
	}
	h.owners[writer] = replica
	if h.homes[replica] = (replicaData{p.machine, writer, p.Generation}); h.duties[p.machine].said == message.Retire {
		h.giveUpData(p.machine)
	}
}

// yielded reports whether a replica's data has left its machine, as when it is set aside for a lower
// one, after a deploy with too few replicas for it.
func (h *history) yielded(replica string, home replicaData) bool {
	dropped := slices.ContainsFunc(h.sent, func(sent message.Intent) bool {
		return sent.Spec.Replicas == spec.All || !sent.Release.IsZero() && fmt.Sprint(int(sent.Spec.Replicas)) <= replica
	})
	m := h.machines[home.machine]
	successor, taken := h.owners[m.writer]
	return dropped && (slices.Contains(m.aside, home.writer) || taken && successor < replica)
}

func (h *history) stopping(p *program) {
	if h.ending[p] {
		return
	}
	h.note("  stop %v", p)
	if h.ending[p], h.lastStop = true, h.Now(); p.Hook {
		return
	}
	h.judgeCause(p)
	inPlay := h.inPlay()
	ends := slices.ContainsFunc(inPlay, func(in message.Intent) bool { return in.Remove || in.Spec.Job })
	if !p.healthy || len(h.good) == 0 || ends || !h.duties[p.machine].inForce(h.Now(), message.Enlist) {
		return
	}
	serving, needed, stateful := 0, historyMachines, false
	for _, other := range h.instances(web) {
		if other.healthy && !h.ending[other] {
			serving++
		}
	}
	for _, left := range h.left {
		if left != 0 && h.Now()-left <= world.AgentTimeout { // the controller has yet to miss it
			serving++
		}
	}
	for _, in := range inPlay {
		if !in.LastGood {
			needed, stateful = min(needed, h.room(in.Spec)), stateful || in.Spec.Stateful
		}
	}
	spareable := slices.MaxFunc(inPlay, func(x, y message.Intent) int {
		return int(x.Spec.Rollout.MaxUnavailable - y.Spec.Rollout.MaxUnavailable)
	}).Spec.Rollout.MaxUnavailable
	if serving < needed-int(spareable) {
		h.breaks("a stop keeps to maxUnavailable", "%v was stopped, which leaves %d of %d", p, serving, needed)
	}
	if serving == 0 && needed > 0 && !stateful {
		h.After(5*time.Second, func() {
			if h.last[p.machine] == p && h.stirred <= h.Now()-5*time.Second {
				h.breaks("the last healthy instance stops only to be replaced in place", "%v was stopped", p)
			}
		})
	}
}

// inPlay lists the generations whose specs may still decide something.
func (h *history) inPlay() []message.Intent {
	if len(h.good) == 0 || h.reverted >= h.good[0].Generation {
		return h.sent
	}
	return h.sent[h.good[0].Generation-1:]
}

// room is how many of an app's replicas have a machine that is certainly in service.
func (h *history) room(app spec.App) (room int) {
	absent := 0
	for machine, duty := range h.duties {
		present := !slices.Contains(h.away, machine) && (h.returned[machine] == 0 || h.Now()-h.returned[machine] > time.Minute)
		if !present {
			absent++
		} else if duty.inForce(h.Now(), message.Enlist) && labelsFit(app, machine) {
			room++
		}
	}
	switch {
	case app.Replicas == spec.All:
		return room
	case app.Stateful: // a replica waits for its own machine
		return max(0, min(room, int(app.Replicas)-absent))
	}
	return min(room, int(app.Replicas))
}

func (h *history) reported(report message.Report) {
	status := h.status()
	shown := fmt.Sprintf("generation %d is %v, %d+%d of %d healthy, note %q, waiting %v, problems %q",
		status.Generation, status.State, status.Healthy, status.Old, status.Replicas, status.Note, status.Waiting, report.Problems)
	if shown != h.shown {
		h.shown = shown
		h.note("    %s", shown)
	}
	if status.State.Settled() && !h.leftInPlace() {
		h.good = slices.DeleteFunc(slices.Clone(h.sent[:status.Generation]), func(in message.Intent) bool {
			return in.Release.IsZero() || in.Release.Short() != status.Release
		})
		if len(h.good) > 0 && !h.good[0].Spec.Stateful {
			clear(h.homes)
			clear(h.owners)
		}
	}
	h.groundHears(report)

	if len(report.Problems) > 0 || status.App == "" {
		return
	}
	if h.hold.inForce(h.Now(), status.Hold == "") {
		h.breaks("the crew's last word stands", "the hold is %q", status.Hold)
	}
	for machine, duty := range h.duties {
		drained, retired := report.Drained.Has(machine), report.Retired.Has(machine)
		agrees := map[message.Action]bool{message.Enlist: !drained && !retired, message.Drain: drained || retired, message.Retire: retired}
		if duty.inForce(h.Now(), duty.said) && !agrees[duty.said] {
			h.breaks("the crew's last word stands", "machine %d was told to %v", machine, duty.said)
		}
	}
}

// leftInPlace reports whether the generation shown has failed under onFailure: hold.
func (h *history) leftInPlace() bool {
	status := h.status()
	return status.State == message.Failed && h.sent[status.Generation-1].Spec.Rollout.OnFailure == spec.Hold
}

func healthyOf(instances []*program) int {
	return len(slices.DeleteFunc(slices.Clone(instances), func(p *program) bool { return !p.healthy }))
}

// judgeUnaided follows an hour in which nobody has helped.
func (h *history) judgeUnaided() {
	if h.leading() == nil || len(h.report.Problems) > 0 {
		return
	}
	status, serving := h.status(), healthyOf(h.inReach())
	special := func(in message.Intent) bool {
		return in.Remove || in.Spec.Job || in.Spec.Stateful || in.Spec.Rollout.OnFailure == spec.Hold
	}
	isJob := func(in message.Intent) bool { return in.Spec.Job }
	if status.Healthy+status.Old != serving && status.Release != 0 && !slices.ContainsFunc(h.inPlay(), isJob) {
		h.breaks("status counts what serves", "%d serve", serving)
	}
	if len(h.good) == 0 || slices.ContainsFunc(h.inPlay(), special) {
		return
	}
	room := historyMachines
	for _, good := range h.good {
		room = min(room, h.room(good.Spec))
	}
	switch {
	case room > 0 && serving == 0:
		h.breaks("a good release serves while a machine fits it", "%d fit", room)
	case serving < room && status.Note == "" && status.State.Settled():
		h.breaks("it has its replicas, or status says why not", "%d fit", room)
	}
}

// judgeEnd follows hours of calm.
func (h *history) judgeEnd() {
	status, instances, newest := h.status(), h.instances(web), uint64(len(h.sent))
	if newest == 0 || !status.State.Settled() && status.Stuck {
		return
	}
	if !status.State.Settled() || status.Generation != newest {
		h.breaks("the newest generation settles, or status says why not", "the newest is %d", newest)
		return
	}
	if h.leftInPlace() {
		return
	}
	fewest, most := historyMachines, 0
	for _, good := range h.good {
		if !good.Spec.Job {
			fewest, most = min(fewest, h.room(good.Spec)), max(most, h.room(good.Spec))
		}
	}
	named := healthyOf(slices.DeleteFunc(slices.Clone(instances), func(p *program) bool { return p.Release.Short() != status.Release }))
	explained := status.Note != ""
	switch {
	case most > 0 && status.Healthy != named:
		h.breaks("status counts what serves", "%d serve", named)
	case len(instances) != named && !explained:
		h.breaks("only the release that status names runs", "%d of them are that", named)
	case named > most:
		h.breaks("it has no more than its replicas", "%d are wanted", most)
	case named < min(fewest, most) && !explained:
		h.breaks("it has its replicas, or status says why not", "%d fit", fewest)
	case h.sent[newest-1].Purge && slices.ContainsFunc(h.machines, func(m *fakeRuntime) bool { return m.data[web] }):
		h.breaks("a purge leaves no data", "some is left")
	}
}
