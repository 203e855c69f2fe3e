package cluster

import (
	"fmt"
	"maps"
	"runtime/debug"
	"slices"
	"strconv"
	"testing"
	"time"

	"lodestar/internal/cluster/order"
	"lodestar/internal/content/digest"
	"lodestar/internal/lab/world"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

const (
	historyMachines = 4
	// mostCallbacks is several times what an app takes that crashes all day.
	mostCallbacks = 500_000
	comesToRest   = "the cluster comes to rest"
)

// history plays a story on a site. It stands in for the ground and the crew, and remembers what they did.
type history struct {
	*rig
	witnessed
	// trace has each act, start, stop and change of status.
	trace  []string
	broken brokenRule

	// sent has generation n at index n-1.
	sent     []message.Intent
	requests uint64
	// heard is the ground's last report. It falls behind site.report while unheard is set.
	heard      message.Report
	heardFloor message.Floor
	unheard    bool
	// answered is the nonce of the last epoch request that was answered, and issued the epoch that it got.
	answered, issued uint64

	// away lists the machines that are off or cut off, the first to leave first.
	away []int
	// image is a copy of controller 1's disk.
	image *world.Snapshot
}

// crewsWord is the crew's last command about one thing. With since at zero nothing is known, as
// after a command that got no answer, or a loss of disks.
type crewsWord[T comparable] struct {
	said  T
	since time.Duration
}

// inForce reports whether the word has been one of some values for longer than an order takes to be carried out.
func (w crewsWord[T]) inForce(now time.Duration, values ...T) bool {
	return w.since != 0 && now-w.since > 5*time.Second && slices.Contains(values, w.said)
}

func playStory(t *testing.T, story story) (h *history) {
	defer func() {
		if cause := recover(); cause != nil {
			h.breaks("no node panics", "%v\n%s", cause, debug.Stack())
		}
	}()
	h = &history{rig: newSite(t, 1, historyMachines), witnessed: newWitnessed()}
	h.observer = h
	h.breach = func(format string, args ...any) { h.breaks("the promises hold", format, args...) }
	h.serveAsGround()
	for _, a := range story {
		h.note("%v", a)
		h.perform(a)
		if h.Run(a.then); h.broken.rule != "" {
			return h
		}
	}
	h.Run(time.Hour)
	h.judgeUnaided()
	if h.broken.rule == "" {
		h.calm()
		h.judgeEnd()
	}
	return h
}

func (h *history) note(format string, args ...any) {
	h.trace = append(h.trace, fmt.Sprintf("%12.3f  ", h.Now().Seconds())+fmt.Sprintf(format, args...))
}

func (h *history) perform(a act) {
	harmless := slices.Contains([]string{"leader", "agent", "image", "old-disk", "empty-controllers", "heard", "unheard"}, a.verb)
	if !harmless {
		h.stirred = h.Now()
	}
	switch a.verb {
	case "deploy", "job", "cron":
		h.submit(h.intentOf(a))
	case "scale": // the newest deploy again, with settings that restart nothing
		if n := len(h.sent); n > 0 && !h.sent[n-1].Release.IsZero() && !h.sent[n-1].Spec.Job {
			next, drawn := h.sent[n-1], h.intentOf(a).Spec
			if next.Spec.Machines = drawn.Machines; drawn.Replicas != spec.All || !next.Spec.Stateful {
				next.Spec.Replicas = drawn.Replicas
			}
			h.submit(next)
		}
	case "last-good":
		h.submit(message.Intent{Rollback: true, LastGood: true})
	case "remove", "purge":
		h.submit(message.Intent{Remove: true, Purge: a.verb == "purge"})
	case "restart":
		h.requests++
		h.tell(message.KindRequest, message.Request{ID: h.requests, Action: message.Restart, App: web})
	case "hold", "release":
		h.setHold(a.verb == "hold")
	case "revert":
		h.reverted = uint64(len(h.sent))
		h.asCrew(func(c *Controller, done func(error)) { CrewOf(c, 0).Revert(web, 0, "slow", done) })
	case "unheard", "heard": // the ground stops hearing reports, or hears them again
		h.unheard = a.verb == "unheard"
		h.groundHears(h.report)
	case "leader":
		if leader := h.leading(); leader != nil {
			leader.Kill()
			h.Run(5 * time.Second)
			leader.Start()
		}
	case "blackout":
		if h.Now()-h.lastStop < time.Second { // an order to stop that is not yet synced is lost
			clear(h.ending)
		}
		h.powerCut()
		h.powerOn()
	case "empty-controllers":
		for _, c := range h.controllers {
			c.wipe()
		}
		h.powerOn()
		h.Run(time.Minute)
	case "lose-disks":
		h.loseDisks()
	case "decide":
		h.decide()
	case "image":
		h.image = new(h.controllers[1].Disk().Snapshot())
	case "old-disk":
		if c := h.controllers[1]; h.image != nil {
			c.PowerOff()
			c.Disk().Restore(*h.image)
			c.Start()
		}
	default:
		h.performOn(h.machineOf(a), a.verb)
	}
}

// machineOf reads a number, "host" for the first machine in reach with an instance, or "away"
// for the one that has been away longest.
func (h *history) machineOf(a act) *fakeRuntime {
	if len(a.words) != 1 {
		h.t.Fatalf("%q is not an act", a)
	}
	index, _ := strconv.Atoi(a.words[0])
	if instances := h.inReach(); a.has("host") && len(instances) > 0 {
		index = instances[0].machine
	} else if a.has("away") && len(h.away) > 0 {
		index = h.away[0]
	}
	return h.machines[index]
}

func (h *history) performOn(m *fakeRuntime, verb string) {
	away := slices.Contains(h.away, m.index)
	switch verb {
	case "off", "cut":
		if away || len(h.away) == 2 {
			return
		}
		h.left[m.index] = h.Now()
		if h.away = append(h.away, m.index); verb == "off" {
			m.powerOff()
		} else {
			m.Partition()
		}
	case "on", "mend":
		if away {
			h.away = slices.DeleteFunc(h.away, func(index int) bool { return index == m.index })
			h.returned[m.index] = h.Now()
			m.Heal()
			m.Host.Start()
		}
	case "agent":
		if !away {
			m.firstCheck = time.Second
			m.Kill()
			h.Run(time.Second)
			m.Host.Start()
		}
	case "crash":
		for _, p := range h.instances(web) {
			if p.machine == m.index && !away { // one that is cut off restarts alone, whatever has happened since
				m.exit(p.ID, 0, "exit status 1")
			}
		}
		h.Run(10 * time.Millisecond)
	case "wipe":
		if !away {
			m.powerOff()
			m.wipeWithData()
			h.left[m.index], h.returned[m.index] = h.Now(), h.Now()
			m.Host.Start()
		}
	case "drain":
		h.setDuty(m.index, message.Drain)
	case "enlist":
		h.setDuty(m.index, message.Enlist)
	case "retire":
		h.giveUpData(m.index)
		h.setDuty(m.index, message.Retire)
	default:
		h.t.Fatalf("%q is not a verb", verb)
	}
}

func (h *history) intentOf(a act) message.Intent {
	next := intent(0, fmt.Sprint("r", len(h.sent)+1), "APP="+a.value("app"), "HOOK="+a.value("hook"))
	app := &next.Spec
	replicas, _ := strconv.Atoi(a.value("replicas"))
	app.Replicas, app.Stateful, app.Job = spec.Replicas(max(1, replicas)), a.has("stateful"), a.verb != "deploy"
	if a.has("replicas=all") && !app.Stateful { // the ground refuses the two together
		app.Replicas = spec.All
	}
	if a.value("hook") == "" || app.Job {
		app.Hooks.BeforeRollout = nil
	}
	if a.verb == "cron" {
		app.Schedule = "*/10 * * * *"
	}
	if a.has("onFailure=hold") {
		app.Rollout.OnFailure = spec.Hold
	}
	if a.has("maxUnavailable=2") {
		app.Rollout.MaxUnavailable = 2
	}
	if odd, ok := map[string]string{"odd": "true", "even": "false", "none": "neither"}[a.value("on")]; ok {
		app.Machines = map[string]string{"odd": odd}
	}
	return next
}

// submit sends the next generation. It keeps every release since the last removal.
func (h *history) submit(next message.Intent) {
	next.App, next.Generation, next.LastPurge, next.Keep = web, uint64(len(h.sent)+1), h.lastPurge(), nil
	h.sent = append(h.sent, next)
	for _, release := range h.kept() {
		next.Keep = append(next.Keep, release.Short())
	}
	h.sent[len(h.sent)-1] = next
	h.deploy(next)
}

func (h *history) kept() (releases []digest.Sum) {
	for _, sent := range h.sent {
		if sent.Remove {
			releases = nil
		} else if !sent.Release.IsZero() {
			releases = append(releases, sent.Release)
		}
	}
	return releases
}

func (h *history) lastPurge() (generation uint64) {
	for _, sent := range h.sent {
		if sent.Purge {
			generation = sent.Generation
		}
	}
	return generation
}

// serveAsGround answers epoch requests, and sends again whatever the cluster has lost.
func (h *history) serveAsGround() {
	if h.After(time.Minute, h.serveAsGround); h.Events() > mostCallbacks {
		h.breaks(comesToRest, "it has run %d callbacks", h.Events())
		panic("the history would take too long")
	}
	if nonce := h.epochRequest.Nonce; nonce != h.answered {
		h.answered, h.issued = nonce, max(h.issued, h.epochRequest.Epoch, h.heard.Epoch)+1
		h.tell(message.KindEpoch, h.declaration())
	}
	newest, status := uint64(len(h.sent)), h.status()
	if status.Generation < newest && !slices.ContainsFunc(status.Waiting, func(w message.Waiting) bool { return w.Generation == newest }) {
		h.tell(message.KindIntent, h.sent[newest-1])
	}
	for _, release := range h.kept() {
		if !slices.ContainsFunc(h.controllers, func(c *controllerHost) bool { return c.whole[release] }) {
			h.build(release)
		}
	}
}

func (h *history) declaration() message.Epoch {
	heard, floor := h.heard, h.heardFloor
	floor.App, floor.Generation = web, uint64(len(h.sent))
	if floor.Good != nil && slices.ContainsFunc(h.sent[floor.Good.Generation:], func(later message.Intent) bool { return later.Remove }) {
		floor.Good = nil
	}
	answer := message.Epoch{
		Nonce: h.answered, Epoch: h.issued, Request: h.requests, Floors: []message.Floor{floor},
		Keepers: heard.Keepers, Controls: heard.Controls, Drained: heard.Drained, Retired: heard.Retired,
	}
	for _, app := range heard.Apps {
		if app.Hold != "" {
			answer.Holds = map[string]string{app.App: app.Hold}
		}
	}
	return answer
}

func (h *history) groundHears(report message.Report) {
	if h.unheard {
		return
	}
	h.heard = report
	status, floor := h.status(), &h.heardFloor
	if status.Generation == 0 {
		return
	}
	begun := h.sent[status.Generation-1]
	floor.Reported = status.Generation
	if begun.Purge {
		floor.Purge = status.Generation
	}
	if status.State.Settled() {
		floor.Settled, floor.Good = status.Generation, nil
		if len(h.good) > 0 {
			floor.Good = &h.good[len(h.good)-1]
		}
	}
}

// loseDisks empties every node but the machines that are away. It keeps an image for a later old-disk.
func (h *history) loseDisks() {
	h.image = new(h.controllers[1].Disk().Snapshot())
	h.powerCut()
	for _, c := range h.controllers {
		c.wipe()
	}
	for _, m := range h.machines {
		if !slices.Contains(h.away, m.index) {
			h.giveUpData(m.index)
			m.wipeWithData()
		}
	}
	h.report, h.lostDisks = h.heard, true
	h.hold, h.duties = crewsWord[bool]{}, [historyMachines]crewsWord[message.Action]{}
	h.powerOn()
}

func (r *fakeRuntime) wipeWithData() {
	r.wipe()
	clear(r.data)
	clear(r.tags)
	r.writer = ""
}

// decide has the crew discard data that is missing, and of rivals adopt the one that the replica last had.
func (h *history) decide() {
	for _, doubt := range h.report.Doubts {
		request := message.Request{Action: message.Adopt, App: web, Machine: doubt.Machine}
		if home, ok := h.homes[strconv.Itoa(doubt.Replica)]; doubt.Kind == message.DataMissing {
			request.Action = message.Discard
			h.giveUpData(doubt.Machine)
		} else if ok && home.machine != doubt.Machine {
			continue
		}
		h.asCrew(func(c *Controller, done func(error)) { CrewOf(c, 0).Decide(request, done) })
	}
}

// powerOn starts every node but the machines that were switched off.
func (h *history) powerOn() {
	for _, c := range h.controllers {
		c.Start()
	}
	for _, m := range h.machines {
		if m.Partitioned() || !slices.Contains(h.away, m.index) {
			m.Host.Start()
		}
	}
}

func (h *history) giveUpData(machine int) {
	maps.DeleteFunc(h.homes, func(_ string, home replicaData) bool { return home.machine == machine })
}

func (h *history) leading() *controllerHost {
	for _, c := range h.controllers {
		if !c.Reachable() {
			continue
		}
		if _, _, leads, _ := c.Status(); leads {
			return c
		}
	}
	return nil
}

// asCrew gives the leader a command, and reports whether it was obeyed.
func (h *history) asCrew(do func(c *Controller, done func(error))) (obeyed bool) {
	leader, answered := h.leading(), false
	if leader == nil {
		return false
	}
	leader.Process().Post(func() { do(leader.Controller, func(err error) { answered, obeyed = true, err == nil }) })
	h.RunUntil(time.Minute, func() bool { return answered })
	return obeyed
}

func (h *history) setHold(held bool) (obeyed bool) {
	reason := map[bool]string{true: "docking"}[held]
	h.hold = crewsWord[bool]{}
	if obeyed = h.asCrew(func(c *Controller, done func(error)) { CrewOf(c, 0).Hold(web, reason, done) }); obeyed {
		h.hold = crewsWord[bool]{held, h.Now()}
	}
	return obeyed
}

func (h *history) setDuty(machine int, action message.Action) (obeyed bool) {
	h.duties[machine] = crewsWord[message.Action]{}
	if obeyed = h.asCrew(func(c *Controller, done func(error)) { CrewOf(c, 0).Assign(machine, action, done) }); obeyed {
		h.duties[machine] = crewsWord[message.Action]{action, h.Now()}
	}
	return obeyed
}

// calm brings every machine back into service, lifts the hold, and lets everything end.
func (h *history) calm() {
	h.note("calm")
	h.stirred, h.unheard = h.Now(), false
	for _, m := range h.machines {
		h.performOn(m, "on")
	}
	h.Run(20 * time.Minute)
	h.stirred = h.Now()
	obeyed := h.setHold(false)
	for machine := range historyMachines {
		obeyed = h.setDuty(machine, message.Enlist) && obeyed
	}
	if !obeyed {
		h.breaks("a whole cluster obeys its crew", "its problems are %q", h.report.Problems)
	}
	for range 6 {
		h.stirred = h.Now()
		h.decide()
		h.Run(30 * time.Minute)
	}
}

// inReach lists the instances on machines that are not away.
func (h *history) inReach() []*program {
	return slices.DeleteFunc(h.instances(web), func(p *program) bool { return slices.Contains(h.away, p.machine) })
}

func (p *program) replica() string { return p.Env[order.ReplicaVariable] }

func (p *program) String() string {
	name := fmt.Sprintf("%s on machine %d", p.Env["RELEASE"], p.machine)
	switch {
	case p.Hook:
		return "the hook or run of " + name
	case p.Spec.Stateful:
		return "replica " + p.replica() + " of " + name
	}
	return name
}
