package cluster

import (
	"testing"
	"time"

	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

func TestACrewsRevertTakesNoRoomThatIsKeptForAnothers(t *testing.T) {
	t.Parallel()
	offer, large, small := spec.Offer{Memory: 4 << 30}, spec.Resources{Memory: 3 << 30}, spec.Resources{Memory: 1 << 30}
	s := siteOffering(t, offer, offer)
	for _, in := range []message.Intent{reserving(web, 1, large), reserving(web, 2, small)} {
		in.Spec.Replicas = 2
		s.install(in)
	}
	s.deploy(reserving("rival", 1, large))
	equal(t, "the rival", s.holds("rival"), "0:")
	tried := reserving("rival", 2, small)
	tried.Spec.Rollout.Probation = spec.Duration(5 * time.Hour)
	s.deploy(tried)
	equal(t, "the rival's upgrade", s.holds("rival"), "0:")
	s.revert()
	equal(t, "the reverted app", s.holds(web), "1:")
	s.Run(4 * time.Hour)
	equal(t, "the reverted app, after that probation", s.holds(web), "0:1:")
}

// shrunkenGroup has one GPU and one port, which db holds. It returns a commit in which db gives them up, and web needs db.
func shrunkenGroup(t *testing.T) (s *rig, db, user message.Intent) {
	s, first := siteOffering(t, spec.Offer{GPU: []string{"a"}}), reserving("db", 1, oneGPU)
	first.Spec.Port = 5432
	s.deploy(first)
	s.install(reserving(web, 1, spec.Resources{}))
	equal(t, "the database", s.holds("db"), "0:a")
	db, user = reserving("db", 2, spec.Resources{}), reserving(web, 2, spec.Resources{})
	db.Ties.Group, user.Ties = spec.Needs{web: 2}, message.Ties{Group: spec.Needs{"db": 2}, Awaits: spec.Needs{"db": 2}}
	user.Spec.Needs = spec.Needs{"db": 0}
	return s, db, user
}

func TestAGroupKeepsItsRoomAndPortsWhileItMayRevert(t *testing.T) {
	t.Parallel()
	for _, wanted := range []string{"room", "port"} {
		for _, end := range []string{"succeeds", "reverts", "is held"} {
			t.Run(wanted+" "+end, func(t *testing.T) {
				s, db, user := shrunkenGroup(t)
				rival := reserving("rival", 1, oneGPU)
				if wanted == "port" {
					rival.Spec.Resources, rival.Spec.Port = spec.Resources{}, 5432
				}
				if end != "succeeds" {
					user.Spec.Env = map[string]string{"APP": "sick"}
				}
				if end == "is held" {
					user.Spec.Rollout.OnFailure = spec.Hold
				}
				for _, in := range []message.Intent{rival, db, user} {
					s.deploy(in)
				}
				equal(t, "that the database has gone back", s.holds("db") == "0:a", end == "reverts")
				equal(t, "that the rival waits", s.holds("rival") == "", end == "reverts")
			})
		}
	}
}

func TestAGroupKeepsNoRoomFromAnAppThatItAwaits(t *testing.T) {
	t.Parallel()
	for _, taker := range []string{web, "rival"} {
		s, db, user := shrunkenGroup(t)
		if taker == web {
			user.Spec.Resources = oneGPU
		} else {
			user.Spec.Needs["rival"] = 1
			s.deploy(reserving("rival", 1, oneGPU))
		}
		s.deploy(db)
		s.deploy(user)
		equal(t, taker, s.holds(taker), "0:a")
		s.expect(2, message.Running)
	}
}

func TestAMemberThatGaveItsRoomAwaySaysThatItStaysAndRevertsOnceThatIsFree(t *testing.T) {
	t.Parallel()
	s, db, user := shrunkenGroup(t)
	user.Spec.Needs["rival"], user.Spec.Env = 1, map[string]string{"APP": "sick"}
	for _, in := range []message.Intent{reserving("rival", 1, oneGPU), db, user} {
		s.deploy(in)
	}
	s.expect(2, message.Failed)
	equal(t, "the database", s.holds("db"), "0:")
	contains(t, s.statusOf("db").Note, "it stays, though web")
	s.send(message.Intent{App: "rival", Generation: 2, Remove: true})
	equal(t, "the database once the room is free", s.holds("db"), "0:a")
}

func TestAnUpgradeOrAnotherGroupWaitsForTheRoomOfAGroupThatMayRevert(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"plain", "stateful", "grouped"} {
		for _, end := range []string{"passes", "fails in its rollout"} {
			t.Run(kind+" "+end, func(t *testing.T) {
				s, db, user := shrunkenGroup(t)
				first, rival, partner := reserving("rival", 1, spec.Resources{}), reserving("rival", 2, oneGPU), reserving("partner", 1, spec.Resources{})
				first.Spec.Stateful, rival.Spec.Stateful = kind == "stateful", kind == "stateful"
				if kind == "grouped" {
					rival.Ties.Group, partner.Ties.Group = spec.Needs{"partner": 1}, spec.Needs{"rival": 2}
					s.deploy(partner)
				}
				s.deploy(first)
				user.Spec.Rollout.Probation = spec.Duration(10 * time.Hour)
				if end != "passes" {
					user.Spec.Env, user.Spec.Rollout.Deadline = map[string]string{"APP": "sick"}, spec.Duration(10*time.Hour)
				}
				for _, in := range []message.Intent{db, user, rival} {
					s.deploy(in)
					s.Run(10 * time.Minute)
				}
				equal(t, "the rival meanwhile", s.holds("rival"), "0:")
				equal(t, "its state", s.statusOf("rival").State, message.RollingOut)
				contains(t, s.statusOf("rival").Note, "room")
				s.Run(12 * time.Hour)
				equal(t, "that the database has gone back", s.holds("db") == "0:a", end != "passes")
				equal(t, "that the rival has the device", s.holds("rival") == "0:a", end == "passes")
			})
		}
	}
}

func TestTwoGroupsThatTradeRoomDoNotWaitForEachOther(t *testing.T) {
	t.Parallel()
	s := siteOffering(t, spec.Offer{GPU: []string{"a", "b"}})
	var second []message.Intent
	for _, pair := range [][2]string{{"db", "api"}, {"cache", "queue"}} {
		giver, taker := pair[0], pair[1]
		s.deploy(reserving(giver, 1, oneGPU))
		s.deploy(reserving(taker, 1, spec.Resources{}))
		gives, takes := reserving(giver, 2, spec.Resources{}), reserving(taker, 2, oneGPU)
		gives.Ties.Group, takes.Ties = spec.Needs{taker: 2}, message.Ties{Group: spec.Needs{giver: 2}, Awaits: spec.Needs{giver: 2}}
		gives.Spec.Rollout.Probation = spec.Duration(time.Hour)
		second = append(second, gives, takes)
	}
	for _, in := range second {
		s.send(in)
	}
	for _, in := range second {
		s.build(in.Release)
	}
	s.Run(3 * time.Hour)
	for _, in := range second {
		equal(t, "the state of "+in.App, s.statusOf(in.App).State, message.Running)
	}
}

func TestAFailedGroupKeepsNoRoomForAMemberThatNeverBegins(t *testing.T) {
	t.Parallel()
	s, db, user := shrunkenGroup(t)
	last := reserving("last", 2, spec.Resources{})
	last.Spec.Needs, last.Ties = spec.Needs{web: 0}, message.Ties{Group: spec.Needs{"db": 2, web: 2}, Awaits: spec.Needs{web: 2}}
	db.Ties.Group["last"], user.Ties.Group["last"] = 2, 2
	user.Spec.Env, user.Spec.Rollout.OnFailure = map[string]string{"APP": "sick"}, spec.Hold
	for _, in := range []message.Intent{reserving("rival", 1, oneGPU), db, user, last} {
		s.deploy(in)
	}
	equal(t, "the rival", s.holds("rival"), "0:a")
}

func TestARevertKeepsItsPortOnAMachineThatTheUpgradeLeft(t *testing.T) {
	t.Parallel()
	s := siteOffering(t, spec.Offer{}, spec.Offer{})
	both, one, rival := reserving(web, 1, spec.Resources{}), reserving(web, 2, spec.Resources{}), reserving("rival", 1, spec.Resources{})
	both.Spec.Replicas, one.Spec.Rollout.Probation = 2, spec.Duration(90*time.Minute)
	both.Spec.Port, one.Spec.Port, rival.Spec.Port = 80, 80, 80
	s.install(both)
	s.deploy(rival)
	s.install(one)
	equal(t, "the rival, on probation", s.holds("rival"), "")
	equal(t, "the rival afterwards", s.holds("rival"), "1:")
}
