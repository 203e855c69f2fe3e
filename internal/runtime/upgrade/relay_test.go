package upgrade

import (
	"errors"
	"slices"
	"testing"
	"time"

	"lodestar/internal/content/depot"
	"lodestar/internal/content/digest"
	"lodestar/internal/lab/world"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/protocol/wire"
)

const programSize = 100

// orbit is all that surrounds a Relay.
type orbit struct {
	depot.Cluster
	t           *testing.T
	world       *world.World
	upgrader    *Upgrader
	relay       *Relay
	receive     map[message.Kind]func(message.Notice, func())
	groundLevel level.Level
	releases    []digest.Sum
	report      message.Report

	reserved, room int64
}

func newOrbit(t *testing.T) *orbit {
	o := &orbit{t: t, world: world.New(1), upgrader: &Upgrader{disk: Dir(t.TempDir())}, room: 1000 * programSize, receive: map[message.Kind]func(message.Notice, func()){}}
	o.restart()
	return o
}

func (o *orbit) restart() {
	o.world.NewHost("relay", func(p *world.Process) {
		var err error
		if o.relay, err = NewRelay(p, o.upgrader, o, o, "1"); err != nil {
			o.t.Fatal(err)
		}
		o.relay.Needed = func() []digest.Sum { return nil }
	}).Start()
	o.world.Run(time.Second)
}

func (o *orbit) Handle(kind message.Kind, receive func(message.Notice, func())) {
	o.receive[kind] = receive
}

func (o *orbit) Charter() message.Charter {
	return message.Charter{Members: []message.Member{{Role: message.Ground, Level: o.groundLevel}}}
}

func (o *orbit) Now() time.Time              { return world.Epoch }
func (o *orbit) Reserve(space int64) bool    { o.reserved = space; return space <= o.room }
func (o *orbit) SetStatus(body []byte)       { o.report, _ = wire.Decode[message.Report](body) }
func (o *orbit) Has(release digest.Sum) bool { return slices.Contains(o.releases, release) }
func (o *orbit) Releases() []digest.Sum      { return slices.Clone(o.releases) }
func (o *orbit) Damaged() []message.Damage   { return nil }
func (o *orbit) Retain([]digest.Sum)         {}

func (o *orbit) Apply(_ message.Patch, _ depot.PieceReader, done func(error)) { done(nil) }

func intentFor(generation uint64) message.Intent {
	return message.Intent{App: spec.SelfApp, Generation: generation, Release: digest.Of([]byte{byte(generation)}), Size: programSize, Spec: spec.App{Runtime: spec.Self}}
}

func (o *orbit) send(intent message.Intent) {
	o.receive[message.KindIntent](message.Notice{Body: wire.Encode(intent)}, func() {})
	if !o.Has(intent.Release) {
		o.releases = append(o.releases, intent.Release)
	}
}

// wants checks which generation's program the relay should run; 0 is none.
func (o *orbit) wants(generation uint64) {
	o.t.Helper()
	if want, ok := o.relay.Step(); ok != (generation > 0) || ok && want.Release != intentFor(generation).Release {
		o.t.Fatalf("the relay wants %+v (%v), not the program of generation %d", want, ok, generation)
	}
}

func (o *orbit) prove(generation uint64) {
	o.upgrader.mu.state = state{Current: program{Release: intentFor(generation).Release}, Generation: generation}
}

func TestAReplayedIntentNeverTakesARelayBack(t *testing.T) {
	o := newOrbit(t)
	o.send(intentFor(5))
	o.wants(5)
	o.restart()
	o.send(intentFor(4))
	o.wants(5)

	t.Log("Nor does it once the relay has lost its progress, and kept its program.")
	o.prove(5)
	if err := o.upgrader.disk.Write(progressFile, []byte("damaged")); err != nil {
		t.Fatal(err)
	}
	o.restart()
	o.send(intentFor(4))
	o.wants(0)
	o.send(intentFor(5))
	o.wants(5)
}

func TestARelayUpgradesOnlyInStorageThatItHasSetAside(t *testing.T) {
	o := newOrbit(t)
	apply := func() (err error) {
		err = errors.New("no answer")
		o.relay.Apply(message.Patch{}, nil, func(result error) { err = result })
		o.world.Run(time.Second)
		return err
	}
	if apply() == nil {
		t.Fatal("a patch was applied before its size was known")
	}
	o.room = 3 * programSize
	o.send(intentFor(1))
	if o.wants(0); apply() == nil || o.reserved != 4*programSize {
		t.Fatalf("a patch was applied without room, or %d bytes were asked for", o.reserved)
	}
	o.room = 4 * programSize
	if o.wants(1); apply() != nil {
		t.Fatal("a patch was refused although there is room")
	}
}

func TestARelayHonoursPausesAndRequiredGenerations(t *testing.T) {
	o := newOrbit(t)
	first, second, third := intentFor(1), intentFor(2), intentFor(3)
	first.Required, second.After, third.After, third.Paused = true, 1, 1, true
	o.send(third)
	o.send(second)
	o.wants(0)
	o.send(first)
	o.wants(1)
	o.wants(1)
	o.prove(1)
	o.wants(2)
	o.upgrader.mu.state.Failure = &Failure{Release: second.Release, Generation: 2, Problem: "it ended", Output: []byte("a\nb\n")}
	o.wants(1)
	third.Paused, third.Revision = false, 1
	o.send(third)
	o.wants(3)
	want := []message.Outcome{{Generation: 1, State: message.Running}, {Generation: 2, State: message.Failed, Note: "the relay went back: it ended; it last printed: b"}}
	if got := o.report.Apps[0].Outcomes; !slices.EqualFunc(got, want, func(a, b message.Outcome) bool { a.Time, a.Intent = 0, 0; return a == b }) {
		t.Errorf("the outcomes are %+v", got)
	}
}

func (o *orbit) answer(nonce uint64, floor message.Floor) {
	o.receive[message.KindEpoch](message.Notice{Body: wire.Encode(message.Epoch{Nonce: nonce, Floors: []message.Floor{floor}})}, func() {})
}

func TestAWipedRelayWaitsForTheGroundAndThenTakesNothingOlder(t *testing.T) {
	o := newOrbit(t)
	o.groundLevel = level.Second
	o.send(intentFor(1))
	o.wants(0)
	o.answer(o.report.Nonce+2, message.Floor{Generation: 1})
	o.wants(0)
	o.answer(o.report.Nonce, message.Floor{Generation: 2, Settled: 1, State: message.Running, Good: new(intentFor(1))})
	o.wants(0)
	o.send(intentFor(2))
	if o.wants(2); o.report.Nonce != 0 {
		t.Error("it goes on asking")
	}
}

func TestAWipedRelayReturnsToItsLastGoodProgram(t *testing.T) {
	o := newOrbit(t)
	o.groundLevel = level.Second
	o.send(intentFor(2))
	o.wants(0)
	o.answer(o.report.Nonce, message.Floor{Generation: 2, Settled: 2, State: message.Failed, Good: new(intentFor(1))})
	if o.wants(1); o.report.Apps[0].Generation != 2 || o.report.Apps[0].State != message.Failed {
		t.Errorf("it reports %+v", o.report.Apps)
	}
}

func TestProgressIsStoredAsTheReleasedProgramReadsIt(t *testing.T) {
	var progress Progress
	progress.Good, progress.Floor = intentFor(3), 9
	stored, err := wire.Decode[map[int]message.Intent](wire.Encode(progress))
	if err != nil || len(stored) != 1 || stored[3].Generation != 3 {
		t.Errorf("it is stored as %v: %v", stored, err)
	}
}

func TestARelayWhoseOldDiskFailsAProvenUpgradeTakesTheGroundsWord(t *testing.T) {
	o := newOrbit(t)
	o.send(intentFor(1))
	o.wants(1)
	o.groundLevel = level.Second
	o.upgrader.mu.state.Failure = &Failure{Release: intentFor(1).Release, Generation: 1, Problem: "the node went down"}
	o.restart()
	o.wants(0)
	o.answer(o.report.Nonce, message.Floor{Generation: 1, Settled: 1, State: message.Running, Good: new(intentFor(1))})
	if o.wants(1); o.report.Apps[0].State != message.Running || o.report.Apps[0].Healthy != 0 {
		t.Errorf("it reports %+v", o.report.Apps)
	}
}
