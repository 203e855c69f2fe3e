package cluster

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"lodestar/internal/cluster/app"
	"lodestar/internal/cluster/order"
	"lodestar/internal/platform/disk"
	"lodestar/internal/platform/lan"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// storedKeys lists the keys of the apps' log that have a prefix.
func (c *controllerHost) storedKeys(prefix string) (keys string) {
	c.Process().KV().Scan("", func(key string, _ []byte) bool {
		if _, own, found := strings.Cut(key, "/"+string(appsTag)+"/"); found && strings.HasPrefix(own, prefix) {
			keys += own
		}
		return true
	})
	return keys
}

func (s *rig) raise() {
	for _, c := range s.controllers {
		c.SetLevel(level.Top)
	}
	s.Run(time.Minute)
}

func TestARaiseMovesEveryRecordOutOfAnOlderProgramsSight(t *testing.T) {
	t.Parallel()
	s := installed(t, 3)
	equal(t, "the records in sight before", s.controllers[0].storedKeys(appPrefix), appPrefix+web)
	s.raise()
	for _, c := range s.controllers {
		equal(t, "the records in sight", c.storedKeys(appPrefix), "")
	}
	read, _ := order.Decode[app.Record](s.leader().sealer.command(&app.Record{App: web, Revision: 9}))
	equal(t, "what an older program finds in a command", string(order.Encode(read)), string(order.Encode(app.Record{App: spec.SelfApp})))
	s.powerCut()
	s.startAll()
	s.install(intent(2, "b"))
	s.expectRunning("b b b")
}

// forgetSealed leaves a controller's sealed records as they were in an image, as if it had skipped their commands since.
func (s *rig) forgetSealed(c *controllerHost, work func()) {
	var image disk.Batch
	c.Process().KV().Scan("", func(key string, data []byte) bool {
		if strings.Contains(key, "/"+sealedPrefix) || strings.HasSuffix(key, "/"+tallyKey) {
			image.Set(key, data)
		}
		return true
	})
	work()
	s.Run(time.Minute)
	c.Process().KV().Write(&image)
	c.Process().KV().Sync(func() {})
	s.Run(time.Second)
	c.Kill()
}

func TestAControllerThatHasSkippedSealedCommandsEndsWithTheSameRecordsAsTheOthers(t *testing.T) {
	t.Parallel()
	for _, together := range []bool{false, true} {
		for stale := range 3 {
			s := installed(t, 3)
			s.raise()
			paused := intent(3, "c")
			paused.Paused = true
			s.forgetSealed(s.controllers[stale], func() {
				s.install(intent(2, "b"))
				s.deploy(paused)
			})
			if together { // so that it may be the one to lead
				s.powerCut()
			}
			s.startAll()
			s.Run(time.Hour)
			s.deploy(paused) // the ground repeats what a report does not list
			s.Run(time.Minute)
			for _, c := range s.controllers {
				r := c.apps[web].Record
				equal(t, "a record", [3]any{r.Generation, r.Revision, len(r.Waiting)}, [3]any{uint64(2), s.leader().apps[web].Record.Revision, 1})
			}
			s.expectWaiting(3, message.ForResume)
			s.install(intent(4, "d"))
			s.expectRunning("d d d")
		}
	}
}

func TestAProgramBelowItsSitesLevelBeginsNoApp(t *testing.T) {
	t.Parallel()
	s := installed(t, 3)
	for _, c := range s.controllers {
		c.SetLevel(level.Top + 1)
	}
	s.deploy(intent(2, "b"))
	s.Run(time.Hour)
	s.expectRunning("a a a")
	equal(t, "the generation", s.leader().apps[web].Record.Generation, uint64(1))
}

// olderKeeper takes the program's level out of a keeper's packets.
type olderKeeper struct{ lan.Net }

func (o olderKeeper) Send(to lan.Peer, channel lan.Channel, data []byte) {
	if channel == lan.Keepers {
		const programKey = 820
		fields, _ := order.Decode[map[int]cbor.RawMessage](data)
		delete(fields, programKey)
		data = order.Encode(fields)
	}
	o.Net.Send(to, channel, data)
}

func TestASiteWithTooManyOlderKeepersSaysSoAndStillHeals(t *testing.T) {
	t.Parallel()
	s := installed(t, 3)
	s.raise()
	restartAgents := func(older int) {
		s.olderKeepers = older
		for _, m := range s.machines {
			m.Kill()
			m.Host.Start()
			s.Run(time.Minute)
		}
	}
	restartAgents(3)
	s.deploy(intent(2, "b"))
	s.Run(time.Hour)
	s.crashInstance(s.instances(web)[0])
	s.Run(time.Hour)
	s.expectRunning("a a a")
	contains(t, s.status().Note, "machine 0 runs an older package")
	restartAgents(0)
	s.Run(time.Hour)
	s.expectRunning("b b b")
}

// Release 4.0 counts each sealed command, though at the fifth level it finds no record in one.
func TestAControllerThatHasOnlyCountedSealedCommandsTakesTheLeadersRecords(t *testing.T) {
	t.Parallel()
	s := installed(t, 3)
	s.raise()
	stale := s.controllers[(slices.Index(s.controllers, s.leader())+1)%3]
	s.forgetSealed(stale, func() { s.install(intent(2, "b")) })
	counted := s.leader().sealer.tally
	counted.Level = 0
	stale.Start()
	stale.sealer.tally = counted
	s.Run(time.Hour)
	equal(t, "its record", stale.apps[web].Record.Generation, uint64(2))

	leader, before := s.leader(), s.leader().sealer.tally
	leader.group.Propose(appsTag, order.Encode(logCommand{Record: app.Record{App: spec.SelfApp}, Seal: &seal{Count: before.Count + 9}}), nil)
	s.Run(time.Minute)
	equal(t, "the tally, after such a leader has compared its own", leader.sealer.tally, before)
}
