package link

import (
	"slices"
	"time"

	"lodestar/internal/dtn/contact"
)

// standby is a bearer, seen as one that may rest. It rests while a better bearer does its work. Both ends can see that of a better bearer to the
// same hub. Only the site sees one to another hub, so its calls say whether the standby rests.
type standby struct{ *peer }

// standbyCheck is how often a resting bearer is tried.
const standbyCheck = 2 * time.Hour

// shouldRest reports whether a bearer is to be silent but for its checks.
func (p standby) shouldRest() bool {
	switch {
	case !p.terms.Standby || p.summoned():
		return false
	case slices.ContainsFunc(p.trunk.bearers[:slices.Index(p.trunk.bearers, p.peer)], (*peer).promising):
		return true
	case !p.isSite():
		return !p.toldAwake && len(p.betterElsewhere()) > 0
	}
	return slices.ContainsFunc(p.betterElsewhere(), func(terms contact.Bearer) bool {
		better := p.ownBearer(terms)
		return better != nil && better.promising() && p.isCoveredBy(better)
	})
}

// betterElsewhere lists the site's better bearers that call other hubs.
func (p standby) betterElsewhere() (better []contact.Bearer) {
	for _, terms := range p.Layer.plan.BearersOf(p.terms.Site) {
		if terms.Name == p.terms.Name {
			break
		}
		if terms.Hub != p.terms.Hub {
			better = append(better, terms)
		}
	}
	return better
}

// ownBearer finds one by which this node calls a hub. It may be nil.
func (l *Layer) ownBearer(terms contact.Bearer) *peer { return l.trunk(terms.Hub).bearer(terms.ID()) }

// isCoveredBy reports whether a bearer to another hub takes all the work that the standby
// would. That hub cannot summon it for the rest, so it must otherwise stay awake.
func (p standby) isCoveredBy(better *peer) bool {
	period, used := p.account.Period, p.account.used()
	room := p.terms.Left(period, used)
	if p.terms.Budget.Bytes == 0 {
		room = better.terms.Budget.Bytes / 10
	}
	granted := slices.ContainsFunc(p.terms.Grants, func(g contact.Grant) bool { return g.Period == period && used < g.Until })
	return !granted && better.terms.CarriesAllOf(p.terms) && better.terms.Left(better.account.Period, better.account.used()) >= room
}

// setResting stops a standby's calls, or has it prove itself again.
func (p standby) setResting(resting bool) {
	if resting == p.standsBy {
		return
	}
	p.standsBy = resting
	switch {
	case !resting:
		p.up = p.up && p.loop.Elapsed()-p.path.proven < downAfter
		p.path.rouse()
	case p.isSite() && p.up && len(p.betterElsewhere()) > 0:
		p.path.rouse() // or its hub would take the silence for a failure
	}
}

// heardResting takes a site's word on its standby. One of release 3.1 never says that it rests.
func (p standby) heardResting(resting bool) {
	if p.terms.Standby && !p.isSite() && p.toldAwake == resting {
		p.toldAwake = !resting
		p.trunk.reviewSoon()
	}
}

// reviewOtherHubs passes a change of this trunk's bearers on to the site's standbys that call other hubs.
func (t *trunk) reviewOtherHubs() {
	for _, terms := range t.plan.BearersOf(t.self) {
		if !terms.Standby || terms.Hub == t.node {
			continue
		}
		if p := t.ownBearer(terms); p != nil && (standby{p}).shouldRest() != p.standsBy {
			p.trunk.reviewSoon()
		}
	}
}
