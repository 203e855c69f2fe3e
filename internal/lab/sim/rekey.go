package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"lodestar/api"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/ground"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/ground/status"
	"lodestar/internal/lab/scenario"
	"lodestar/internal/lab/score"
	"lodestar/internal/protocol/keys"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/signing"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/protocol/wire"
)

// Rekeying is a change of one site's keys, over the links.
type Rekeying struct {
	At   time.Duration
	Site string
	// Stolen, if set, is the index of a member whose disk a thief copies. It is then joined again, and its old key revoked.
	// Otherwise the site is rotated, and if Supersede is set its members' earlier keys are revoked that much later.
	Stolen    *int          `json:",omitempty"`
	Supersede time.Duration `json:",omitempty"`
}

// keyFiles are what a member keeps outside its data, so no fault touches them.
type keyFiles struct {
	private keys.Private
	own     keys.Own
}

// listedIn is the member's first key. If the ground has not heard of that, it is the ticket's or the derived one that granted it.
func (f keyFiles) listedIn(roll signing.Roll) signing.Key {
	granter := roll.Key
	for _, e := range roll.Entries {
		if e.Holder() == f.own.Keys[0].Public() {
			return e.Holder()
		} else if e.Kind == signing.Ticket && e.Inbox == f.own.Inbox.Public() {
			granter = e.Key
		}
	}
	return granter
}

// locksmith is the administrator who changes keys. Only in a run that has one do members have keys of their own.
type locksmith struct {
	run    *run
	random *rand.ChaCha8
	files  map[scenario.Target]*keyFiles
	// loot is the stolen files, and revoked those of them whose revocation has been saved.
	loot, revoked []keyFiles
	requests      int
}

func newLocksmith(r *run, script Script) *locksmith {
	if len(script.Rekeyings) == 0 {
		return nil
	}
	return &locksmith{run: r, random: rand.NewChaCha8(keys.SeededAuthority(^script.Seed)), files: map[scenario.Target]*keyFiles{}}
}

// open gives a member its ring. installed is what init would write for it.
func (l *locksmith) open(target scenario.Target, installed keys.Private, charter message.Charter) *keys.Ring {
	if l.files[target] == nil {
		l.files[target] = &keyFiles{installed, keys.NewOwn(l.random, target.String())}
	}
	files := l.files[target]
	return keys.OpenRing(files.private, charter, keys.Keeping{Own: files.own, Random: l.random, Save: func(own keys.Own) error {
		files.own = own
		return nil
	}})
}

func (l *locksmith) play(rekeyings []Rekeying) {
	if l == nil {
		return
	}
	sites := l.run.scenario.Fleet.Sites()
	for _, one := range rekeyings {
		site := sites[slices.IndexFunc(sites, func(s spec.Site) bool { return s.Name == one.Site })]
		l.run.unfinished++
		l.run.world.At(one.At, func() {
			if one.Stolen != nil {
				l.steal(site, *one.Stolen)
			} else {
				l.rotate(site, one.Supersede)
			}
		})
	}
	l.approve(sites, 0)
}

// finish leaves the change time to reach its site.
func (l *locksmith) finish() {
	l.run.unfinished--
	l.run.calmAfter = max(l.run.calmAfter, l.run.now())
}

func (l *locksmith) rotate(site spec.Site, supersede time.Duration) {
	l.change(site.Node, func(roll signing.Roll) (signing.KeyChange, error) { return roll.Rotate(), nil }, func(bool) {
		if supersede == 0 {
			l.finish()
			return
		}
		l.run.world.After(supersede, func() { l.change(site.Node, signing.Roll.RevokeSuperseded, func(bool) { l.finish() }) })
	})
}

func (l *locksmith) steal(site spec.Site, index int) {
	r, target := l.run, scenario.Target{Role: scenario.Controller, Site: site.Name, Index: index}
	if site.Name == spec.GroundName {
		target = scenario.Target{Role: scenario.Ground, Index: index}
	} else if r.relay(site.Name) != nil {
		target = scenario.Target{Role: scenario.Relay, Site: site.Name}
	}
	if l.files[target] == nil { // a standby that has never voted
		l.finish()
		return
	}
	stolen, fresh := *l.files[target], &keyFiles{l.files[target].private, keys.NewOwn(l.random, target.String())}
	l.loot = append(l.loot, stolen)
	revoke := func() {
		l.meetStandby(site, target, fresh)
		l.files[target] = fresh
		r.restart(r.nodes[target], 0, restartTime)
		l.change(site.Node, func(roll signing.Roll) (signing.KeyChange, error) { return roll.Revoke(stolen.listedIn(roll)) }, func(saved bool) {
			if saved {
				l.revoked = append(l.revoked, stolen)
			}
			l.finish()
		})
	}
	if target.Role == scenario.Ground {
		revoke() // init writes its successor, whose key then waits for approval
		return
	}
	ticket, err := keys.NewTicket(l.random, signing.Read(r.authority.Public(), nil), r.authority.Signer(), site.Node, signing.Ticket, fmt.Sprint("ticket-", len(l.loot)))
	mustStart(err)
	fresh.private, fresh.own = ticket.Join(l.random, signing.Member, target.String())
	l.state(site.Node, func(signing.Roll) (signing.Statement, error) { return ticket.Chain[0], nil }, func(bool) { revoke() })
}

// meetStandby has the second computer of a site of two hand its keys to a first that has joined again. A real standby has
// a ring, and does so as their session begins. A simulated one has none until it votes, and no other member would.
func (l *locksmith) meetStandby(site spec.Site, first scenario.Target, fresh *keyFiles) {
	r, second := l.run, scenario.Target{Role: scenario.Controller, Site: site.Name, Index: 1}
	if first.Role != scenario.Controller || r.controllers(site.Name) != 2 || l.files[second] != nil || !r.nodes[second].host.Reachable() {
		return
	}
	standby := keys.OpenRing(r.authority.Private(site), r.nodes[first].custody.Charter(), keys.Keeping{
		Own: keys.NewOwn(l.random, second.String()), Random: l.random, Save: func(keys.Own) error { return nil },
	})
	standby.Learn(l.files[first].own.Statements)
	standby.Learn(fresh.own.Statements)
	fresh.own.Statements = standby.Kept()
}

// approve looks at one site after another, for good, and grants the pending keys of its own nodes.
func (l *locksmith) approve(sites []spec.Site, turn int) {
	l.run.world.After(stride, func() {
		l.change(sites[turn%len(sites)].Node, func(roll signing.Roll) (signing.KeyChange, error) {
			var pending []signing.Key
			for _, e := range roll.Entries {
				for _, files := range l.files {
					if !e.Good && !e.Revoked && files.own.Keys[0].Public() == e.Holder() {
						pending = append(pending, e.Key)
					}
				}
			}
			if len(pending) == 0 {
				return signing.KeyChange{}, api.Errorf(api.NotFound, "none is pending")
			}
			return roll.Approve(pending...)
		}, func(bool) { l.approve(sites, turn+1) })
	})
}

func (l *locksmith) change(site contact.Node, word func(signing.Roll) (signing.KeyChange, error), done func(saved bool)) {
	l.state(site, func(roll signing.Roll) (signing.Statement, error) {
		change, err := word(roll)
		if err != nil {
			return signing.Statement{}, err
		}
		return l.run.authority.State(signing.Claim{Keys: &change}), nil
	}, done)
}

// state reads a site's roll and sends what follows from it, until that is saved or refused.
func (l *locksmith) state(site contact.Node, sign func(signing.Roll) (signing.Statement, error), done func(saved bool)) {
	r, over := l.run, false
	end := func(err error) {
		if !over && api.KindOf(err) != api.Unavailable {
			over = true
			r.world.After(0, func() { done(err == nil) })
		}
	}
	var attempt func()
	attempt = func() {
		if over {
			return
		}
		r.world.After(stride, attempt)
		n := r.anyReplica()
		if n == nil {
			return
		}
		ground.Read(n.ground, administrator, func(view status.View) (signing.Roll, error) {
			charter := view.Ledger.Fleet().Charter
			member, _ := charter.Member(site)
			return signing.Read(r.authority.Public(), charter.Ground().Statements).Roll(member.Origin(), ledger.RollOf(view.Ledger, site).Statements), nil
		}, func(roll signing.Roll, err error) {
			if err != nil || over {
				return
			}
			statement, err := sign(roll)
			if err != nil {
				end(api.Errorf(api.Conflict, "%v", err))
				return
			}
			l.requests++
			n.ground.ChangeKeys(administrator, api.KeyChange{Statement: wire.Encode(statement), RequestID: fmt.Sprint("keys-", l.requests)}, func(told api.Amendment, err error) {
				r.world.Logger("lab").Info("changing keys", "changes", told.Changes, "error", err)
				end(err)
			})
		})
	}
	attempt()
}

// check has each thief, with every statement that the ground has, try what the ground would seal to its site.
func (l *locksmith) check() {
	if l == nil || l.run.vouched {
		return // a ground that has lost its ledger may have lost a revocation that reached no site
	}
	n := l.run.anyReplica()
	for _, stolen := range l.revoked {
		if n == nil {
			return
		}
		thief := keys.OpenRing(stolen.private, n.custody.Charter(), keys.Keeping{Own: stolen.own})
		thief.Learn(n.ring.All())
		sealed, _ := n.ring.Seal(stolen.private.Node, "secret", nil) // without a key it seals nothing
		_, err := thief.Unseal("secret", sealed)
		if err == nil || n.ring.Verify(stolen.private.Node, nil, thief.Sign(nil)) {
			l.run.findings = append(l.run.findings, score.Finding{Promise: score.Saved, Text: "the ground still trusts the stolen disk of " + stolen.own.Name})
		}
	}
}
