package cluster

import (
	"fmt"
	"testing"
	"time"

	"lodestar/internal/cluster/known"
	"lodestar/internal/cluster/outbox"
	"lodestar/internal/content/crate"
	"lodestar/internal/content/depot"
	"lodestar/internal/content/digest"
	"lodestar/internal/lab/scenario"
	"lodestar/internal/lab/simdepot"
	"lodestar/internal/lab/world"
	"lodestar/internal/platform/lan"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// dumpStores gives a rig's nodes their crates. No app of the rig has an outbox, so tests put dumps straight on a controller.
type dumpStores struct {
	outbox.Folders
	site *simdepot.Site
	// first is controller 0's.
	first *simdepot.Crates
	loads []*program
	// provided is the last box whose folder was made, and watched the last that an agent took up.
	provided, watched string
}

func (d *dumpStores) Watch(box message.Box, _ func()) func() {
	d.watched = box.String()
	return func() {}
}

func (*dumpStores) Look(_ message.Box, _ int64, done func(outbox.Found, outbox.OpenFiles)) {
	done(outbox.Found{}, nil)
}

func (d *dumpStores) open(p *world.Process, self lan.Peer) outbox.Store {
	if d == nil {
		return outbox.Store{}
	}
	crates := d.site.OpenCrates(p, self, func(place int) int { return place })
	if self == lan.Replica(0) {
		d.first = crates
	}
	return outbox.Store{Exists: true, Open: func() (depot.Crates, error) { return crates, nil }}
}

func (*dumpStores) Boxes(string) []message.Box                           { return nil }
func (*dumpStores) Purge(_ string, _ map[string]int64, done func(error)) { done(nil) }

func (d *dumpStores) WriteNewest(id digest.Sum, _ string, done func(string, error)) {
	_, files, err := crate.Open(&d.first.Shelf, id)
	done(files[0].Name, err)
}

func (*fakeRuntime) RestoreFile(string) string { return "" }
func (*fakeRuntime) DropRestoreFile(string)    {}

func (r *fakeRuntime) ProvideBox(app, name string) { r.site.dumps.provided = app + "/" + name }

func newRestoringSite(t *testing.T) *rig {
	s := newSite(t, 1, 3)
	s.powerCut()
	s.dumps = &dumpStores{site: simdepot.NewCatalog(&scenario.Scenario{}).NewSite(0)}
	s.startAll()
	s.Run(time.Minute)
	s.dump("monday")
	return s
}

func (s *rig) dump(name string) { s.dumpAt(name, s.leader().node.Now()) }

func (s *rig) dumpAt(name string, at time.Time) {
	s.pack(name, message.Crate{Box: message.Box{App: "backup", Name: "dumps"}, Machine: 99, Generation: 1, Order: at.UnixMilli()})
}

func (s *rig) pack(name string, label message.Crate) {
	s.dumps.first.Pack(label, []crate.File{simdepot.SizedFile(name, 0, 1)}, func(digest.Sum, error) {})
	s.Run(time.Minute)
}

func (s *rig) loaded() (names string) {
	for _, p := range s.dumps.loads {
		names += p.Env[spec.RestoreNameVariable] + " "
	}
	return names
}

// restoring has no hook, so HOOK=fail and HOOK=slow are for its restore.
func restoring(generation uint64, settings ...string) message.Intent {
	next := unhooked(stateful(generation, 1, settings...))
	next.Spec.Restore = spec.Restore{From: "backup/dumps", Command: []string{"load"}}
	return next
}

func TestAReplicaWhoseDirectoryWasEmptiedLoadsNoDumpUnasked(t *testing.T) {
	t.Parallel()
	for how, empty := range map[string]func(*fakeRuntime){
		"it drains, and crashes": func(m *fakeRuntime) { m.data[web] = false; m.crashAll() },
		"long before its crash":  func(m *fakeRuntime) { m.data[web] = false; m.site.Run(time.Hour); m.crashAll() },
		"the power fails":        func(m *fakeRuntime) { m.whileOff(func() { m.data[web] = false }) },
	} {
		for action, want := range map[message.Action]string{message.Adopt: "monday ", message.Discard: "monday monday "} {
			t.Run(fmt.Sprint(how, ", ", action), func(t *testing.T) {
				s := newRestoringSite(t)
				s.install(restoring(1))
				s.Run(time.Hour)
				empty(s.machines[0])
				s.Run(time.Hour)
				s.machines[0].whileOff(func() {})
				equal(t, "loads, starts and doubts", fmt.Sprint(s.loaded(), len(s.starts), s.doubts()), "monday 10@0 missing; ")
				equal(t, "the problem", s.decide(action, 0, nil), "")
				equal(t, "loads and replicas", s.loaded()+s.replicas(), want+"0=0 ")
			})
		}
	}
}

func TestNoDumpFromBeforeAPurgeIsLoaded(t *testing.T) {
	t.Parallel()
	s := newRestoringSite(t)
	s.install(restoring(1))
	s.send(message.Intent{App: web, Generation: 2, Remove: true, Purge: true})
	s.expect(2, message.Removed)
	s.restartLeader()
	s.install(restoring(3))
	equal(t, "the loads", s.loaded(), "monday ")
	s.dump("tuesday")
	s.assign(message.Retire, s.instances(web)[0].machine)
	s.Run(time.Hour)
	equal(t, "the loads after a move", s.loaded(), "monday tuesday ")
}

func TestAdoptStartsNothingOnHalfARestore(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		command string
		then    func(*rig)
		want    string
	}{
		"after three failures": {"fail", func(s *rig) { s.Run(20 * time.Minute) }, ""},
		"while it runs":        {"slow", func(*rig) {}, ""},
		"after a power cut":    {"slow", func(s *rig) { s.machines[0].powerOff(); s.machines[0].Host.Start(); s.Run(10 * time.Second) }, ""},
		"on a person's files, whatever restarts": {"fail", func(s *rig) {
			s.Run(20 * time.Minute)
			s.machines[0].whileOff(func() { s.machines[0].data[web], s.machines[0].writer = true, "a person" })
		}, "a person"},
	} {
		t.Run(name, func(t *testing.T) {
			s, first := newRestoringSite(t), restoring(1, "HOOK="+c.command)
			first.Spec.Rollout.Deadline, first.Spec.Rollout.OnFailure = spec.Duration(24*time.Hour), spec.Hold
			s.deploy(first)
			s.await("a try", func() bool { return s.loaded() != "" })
			c.then(s)
			equal(t, "the problem", s.decide(message.Adopt, 0, nil), "")
			if len(s.starts) == 0 { // the failure is held
				s.install(restoring(2, "HOOK="+c.command))
			}
			equal(t, "what it started on", s.starts[0].found, c.want)
		})
	}
}

func TestANewSystemDiskIsNoReasonToRestoreOverDataThatMayHaveOutlivedIt(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		volume        bool
		before, after []uint32
		waits         bool
	}{
		"all its data was there":      {},
		"it can write to a volume":    {volume: true, waits: true},
		"its own disk is not mounted": {before: []uint32{7}, waits: true},
		"its own disk is a new one":   {before: []uint32{7}, after: []uint32{8}},
	} {
		for _, forgotten := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", with homes forgotten: ", forgotten), func(t *testing.T) {
				s, first := newRestoringSite(t), restoring(1)
				if s.machines[0].disks = c.before; c.volume {
					first.Spec.Volumes = []spec.Volume{{Host: "/srv/db"}}
				}
				s.install(first)
				s.Run(time.Hour)
				s.machines[0].powerOff()
				s.machines[0].disks = c.after
				heard := s.report
				if forgotten {
					clear(s.machines[0].tags)
					s.machines[0].loseData()
					s.forgetAll(heard, first)
					s.dump("monday")
				} else {
					s.machines[0].reinstall(false)
				}
				s.build(first.Release)
				s.Run(3 * time.Hour)
				want := map[bool]string{true: "monday 0@0 missing; ", false: "monday monday "}[c.waits]
				if startedAtOnce := forgotten && !c.volume && c.before == nil; startedAtOnce { // before there was a dump again
					want = "monday "
				}
				equal(t, "loads and doubts", s.loaded()+s.doubts(), want)
			})
		}
	}
}

func TestARetirementSaysThatAReplicaIsRestored(t *testing.T) {
	t.Parallel()
	s := newRestoringSite(t)
	s.install(restoring(1))
	note := s.ask(message.Request{ID: 1, Action: message.Retire, Machine: 0}).Note
	equal(t, "the note", note, "the machine's data is given up, so these apps each restore a replica from their last dump, if the cluster has one: web")
}

func TestAPurgeKeepsItsDateThroughALossOfEveryDisk(t *testing.T) {
	t.Parallel()
	for known, want := range map[string]string{"to the ground": "monday ", "to nobody": "monday 0@0 purged; ", "from its own box": "monday own "} {
		s, purge := newRestoringSite(t), message.Intent{App: web, Generation: 2, Remove: true, Purge: true}
		s.install(restoring(1))
		taken := s.leader().node.Now()
		s.powerCut()
		for _, m := range s.members {
			m.wipe()
		}
		s.startAll()
		s.await("a request for an epoch", func() bool { return s.epochRequest.Nonce != 0 })
		answer := answerAfter(s.report)
		answer.Nonce, answer.Floors = s.epochRequest.Nonce, []message.Floor{{App: web, Generation: 2, Reported: 1, Settled: 1}}
		if known == "to the ground" {
			answer.Floors[0].Purge, answer.Floors[0].PurgedAt = 2, taken.Unix()+1
		}
		s.tell(message.KindEpoch, answer)
		s.await("the new epoch", func() bool { return s.report.Epoch >= answer.Epoch })
		s.dumpAt("tuesday", taken)
		s.send(purge)
		s.expect(2, message.Removed)
		again := restoring(3)
		if known == "from its own box" {
			again.Spec.Restore.From = web + "/dumps"
			s.pack("own", message.Crate{Box: boxOf(again.Spec.Restore), Machine: 99, Generation: 3, Order: taken.UnixMilli()})
		}
		s.deploy(again)
		s.Run(3 * time.Hour)
		equal(t, "loads and doubts, if their order is known "+known, s.loaded()+s.doubts(), want)
		if known == "to nobody" {
			equal(t, "the problem", s.decide(message.Discard, 0, nil), "")
			equal(t, "the loads on a person's word", s.loaded(), "monday tuesday ")
		}
		s.expect(3, message.Running)
	}
}

func TestHalfARestoreOfTheThirdReleaseIsSetAsideOnAnyDisk(t *testing.T) {
	t.Parallel()
	s, first := newRestoringSite(t), restoring(1, "HOOK=slow")
	first.Spec.Rollout.Deadline, s.machines[0].disks = spec.Duration(24*time.Hour), []uint32{7}
	s.deploy(first)
	s.await("a try", func() bool { return s.loaded() != "" })
	s.machines[0].whileOff(func() { s.machines[0].tags[web+"@restore"] = 1 })
	s.Run(time.Hour)
	equal(t, "the loads", s.loaded(), "monday monday ")
}

// loseDump has the site take a dump, and then lose every copy of it. An older one may be left.
func (s *rig) loseDump(older bool) {
	before := s.leader().node.Now()
	s.Run(time.Minute)
	s.dump("tuesday")
	for _, c := range s.controllers {
		c.Kill()
	}
	for _, c := range s.controllers {
		c.Disk().Wipe()
		c.Start()
	}
	s.Run(time.Hour)
	if older {
		s.dumpAt("monday", before)
	}
}

func TestARestoreWaitsForAPersonIfTheNewestDumpIsLost(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		older bool
		word  func(*rig)
		loads string
	}{
		"it is put in the box again": {true, func(s *rig) { s.dump("again") }, "again "},
		"an older one will do":       {true, func(s *rig) { s.decide(message.Discard, 0, nil) }, "monday "},
		"none is left":               {false, func(s *rig) { s.decide(message.Discard, 0, nil) }, ""},
		"it is to start empty":       {true, func(s *rig) { s.decide(message.Adopt, 0, nil) }, ""},
	} {
		for _, generation := range []uint64{1, 2} {
			t.Run(fmt.Sprint(name, ", in generation ", generation), func(t *testing.T) {
				s := newRestoringSite(t)
				s.install(restoring(1))
				s.loseDump(c.older)
				s.build(restoring(1).Release)
				s.machines[0].powerOff()
				s.machines[0].reinstall(false)
				if generation == 2 {
					next := stateful(2, 1)
					next.Spec.Restore = restoring(2).Spec.Restore
					s.deploy(next)
				}
				s.Run(24 * time.Hour)
				equal(t, "loads, replicas and doubts", s.loaded()+s.replicas()+s.doubts(), "monday 0@0 outdated; ")
				c.word(s)
				s.Run(time.Hour)
				equal(t, "those afterwards", s.loaded()+s.replicas()+s.doubts(), "monday "+c.loads+"0=0 ")
				s.expect(generation, message.Running)
			})
		}
	}
}

func TestAReplicaThatWaitsForADumpHasAFolderForItThatIsWatched(t *testing.T) {
	t.Parallel()
	for _, from := range []string{web + "/dumps", "job/dumps"} {
		s, db := newRestoringSite(t), restoring(1)
		db.Spec.Restore.From, db.Spec.Outbox = from, map[string]spec.Box{"dumps": {}}
		s.leader().keeper.Record(known.Value{Site: &known.Site{Crates: known.Newest{{Box: boxOf(db.Spec.Restore), Generation: 1, Order: 1}}}}, func() {})
		s.runRaised(time.Minute)
		s.deploy(db)
		s.Run(time.Hour)
		equal(t, "the doubts and the folders", s.doubts()+s.dumps.provided+" "+s.dumps.watched, "0@0 outdated; "+from+" "+from)
	}
}

func TestAReplicaWhoseRestoreEndsDuringAHoldStartsOnlyIfItsReleaseHasRun(t *testing.T) {
	t.Parallel()
	for _, heals := range []bool{false, true} {
		s, db := newRestoringSite(t), restoring(1, "HOOK=slow")
		s.deploy(db)
		if heals {
			s.Run(time.Hour)
			home := s.machines[s.starts[0].machine]
			home.powerOff()
			s.tell(message.KindRequest, message.Request{ID: 1, Action: message.Retire, Machine: home.index})
		}
		before := len(s.starts)
		s.await("a restore", func() bool { return len(s.dumps.loads) > before })
		s.holdWeb("a storm")
		s.Run(3 * time.Hour)
		equal(t, "whether it has started during the hold", len(s.starts) > before, heals)
		s.holdWeb("")
		s.Run(time.Hour)
		equal(t, "the starts, the loads and the state", fmt.Sprint(len(s.starts)-before, len(s.dumps.loads)-before, s.status().State), "1 1 running")
	}
}

func TestAPowerCutBetweenAnyTwoTagsSkipsNoRestore(t *testing.T) {
	t.Parallel()
	for written := range 3 {
		s, left := newRestoringSite(t), written
		for _, m := range s.machines {
			m.tagHangs = func() bool { left--; return left < 0 }
		}
		s.deploy(restoring(1))
		s.Run(time.Minute)
		for _, m := range s.machines {
			m.whileOff(func() { m.tagHangs = nil })
		}
		s.Run(time.Hour)
		equal(t, fmt.Sprint("loads and replicas, after ", written, " tags"), s.loaded()+s.replicas(), "monday 0=0 ")
	}
}
