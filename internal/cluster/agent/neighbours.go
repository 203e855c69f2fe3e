package agent

import (
	"slices"
	"time"

	"lodestar/internal/cluster/known"
	"lodestar/internal/content/digest"
)

// With no controller in reach, a machine asks others whether an app has gone on without it. The keepers among them
// can rule that out, unless the controllers make a write quorum by themselves. Then every machine must say what it has run.

// sameMoment is how far apart, in wall time, two machines may notice that one leader has gone.
const sameMoment = 5 * time.Second

// Account is what a machine tells another of an app. Release 3.0 sends and reads only the App.
type Account struct {
	known.App
	// Witness is nil from an agent that has been frozen or restarted since a leader last spoke to it.
	Witness *Witness `cbor:"629,keyasint,omitempty"`
}

// Witness is what one run of an agent has seen. Its disk may be an old copy, so it cannot speak for any earlier time.
type Witness struct {
	// Up is how long it has run, and Unled how long without a leader.
	Up    time.Duration `cbor:"1,keyasint"`
	Unled time.Duration `cbor:"2,keyasint"`
	// Generation is the newest of which it was given an instance or a hook. Version is what it is to run, or 0.
	Generation uint64       `cbor:"3,keyasint,omitempty"`
	Version    digest.Short `cbor:"4,keyasint,omitempty"`
}

// Known answers another machine.
func (a *Agent) Known(app string) Account {
	account := Account{App: a.keeper.App(app)}
	if !a.unbroken() {
		return account
	}
	account.Witness = &Witness{Up: a.loop.Elapsed() - a.started, Unled: a.unled()}
	if s := a.slots[app]; s != nil {
		account.Witness.Generation, account.Witness.Version = s.Generation, s.status().Version
	}
	return account
}

func (a *Agent) unled() time.Duration {
	if a.led() {
		return 0
	}
	return a.loop.Elapsed() - a.ledUntil
}

// noteLed comes before any session's role changes.
func (a *Agent) noteLed() {
	if a.led() {
		a.ledUntil = a.loop.Elapsed()
	}
}

// machines is how many the cluster may have.
func (a *Agent) machines() int {
	site := a.keeper.Site()
	return max(a.config.Machines, site.Size.Machines, len(site.Newest().Machines))
}

// askNeighbours adds what they know to heardOf, and says whether nothing else can have happened.
func (s *slot) askNeighbours(done func(enough bool)) {
	a, roster := s.agent, s.agent.keeper.Site().Newest()
	asked, maySkip := slices.Clone(roster.Machines), roster.WriteQuorum()-len(roster.Controllers)-1
	counts := func(account Account) bool { return account.Begun.Generation > 0 }
	if maySkip < 0 {
		asked, maySkip, counts = nil, 0, s.sawNothingNewer
		for index := range a.machines() {
			asked = append(asked, index)
		}
	}
	asked = slices.DeleteFunc(asked, func(index int) bool { return index == a.config.Machine })
	a.config.AskMachines(asked, s.app, func(accounts []Account) {
		unheard := len(asked)
		for _, account := range accounts {
			s.heardOf = s.heardOf.Merge(account.App)
			if counts(account) {
				unheard--
			}
		}
		done(unheard <= maySkip)
	})
}

// sawNothingNewer reports whether a machine lost its leader no later than this one, has run since before that, and was given nothing else.
// A leader that went on without this machine may have removed the app or moved its replica, which the other need not have been told.
func (s *slot) sawNothingNewer(account Account) bool {
	w, unled := account.Witness, s.agent.unled()
	if w == nil || w.Up < unled || w.Unled < unled-s.agent.wall(sameMoment) {
		return false
	}
	return w.Generation <= s.Generation && (w.Version == 0 || w.Version == s.Version.ID)
}
