package keeper

import (
	"maps"
	"slices"

	"lodestar/internal/cluster/known"
	"lodestar/internal/platform/lan"
)

// Node is what this keeper knows of another, or of itself.
type Node struct {
	Trust known.Trust
	// Stalled is true if its disk took no record when it was last asked.
	Stalled bool
	// Keys is its Config.Keys.
	Keys uint32
	// Hosted is its Config.Hosted.
	Hosted bool
	Runs   Runs
}

// Node is false for one that is out of reach, or runs a program with no keeper.
func (k *Keeper) Node(node lan.Peer) (Node, bool) {
	if p := k.peer(node); p != nil && p.speaks {
		return Node{Trust: p.trust, Stalled: p.stalled, Keys: p.keys, Hosted: p.hosted, Runs: p.runs}, true
	}
	return Node{}, false
}

// EntryBounds lists the Config.MostEntries of this controller, and of each that it has heard.
func (k *Keeper) EntryBounds() []int { return slices.Sorted(maps.Values(k.entryBounds)) }

func (k *Keeper) noteBound(node lan.Peer, mostEntries int) {
	if !node.Machine && k.entryBounds[node.Index] != mostEntries {
		k.entryBounds[node.Index] = mostEntries
		k.changed("")
	}
}

// InReach lists the nodes that can answer, controllers first.
func (k *Keeper) InReach() (nodes []lan.Peer) {
	for _, p := range k.peers {
		if p.speaks {
			nodes = append(nodes, p.node)
		}
	}
	return nodes
}

// Voterless reports whether this node neither is a voter nor has one in reach.
func (k *Keeper) Voterless() bool {
	return !slices.ContainsFunc(k.Seats().All(), func(voter int) bool { return k.peer(lan.Replica(voter)) != nil })
}

// AllVoterless reports whether every keeper in reach said so too, when it last answered.
func (k *Keeper) AllVoterless() bool {
	return k.Voterless() && !slices.ContainsFunc(wantedPeers(k), func(p *peer) bool { return !p.voterless })
}

// remembers reports whether a node is in reach, with a disk that is not empty.
func (k *Keeper) remembers(peer lan.Peer) bool {
	node, ok := k.Node(peer)
	return ok && node.Trust != known.Empty
}

func (k *Keeper) hears() (voters []int) {
	for _, holder := range k.Seats().All() {
		if k.remembers(lan.Replica(holder)) {
			voters = append(voters, holder)
		}
	}
	return voters
}

// Outnumbered reports whether some node in reach, when it last spoke, heard more voters
// with a disk that this one cannot reach than there are on this side.
func (k *Keeper) Outnumbered() bool {
	return slices.ContainsFunc(k.peers, func(p *peer) bool {
		beyond := slices.DeleteFunc(slices.Clone(p.hears), func(voter int) bool { return k.peer(lan.Replica(voter)) != nil })
		return len(beyond) > len(k.hears())
	})
}

// Forgotten reports whether no keeper that has its disk is in reach. What other nodes
// hold dates from when they were dropped, and may be of any age.
func (k *Keeper) Forgotten() bool {
	return len(k.site.Rosters) == 0 || !slices.ContainsFunc(k.site.Rosters[0].Members(), k.remembers)
}

// Quorums reports whether those in reach are enough to look, and to record.
func (k *Keeper) Quorums() (read, write bool) {
	reached := k.judge(k.expected)
	return reached >= looked, reached == recorded
}

// expected is the answer that a node would give now, if any.
func (k *Keeper) expected(peer lan.Peer) (known.Answer, bool) {
	node, ok := k.Node(peer)
	return known.Answer{Trust: node.Trust, Stored: !node.Stalled, Hosted: node.Hosted}, ok
}

// Invite makes some nodes catch up, so that a roster can name them and need not wait.
// Where nobody knows of any roster there is nothing to catch up on. They must still
// store that they are whole first, or a power cut would leave a roster of empty disks.
func (k *Keeper) Invite(guests []lan.Peer) {
	if !slices.Equal(guests, k.guests) {
		k.guests = guests
		k.startOver()
	}
}

func (k *Keeper) propose(roster known.Roster) known.Roster {
	roster.Number, roster.ID, roster.Done = k.site.Newest().Number+1, k.loop.Rand().Uint64()|1, false
	return roster
}

func rosterValue(roster known.Roster) known.Value {
	return known.Value{Site: &known.Site{Rosters: []known.Roster{roster}}}
}

// Change moves every value to another roster. Until that is done, an asking needs
// its quorums in both, so nothing that was recorded under the old one is missed.
func (k *Keeper) Change(roster known.Roster, done func()) {
	roster = k.propose(roster)
	record := func(done func()) {
		k.wait(&waiter{goal: recorded, news: rosterValue(roster), strict: true, done: done})
	}
	record(func() {
		roster.Done = true
		record(done)
	})
}

// Moment marks the sessions that exist now, for a later Declaration.
func (k *Keeper) Moment() uint64 { return k.sessions }

// Declaration starts a roster without a look, so whatever only the silent
// keepers know is given up.
type Declaration struct {
	Roster known.Roster
	// News must bound what is given up, unless a person answers for it.
	News known.Value
	// Since, unless 0, demands a write quorum of every roster that counts, from
	// sessions as old as that Moment. They hold whatever was recorded since, and
	// once they have stored the declaration the rest can neither look nor record.
	Since uint64
	// Number, unless 0, ends the choices that only the silent keepers know. It takes effect
	// once the declaration is made, since the rest may go on if that fails.
	Number uint64

	made bool
}

// Fences reports whether the sessions as old as a Moment could make a Declaration.
func (k *Keeper) Fences(since uint64, also ...known.Roster) bool {
	return k.fences(k.site.Merge(known.Site{Rosters: also}).Rosters, since, k.expected)
}

func (k *Keeper) fences(rosters []known.Roster, since uint64, answer func(lan.Peer) (known.Answer, bool)) bool {
	return !slices.ContainsFunc(rosters, func(roster known.Roster) bool {
		return !roster.Count(func(node lan.Peer) (known.Answer, bool) {
			if p := k.peer(node); p == nil || p.session > since {
				return known.Answer{}, false
			}
			return answer(node)
		}).Stored()
	})
}

// Declare makes a declaration, and says whether enough nodes stored it.
func (k *Keeper) Declare(d Declaration, done func(made bool)) {
	d.News.Declared = k.site.Declared
	k.merge(d.News, nil)
	d.Roster = k.propose(d.Roster)
	k.startOver()
	k.wait(&waiter{goal: recorded, news: rosterValue(d.Roster), declaration: &d, done: func() { done(d.made) }})
}

// Restate is a declaration where nobody knows of any roster, and so there is none to fence.
func (k *Keeper) Restate(number uint64, news known.Value) {
	news.Declared = k.site.Declared
	k.merge(news, nil)
	k.merge(k.value().Declare(number, false), nil)
}

// conclude ends the declarations, once all in reach have answered.
func (k *Keeper) conclude(a *asking) {
	for _, w := range k.waiting {
		d := w.declaration
		if d == nil || d.Roster.Compare(k.site.Newest()) != 0 || !k.fences([]known.Roster{d.Roster}, k.sessions, a.answer) {
			continue
		}
		d.made = d.Since == 0 || k.fences(k.site.Rosters[:len(k.site.Rosters)-1], d.Since, a.answer)
		if d.made {
			d.Roster.Done = true
			value := k.value()
			value.Site = new(k.site.Merge(*rosterValue(d.Roster).Site))
			if d.Number != 0 {
				value = value.Declare(d.Number, d.Since == 0)
			}
			k.merge(value, nil)
			k.assure(a, true)
		}
	}
	k.finish(func(w *waiter) bool { return w.declaration != nil })
}
