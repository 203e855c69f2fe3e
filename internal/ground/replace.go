package ground

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"lodestar/api"
	"lodestar/internal/ground/amend"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/replica"
	"lodestar/internal/platform/seating"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// reseating is an admin's change of the ground's computers.
type reseating struct {
	// address is where its computer is, or empty for none.
	address string
	// summary is for the audit log.
	summary string
	// needed reports whether it has yet to be made. check and propose take the number of the computer at the address.
	needed  func(seating.View) (bool, error)
	check   func(number int, others []api.Replica) error
	propose func(number int, done func(error))
}

// ReplaceReplica gives a replica's place to the computer at an address. It answers once that is sure to happen.
func (g *Ground) ReplaceReplica(caller api.Caller, input api.Replacement, done func(api.Amendment, error)) {
	member, place := g.config.Seating, 0
	address, err := normalAddress(input.Address)
	if err != nil {
		g.loop.Post(func() { done(api.Amendment{}, err) })
		return
	}
	g.reseat(caller, ledger.NewRequest(caller, input.RequestID, input), done, reseating{
		address: address, summary: fmt.Sprintf("replace ground/%d by the computer at %s", input.Replica, address),
		needed: func(view seating.View) (bool, error) {
			place = view.Place(input.Replica)
			return g.needsReplacing(view, input.Replica, address)
		},
		check: func(number int, others []api.Replica) error {
			if err := member.CheckReplace(place, number, address); err != nil || g.config.Accounts == nil {
				return err
			}
			accounts := append(slices.Clip(others), g.Health())
			return g.checkLeaving(input.Replica, member.MayRun(place), accounts)
		},
		propose: func(number int, done func(error)) { member.Replace(place, number, address, done) },
	})
}

func (g *Ground) needsReplacing(view seating.View, number int, address string) (bool, error) {
	holder, held := g.holderAt(view, address)
	switch replica := view.Place(number) >= 0; {
	case held && (holder == number || !replica):
		return false, nil
	case held:
		return false, fmt.Errorf("%s is ground/%d, which is a replica already", address, holder)
	case !replica:
		return false, fmt.Errorf("ground/%d is not a replica; `lodestar replicas` lists them, and `lodestar replicas standby` moves the standby", number)
	}
	return true, nil
}

func (g *Ground) holderAt(view seating.View, address string) (number int, found bool) {
	for number := range seating.Computers {
		if view.Place(number) >= 0 && g.config.Seating.IsAt(number, address) {
			return number, true
		}
	}
	return 0, false
}

// checkLeaving takes a replica that may run, and gave no account, to have the only copy of whatever the others lack.
func (g *Ground) checkLeaving(leaving int, mayRun bool, accounts []api.Replica) error {
	slow := mayRun && !slices.ContainsFunc(accounts, func(r api.Replica) bool { return r.Index == leaving })
	if slow {
		accounts = append(accounts, api.Replica{Index: leaving, Phase: replica.Running.String()})
	}
	err := cmp.Or(g.checkStranded(leaving, accounts), checkCopies(leaving, accounts))
	if slow && err != nil && !errors.Is(err, seating.ErrBusy) { // it may just have been stopped
		return fmt.Errorf("%w: %w", seating.ErrBusy, err)
	}
	return err
}

// checkStranded keeps a running replica while it is the last whose address a neighbour knows. One that can only call out would never find the others.
func (g *Ground) checkStranded(leaving int, accounts []api.Replica) error {
	fleet, view, known := g.ledger.Fleet(), g.computers(), uint64(math.MaxUint64)
	for _, address := range view.Held() {
		if address != view.Addresses[leaving] {
			known = min(known, fleet.Listed[address])
		}
	}
	stranded := g.config.Node.NeighboursBefore(known)
	if len(stranded) == 0 || !slices.ContainsFunc(accounts, func(r api.Replica) bool { return r.Index == leaving && r.Phase == replica.Running.String() }) {
		return nil
	}
	return fmt.Errorf("%s has confirmed the address of no other replica, and could not call the ground again; wait until `lodestar contacts behind` no longer lists it, "+
		"or if the ground can call it, stop ground/%d first", fleet.Name(stranded[0]), leaving)
}

// checkCopies keeps a running replica until both the others have said that they lack no more releases than it does,
// and no fetched file or logbook.
func checkCopies(leaving int, accounts []api.Replica) error {
	running := slices.DeleteFunc(accounts, func(r api.Replica) bool { return r.Phase != replica.Running.String() })
	own := slices.IndexFunc(running, func(r api.Replica) bool { return r.Index == leaving })
	if own < 0 {
		return nil
	}
	if len(running) < lan.Replicas {
		return fmt.Errorf("%w: a replica has not said whether it has every release", seating.ErrBusy)
	}
	for _, other := range running {
		if other.Lacking > running[own].Lacking || other.Index != leaving && (other.LackingFiles > 0 || other.LackingLogbooks) {
			return fmt.Errorf("%w: ground/%d has yet to copy %s", seating.ErrBusy, other.Index, other.Lacks())
		}
	}
	return nil
}

// SetStandby adds, moves or removes the standby.
func (g *Ground) SetStandby(caller api.Caller, input api.NewStandby, done func(api.Amendment, error)) {
	member, change := g.config.Seating, reseating{summary: "the ground has no standby"}
	if input.Address != "" {
		var err error
		if change.address, err = normalAddress(input.Address); err != nil {
			g.loop.Post(func() { done(api.Amendment{}, err) })
			return
		}
		change.summary = "the ground's standby is at " + change.address
	}
	change.needed = func(view seating.View) (bool, error) { return !member.IsAt(view.Standby(), change.address), nil }
	change.check = func(number int, _ []api.Replica) error {
		if standby := g.computers().Standby(); number != standby {
			return fmt.Errorf("the computer at %s is ground/%d, and the standby must be ground/%d, which has no place", change.address, number, standby)
		}
		return member.CheckIdle()
	}
	change.propose = func(_ int, done func(error)) { member.SetStandby(change.address, done) }
	g.reseat(caller, ledger.NewRequest(caller, input.RequestID, input), done, change)
}

func normalAddress(text string) (string, error) {
	var address spec.Address
	if err := address.UnmarshalText([]byte(text)); err != nil {
		return "", api.Errorf(api.Invalid, "%s", api.Excerpt(err.Error()))
	}
	return address.String(), nil
}

// reseat audits a change before it makes it, since this replica may be the one that leaves.
func (g *Ground) reseat(caller api.Caller, request ledger.Request, done func(api.Amendment, error), change reseating) {
	fail := func(err error) { done(api.Amendment{}, g.seatingError(err)) }
	g.read(func(err error) {
		view, needed := g.computers(), false
		if err == nil {
			needed, err = g.checkReseating(caller, view, change)
		}
		if !needed {
			earlier, _ := g.ledger.Answered(request)
			if earlier.Amended == nil {
				earlier.Amended = &api.Amendment{Changes: []string{}, Warnings: []string{}}
			}
			earlier.Amended.Applied = len(earlier.Amended.Changes) > 0
			done(*earlier.Amended, g.seatingError(err))
			return
		}
		g.identify(view, change.address, func(number int, others []api.Replica, err error) {
			// What was checked holds only of the Seating that it was checked against.
			stale := func() bool { return g.computers().Stamp != view.Stamp }
			if stale() {
				err = seating.ErrBusy
			} else if err == nil {
				err = change.check(number, others)
			}
			if err != nil {
				fail(err)
				return
			}
			g.remark(caller, request, change.summary, func(told api.Amendment, err error) {
				switch {
				case err != nil:
					fail(err)
				case stale():
					fail(seating.ErrBusy)
				default:
					change.propose(number, func(err error) { done(told, g.seatingError(err)) })
				}
			})
		})
	})
}

func (g *Ground) checkReseating(caller api.Caller, view seating.View, change reseating) (needed bool, _ error) {
	switch refusal := caller.CheckAdmin(); {
	case refusal != nil:
		return false, refusal
	case g.config.Seating == nil:
		return false, errors.New("this ground's computers have no addresses")
	case view.Handover != nil:
		return false, seating.ErrBusy
	}
	return change.needed(view)
}

func (g *Ground) remark(caller api.Caller, request ledger.Request, text string, done func(api.Amendment, error)) {
	g.amend(caller, request, false, done, func() drafter {
		return func(fleet spec.Fleet, charter message.Charter) (amend.Draft, error) {
			return amend.Remark(fleet, charter, text), nil
		}
	})
}

// identify finds the number of the computer at an address, and the other replicas' accounts. No address stands for the standby.
func (g *Ground) identify(view seating.View, text string, done func(number int, others []api.Replica, err error)) {
	var others []api.Replica
	var err error
	number := view.Standby()
	known := text == "" || g.config.Seating.IsAt(number, text)
	g.loop.Go(func() {
		var address spec.Address
		if !known && address.UnmarshalText([]byte(text)) == nil {
			number, err = g.config.Identify(address)
			if _, worded := errors.AsType[*api.Error](err); err != nil && !worded {
				err = fmt.Errorf("no computer of this ground answers at %s; list it in the fleet file, run init, and install and start it first: %w", text, err)
			}
		}
		if g.config.Accounts != nil && err == nil {
			others = g.config.Accounts()
		}
	}, func() { done(number, others, err) })
}

func (g *Ground) seatingError(err error) error {
	switch _, worded := errors.AsType[*api.Error](err); {
	case err == nil || worded:
		return err
	case errors.Is(err, seating.ErrBusy), errors.Is(err, replica.ErrUnavailable), errors.Is(err, replica.ErrUnknown):
		return g.unavailable(err)
	}
	return api.Errorf(api.Conflict, "%v", err)
}
