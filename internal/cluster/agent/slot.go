package agent

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"time"

	"lodestar/internal/cluster/known"
	"lodestar/internal/cluster/order"
	"lodestar/internal/content/depot"
	"lodestar/internal/content/digest"
	"lodestar/internal/platform/disk"
	"lodestar/internal/platform/loop"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// tailBytes is how much of a failure's log goes to the ground.
const tailBytes = 2 << 10

// stored is the part of a slot that outlives the agent.
type stored struct {
	Generation uint64         `cbor:"1,keyasint,omitempty"`
	Settled    order.Settled  `cbor:"2,keyasint,omitzero"`
	Version    *order.Version `cbor:"3,keyasint,omitempty"`
	// Previous was good before Good. It is kept, so that a rollback needs no fetch.
	Previous  digest.Sum       `cbor:"4,keyasint,omitzero"`
	Hook      order.HookStatus `cbor:"5,keyasint,omitzero"`
	DataSince uint64           `cbor:"6,keyasint,omitempty"`
	Purge     bool             `cbor:"7,keyasint,omitempty"`
	// PreviousUsed is Previous for the Files that the app uses.
	PreviousUsed []digest.Sum `cbor:"410,keyasint,omitempty"`
	// Runtime made the last start, and so has the logs.
	Runtime spec.Runtime `cbor:"8,keyasint,omitempty"`
	Ran     bool         `cbor:"9,keyasint,omitempty"`
	// Good is the version that Settled left running. Its release is kept too.
	Good *order.Version `cbor:"10,keyasint,omitempty"`
	// Outside is the Withdrawer that has run the app, if one has.
	Outside    spec.Runtime `cbor:"11,keyasint,omitempty"`
	Withdrawal *withdrawal  `cbor:"12,keyasint,omitempty"`
	// Abandon and CallOff are as in order.Order.
	Abandon uint64 `cbor:"180,keyasint,omitempty"`
	CallOff uint64 `cbor:"260,keyasint,omitempty"`
	// Left and CalledOff are as in order.Slot.
	Left      string `cbor:"120,keyasint,omitempty"`
	CalledOff uint64 `cbor:"181,keyasint,omitempty"`
	// OrderedBy is as in order.Slot.
	OrderedBy uint64 `cbor:"13,keyasint,omitempty"`
	// PurgedBy is the removal that Purge carries out.
	PurgedBy uint64 `cbor:"30,keyasint,omitempty"`
	// Judged is the last order.Order.Judge.
	Judged uint64 `cbor:"50,keyasint,omitempty"`
	// Proved is the last version that was proven here.
	Proved digest.Short `cbor:"51,keyasint,omitempty"`
	// KeepsTags is false in what release 1.0 has stored, which changes data and leaves its tags.
	KeepsTags bool `cbor:"52,keyasint,omitempty"`
	// Used is as in order.Slot.
	Used order.Use `cbor:"60,keyasint,omitzero"`
	// Wanted is when a leader last ordered Version, or saw it and let it stay.
	Wanted order.Moment `cbor:"61,keyasint,omitzero"`
	// Incidents is as in order.Slot.
	Incidents []order.Incident `cbor:"300,keyasint,omitempty"`
	// Exits and Ailing are as in order.Slot.
	Exits  message.Exits `cbor:"340,keyasint,omitzero"`
	Ailing int64         `cbor:"341,keyasint,omitempty"`
	// Well is since when its instance has been healthy, in Unix seconds, or 0. It is saved with the proof.
	Well int64 `cbor:"342,keyasint,omitempty"`
	// Relapses are those of Version.
	Relapses relapses `cbor:"150,keyasint,omitzero"`
}

// slot is one app on this machine. It has at most one instance and one hook, besides the instances that a surge is replacing.
type slot struct {
	// retained is what appendReleases gave at the last Agent.retain.
	retained []digest.Sum

	agent *Agent
	app   string
	stored

	ack      uint64
	instance *instance
	launch   *launch
	outgoing []*instance
	// rest delays the next launch.
	rest loop.Timer
	// granted is what the last permit added to the version's environment. It is
	// never stored, because of the secrets. Nor is former, which has that permit's older ones.
	granted map[string]string
	former  []string
	// rollback, reverts and undoesSince are the last permit's word on its generation.
	rollback, reverts bool
	undoesSince       uint64
	// goingBack is the last order's GoesBack.
	goingBack bool
	trial     trial
	fetch     *preparation
	recycled  recycled
	spared    spared
	hook      *hook
	metering  *metering
	// heardOf is what other machines knew of the app, when no controller was in reach.
	heardOf known.App
	// hooks holds how each one ended, so that none is attempted twice.
	hooks map[uint64]order.HookStatus
	// purgeStuck is why the last try at a purge failed.
	purging    bool
	purgeStuck string
	// replica is as in order.Slot.
	replica  int
	aside    *aside
	data     data
	odometer odometer
	// startBy is the last start's Instance.StartBy, and lateStarts counts those in a row that have missed theirs.
	startBy    time.Duration
	lateStarts int
	restore    restore
	// withdrawing is set during a try, and the rest after a failed one.
	withdrawing     bool
	withdrawalStuck string

	// scraping is set during a sample of its metrics. unsampled counts the latest that found none.
	scraping  bool
	unsampled int
	follower  *follower

	stepping bool
	// edited is set when stored may have changed. told is the last status sent.
	edited bool
	told   []byte
	// saving is set from a write until it is durable, or has taken too long.
	saving loop.Timer
}

type instance struct {
	id       string
	version  *order.Version
	runtime  Runtime
	phase    order.Phase
	port     int
	stopping bool
	// starting is its generation, until its command has begun.
	starting uint64
	// ending is set once its command has ended, after which nothing proves it and it is reported as gone.
	ending bool
	// asked is set if it was told to stop before that.
	asked bool
	// granted is the slot's, for when an order is taken back.
	granted map[string]string
	// unchecked, unpruned, overwritten and unrestarted are as in order.Slot.
	unchecked                          bool
	unpruned, overwritten, unrestarted string
	// inherited is set if it started before the generation that is being judged.
	inherited bool
	// adopted is set if an earlier agent started it, until it relapses.
	adopted bool
}

// changed schedules a step, and the telling of its result.
func (s *slot) changed() {
	if s.stepping {
		return
	}
	s.stepping = true
	s.agent.loop.Post(func() {
		s.stepping = false
		s.stepSurge()
		s.stepRestore()
		s.stepInstance()
		s.stepHook()
		s.stepPurge()
		s.stepAside()
		s.stepData()
		s.stepWithdrawal()
		s.stepConfirmation()
		s.stepMetering()
		followLines(s)
		keepSpare(s)
		s.agent.retain()
		s.publish()
	})
}

func (s *slot) save() {
	s.edited = false
	var batch disk.Batch
	batch.Set(slotPrefix+s.app, order.Encode(s.stored))
	s.agent.config.KV.Write(&batch)
	var timer loop.Timer
	saved := func() {
		if s.saving == timer {
			stop(&s.saving)
			if s.launch != nil || s.hook != nil {
				s.changed()
			}
		}
	}
	stop(&s.saving)
	timer = s.agent.loop.After(s.agent.wall(savePatience), saved)
	s.saving = timer
	s.agent.config.KV.Sync(saved)
}

func (s *slot) publish() {
	if s.edited {
		s.save()
	}
	news := order.Encode(order.FromAgent{Slots: []order.Slot{s.status()}, Host: s.agent.host()})
	if !bytes.Equal(news, s.told) {
		s.told = news
		s.agent.tell(s.app, news)
	}
}

func (s *slot) status() order.Slot {
	status := order.Slot{
		App: s.app, Ack: s.ack, Generation: s.Generation, Settled: s.Settled, Busy: s.instance != nil || s.Withdrawal != nil || s.Purge || s.aside != nil,
		Ask: s.launch.asking(), Failure: s.trial.failure, Hook: s.Hook, Ran: s.Ran, OrderedBy: s.OrderedBy, Left: s.Left, CalledOff: s.CalledOff,
	}
	if !s.Purge {
		status.DataSince, status.Replica, status.Used = s.DataSince, s.replica, s.Used
		status.Doubt, status.Emptied, status.Mileage = s.data.doubt, s.data.emptied, s.odometer.synced
		status.PutBack, status.Leaving = s.odometer.putBack, s.odometer.isLast()
		status.Earlier = s.data.earlier && s.data.doubt == order.Gone
	}
	if s.data.inspected {
		status.Disks = len(s.data.disks) + 1
	}
	if s.Version != nil {
		status.Version, status.Flapping = s.Version.ID, s.Relapses.flapping()
		status.Exits, status.Ailing = s.Exits, s.Ailing
	}
	if s.watched() {
		status.Incidents, status.Spell = s.Incidents, s.spell()
	}
	if s.current() && !s.instance.ending {
		status.Phase, status.Port, status.Unchecked = s.instance.phase, s.instance.port, s.instance.unchecked
		status.Unpruned, status.Overwritten, status.Unrestarted = s.instance.unpruned, s.instance.overwritten, s.instance.unrestarted
		if s.trial.proved && status.Phase == order.Unhealthy {
			status.Sick = s.trial.problem
		}
	}
	status.Stuck = cmp.Or(s.trial.refusal, s.withdrawalStuck)
	if s.launch != nil {
		status.Stuck = cmp.Or(s.launch.files.stuck, s.awaitedLoan())
	}
	if s.aside != nil {
		status.Stuck = s.aside.stuck
	}
	status.Stuck, status.PurgeFailed = order.Brief(cmp.Or(s.purgeStuck, status.Stuck)), s.purgeStuck != ""
	if s.fetch != nil {
		status.Fetch, status.Fetched, status.FetchStuck = s.fetch.Key(), s.fetch.ready, order.Brief(s.fetch.stuck)
	}
	if s.hook != nil {
		status.Hook.Ask, status.Grace = s.hook.launch.asking(), s.hook.Version.Spec.Stop.Grace
	}
	if s.instance != nil {
		status.Grace = max(status.Grace, s.instance.version.Spec.Stop.Grace)
	}
	status.Starting = starting(s)
	s.describeSurge(&status)
	s.describeRestore(&status)
	return status
}

// current reports whether the slot's version has an instance that is to stay.
func (s *slot) current() bool {
	return s.instance != nil && !s.instance.stopping && s.Version != nil && s.instance.version.ID == s.Version.ID
}

func (s *slot) appendReleases(releases []digest.Sum) []digest.Sum {
	if s.Version != nil {
		releases = append(releases, s.PreviousUsed...)
		// A controller keeps the release before for as long as the quota has room.
		if _, lent := s.agent.config.Depot.(depot.Lent); !lent {
			releases = append(releases, s.Previous)
		}
	}
	return appendNeeded(s, releases)
}

// appendNeeded adds the releases that something of a slot runs from, or may.
func appendNeeded(s *slot, releases []digest.Sum) []digest.Sum {
	if s.Version != nil {
		releases = s.Version.AppendReleases(releases)
	}
	if s.Version != nil && s.Good != nil {
		releases = s.Good.AppendReleases(releases)
	}
	if s.instance != nil {
		releases = s.instance.version.AppendReleases(releases)
	}
	for _, in := range s.outgoing {
		releases = in.version.AppendReleases(releases)
	}
	if s.restore.loading != nil {
		releases = s.restore.loading.version.AppendReleases(releases)
	}
	if s.Withdrawal != nil {
		releases = append(releases, s.Withdrawal.Releases...)
	}
	if s.fetch != nil && !s.fetch.displaced {
		releases = append(append(releases, s.fetch.Release), s.fetch.Used...)
	}
	if s.hook != nil {
		releases = s.hook.Version.AppendReleases(releases)
	}
	return releases
}

func (s *slot) obey(o order.Order) {
	s.ack, s.goingBack, o.Run = o.Seq, o.GoesBack, o.Run.Shared()
	s.changed()
	if (o.Run != nil || o.Stop) && o.Generation >= s.Generation {
		if o.Generation > s.Generation {
			s.Left = ""
		}
		s.noteUse(o.Generation, o.Run)
		s.Wanted = order.Moment{Fence: s.agent.fence, Seq: o.Seq}
		s.Generation, s.OrderedBy, s.edited = o.Generation, o.Generation, true
		if o.Purge {
			s.askPurge(o.PurgedBy)
		} else {
			s.noteWithdrawal(o)
		}
		if o.SetAside && s.aside == nil {
			s.aside = &aside{}
		}
		s.setVersion(o.Run)
		s.Settled.Left = s.Settled.Left || o.Run == nil && s.Settled.Good != 0
		if o.Settled != nil {
			if s.Good != nil && o.Run != nil && s.Good.Release != o.Run.Release {
				s.Previous = s.Good.Release
			}
			if !order.SameFiles(s.Good, o.Run) {
				s.PreviousUsed = s.Good.Used()
			}
			s.noteSettlement(*o.Settled, o.Run)
			s.Settled, s.Good = *o.Settled, o.Run
			if s.current() && o.Run.Spec.Stateful { // the hook of a failed version may have cleared its tag
				s.claimData(o.Run, s.instance.granted)
			}
		}
		if o.Stop || o.Settled != nil {
			s.fetch.cancel()
			s.fetch = nil
			replaceSpare(s)
		}
	}
	if o.Retag != 0 {
		s.retag(o.Retag, o.Generation)
	}
	if o.Noted != 0 {
		s.odometer.noted(o.Noted)
	}
	if o.Abandon > s.Abandon || o.CallOff > s.CallOff {
		s.Abandon, s.CallOff, s.edited = max(o.Abandon, s.Abandon), max(o.CallOff, s.CallOff), true
	}
	if o.Judge > s.Judged {
		s.Judged, s.edited = o.Judge, true
		s.judgeAfresh()
	}
	if o.Fetch != nil {
		s.fetch.cancel()
		s.fetch = s.prepare(*o.Fetch)
	}
	if o.Hook != nil {
		s.acceptHook(*o.Hook)
	}
	if o.CancelHook && s.Hook.State == order.HookPending {
		s.endHook(order.HookDeclined, nil)
		s.Hook.CalledOff = true
	}
	if o.StopHook {
		s.stopHook()
	}
}

func (s *slot) setVersion(version *order.Version) {
	old := s.Version
	s.Version = version
	if old != nil && version != nil && old.ID == version.ID {
		return
	}
	if in := s.instance; in != nil && in.version.Covers(version) {
		in.version = version
	}
	s.reinstate()
	s.launch.cancel()
	s.trial.end()
	s.Relapses.clear()
	s.Exits, s.Ailing, s.Well = message.Exits{}, 0, 0
	stop(&s.rest)
	s.launch, s.trial, s.granted, s.Ran = nil, trial{}, nil, s.current()
	if s.Ran { // the order before was taken back in time
		s.granted, s.trial.proved = s.instance.granted, s.instance.phase == order.Proven
		s.judge()
	}
}

func stop(timer *loop.Timer) {
	if *timer != nil {
		(*timer).Stop()
		*timer = nil
	}
}

// stepInstance moves the slot towards its version. The old instance stops only
// once the new one's files are checked.
func (s *slot) stepInstance() {
	if s.Version == nil {
		s.stopInstance()
		return
	}
	if s.current() || s.rest != nil || s.Purge || s.aside != nil || s.Withdrawal != nil && s.Version.Spec.Runtime == s.Outside {
		return
	}
	if s.launch == nil {
		s.launch = &launch{files: s.prepare(s.Version.Fetch())}
	}
	switch {
	case !s.launch.files.ready, s.lacksData(s.Version), s.instance != nil && s.awaitedLoan() != "":
	case s.instance != nil:
		s.stopInstance()
	case s.awaitsPort(), s.shortage(s.Version.Spec) != "":
	case slices.ContainsFunc(s.outgoing, func(in *instance) bool { return !order.Overlaps(in.version, s.Version) }):
	case s.awaitsRestore(s.Version):
	case s.mayStartAlone() && !s.needsRestore(s.Version):
		s.startAlone()
	default:
		s.request(s.launch)
	}
}

// awaitsPort reports whether another app's instance, which is to go, still has the version's fixed port.
func (s *slot) awaitsPort() bool {
	port := s.Version.Spec.Port
	return port != 0 && slices.ContainsFunc(s.agent.sorted(), func(other *slot) bool {
		return other.instance != nil && !other.current() && other.instance.version.Spec.Port == port
	})
}

// freePort wakes the launches that may have waited for an instance's fixed port.
func (a *Agent) freePort(port int) {
	if port == 0 {
		return
	}
	for _, s := range a.sorted() {
		if s.launch != nil && s.Version.Spec.Port == port {
			s.changed()
		}
	}
}

func (s *slot) stopInstance() {
	if in := s.instance; in != nil {
		in.stop(in.version.Spec.Rollout.MaxSurge != 0)
	}
}

func (s *slot) permit(controller int, permit order.Permit) {
	if s.hook != nil && permit.Ask == s.hook.launch.asking() {
		s.permitHook(controller, permit)
	}
	if permit.Ask == 0 || permit.Ask != s.launch.asking() {
		return
	}
	v := s.launch.weigh(s.agent, controller, permit)
	// A later order has overtaken it, the data must go first, or another app has taken a device meanwhile.
	if v == granted && (permit.Generation < s.Generation || s.purgesFirst(permit) || permit.Instead == nil && s.shortage(s.Version.Spec) != "") {
		v = expired
	}
	switch {
	case v == granted && permit.Instead != nil:
		s.noteUse(permit.Generation, permit.Instead)
		s.Generation, s.OrderedBy, s.edited = max(permit.Generation, s.Generation), permit.Generation, true
		s.setVersion(permit.Instead)
	case v == granted && s.restoresFirst(s.Version, max(permit.Generation, s.Generation), permit):
		s.launch = nil
	case v == granted:
		s.granted, s.rollback, s.reverts, s.OrderedBy = permit.Env, permit.Rollback, permit.Reverts, max(permit.Generation, s.OrderedBy)
		s.former, s.trial.hurried, s.undoesSince = permit.Earlier, (permit.Rollback || permit.Reverts) && !permit.Patient, permit.UndoesSince
		s.startInstance(max(permit.Generation, s.Generation))
	case v == expired:
		s.launch = nil
		s.restFor(s.agent.wall(firstRetry))
	}
	s.changed()
}

func (s *slot) startInstance(generation uint64) {
	// A machine on which every start is that slow must still get its app up.
	s.startBy = s.launch.files.checked + s.agent.wall(order.StartWithin)<<min(s.lateStarts, mostLateStarts)
	s.Generation, s.launch, s.trial.refusal, s.edited = generation, nil, "", true
	s.restore.restored = false
	started := s.describe(generation, s.Version, s.granted)
	started.Former, started.UndoesSince, started.StartBy = s.former, s.undoesSince, s.startBy
	started.Abandon = s.Abandon == started.Generation
	started.Rollback, started.Reverts, started.Good = s.rollback, s.reverts, s.isLastGood(s.Version)
	started.UndoesFailure = started.Rollback && started.Good && s.Settled.Generation < started.Generation
	runtime := s.agent.runtime(s.Version.Spec.Runtime)
	if _, ok := as[Withdrawer](runtime); ok {
		s.Outside = s.Version.Spec.Runtime
	}
	s.follow(runtime, started.ID, s.Version, s.granted)
	s.agent.loop.Log().Info("starting", "app", s.app, "generation", generation, "release", started.Release.Short())
	s.agent.outbox.Open(s.app, started.Generation, started.Spec.Outbox)
	s.agent.lend(&started)
	runtime.Start(started)
	awaitStart(s, generation)
}

// describe returns a new instance of a version, which may then write data.
func (s *slot) describe(generation uint64, version *order.Version, granted map[string]string) Instance {
	s.tag(generation)
	s.claimData(version, granted)
	s.odometer.note(version)
	return s.instanceOf(generation, version, granted)
}

func (s *slot) instanceOf(generation uint64, version *order.Version, granted map[string]string) Instance {
	s.Runtime = version.Spec.Runtime
	env := map[string]string{}
	maps.Copy(env, version.Spec.Env)
	maps.Copy(env, granted)
	env["LODESTAR_APP"] = s.app
	env["LODESTAR_CLUSTER"] = s.agent.config.Cluster
	env["LODESTAR_MACHINE"] = strconv.Itoa(s.agent.config.Machine)
	env["LODESTAR_GENERATION"] = strconv.FormatUint(generation, 10)
	return Instance{
		ID: fmt.Sprintf("%s-%016x", s.app, s.agent.draw()), App: s.app, Generation: generation,
		Release: version.Release, Spec: version.Spec, Env: env, Restart: version.Restart, CheckData: s.dataGuard(version),
	}
}

func (s *slot) follow(runtime Runtime, id string, version *order.Version, granted map[string]string) {
	s.instance = &instance{id: id, version: version, runtime: runtime, phase: order.Unhealthy, granted: granted}
	s.agent.listeners[id] = s.hear
	if s.current() {
		s.Ran = true
		s.judge()
	}
}

// adopt takes over an instance that an earlier agent started. What runs
// outranks a disk that has forgotten it.
func (s *slot) adopt(runtime Runtime, survivor Instance) {
	version := order.NewVersion(survivor.Release, survivor.Spec, survivor.Restart)
	if survivor.Restore {
		s.followRestore(&loading{Instance: survivor, version: version, runtime: runtime})
		return
	}
	if version.Covers(s.Version) && survivor.Generation <= s.Generation && !survivor.Hook {
		version = s.Version
	}
	s.tag(survivor.Generation)
	s.claimForSurvivor(version, survivor.Env)
	s.Runtime, s.edited = survivor.Spec.Runtime, true
	switch {
	case survivor.Hook:
		s.adoptHook(runtime, survivor, version)
		s.raiseForHook(survivor.Generation, version)
	case s.instance != nil && s.adoptBeside(&instance{id: survivor.ID, version: version, runtime: runtime, phase: order.Unhealthy, granted: survivor.Env, unchecked: true}):
	default:
		if survivor.Generation > s.Generation {
			s.Generation, s.OrderedBy, s.Version = survivor.Generation, survivor.Generation, version
		}
		s.follow(runtime, survivor.ID, version, survivor.Env)
		s.instance.unchecked, s.instance.adopted = true, true
		if s.current() {
			s.granted, s.former = survivor.Env, survivor.Former
			s.trial.proved = version.ID == s.Proved || version.ID == s.Settled.Good
		}
	}
}
