package ground

import (
	"slices"
	"strings"

	"lodestar/api"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/ground/status"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// After a vouching, the ledger may describe another ground or an older fleet than
// this replica was installed with, until an admin next applies the fleet.

const elsewhereText = "this ground was restored at other addresses than the fleet knows, so it sends nothing; if it is no drill, run `lodestar fleet apply DIR --move-ground`"

const newerGroundText = "the clusters have heard a ground that was vouched for at a later time, and ignore this one; if no other ground is running, run `lodestar fleet apply DIR --move-ground`"

// rival says why this ground does not steer the fleet until an admin lets it take over, or is empty.
func (g *Ground) rival() string {
	if g.elsewhere() {
		return elsewhereText
	} else if g.ledger.Passing() != 0 {
		return newerGroundText
	}
	return ""
}

func (g *Ground) unconfirmed() bool {
	fleet := g.ledger.Fleet()
	return fleet != nil && fleet.AppliedIn < g.ledger.Reformed()
}

// elsewhere reports whether the ledger was restored on other computers. The
// ground that it came from may be running, and two would steer one fleet.
func (g *Ground) elsewhere() bool {
	fleet := g.ledger.Fleet()
	return g.maybeDrill() && len(g.computers().Held()) > 0 && len(fleet.Addresses()) > 0 && (!fleet.IsHome(g.computers().Held()) || g.outnumbered())
}

func (g *Ground) maybeDrill() bool {
	return g.unconfirmed() && (!g.ledger.VouchedAtHome() || g.outnumbered())
}

// outnumbered reports whether this ground has just one of the ledger's three addresses. The
// other two may be going on as the real ground, and have freed that computer since the backup.
func (g *Ground) outnumbered() bool {
	home, here := g.ledger.Fleet().Addresses(), g.computers().Addresses
	left := slices.DeleteFunc(slices.Clone(home), func(address string) bool { return slices.Contains(here[:], address) })
	return len(left) < len(home) && 2*len(left) > len(home)
}

func (g *Ground) moved() bool {
	return len(g.computers().Held()) > 0 && !g.maybeDrill() && !slices.Equal(g.ledger.Fleet().Addresses(), g.computers().Held())
}

// noteMove records the addresses of a ground that has moved with its disks. No admin need apply
// the fleet after that, and a drill on the computers that it left would count as the real ground.
func (g *Ground) noteMove() {
	if !g.moved() {
		return
	}
	fleet := g.ledger.Fleet()
	amendment := ledger.Amendment{Revision: fleet.Revision, Fleet: fleet.Spec, Remarks: fleet.Remarks, Summary: "the ground is at " + strings.Join(g.computers().Held(), ", ")}
	amendment.Home = g.computers().Held()
	g.propose(ledger.Command{Caller: new(api.Administrator(spec.GroundName)), Amend: &amendment}, func(uint64, error) {})
}

// behind reports whether the ledger's fleet may be out of date, as when this replica's files are newer,
// which may then trust a key that was replaced, or a site that was retired.
func (g *Ground) behind() bool {
	if !g.unconfirmed() {
		return false
	}
	fleet, history := g.ledger.Fleet(), g.config.History
	// Machines are added with no new files here, and a site gives up any beyond the count of a later charter.
	if g.ledger.Restored() && slices.ContainsFunc(fleet.Charter.Members, func(m message.Member) bool { return m.Machines > 0 }) {
		return true
	}
	if at := slices.Index(history, fleet.Charter.Fingerprint(fleet.Spec)); at >= 0 && at < len(history)-1 {
		return true
	}
	installed := keyVersions(g.config.Fleet)
	return slices.ContainsFunc(fleet.Charter.Members, func(member message.Member) bool {
		return installed[member.Node] > member.Keys.Version
	})
}

func keyVersions(fleet spec.Fleet) map[contact.Node]uint32 {
	versions := map[contact.Node]uint32{}
	for _, site := range fleet.Sites() {
		versions[site.Node] = site.KeyVersion
	}
	return versions
}

// checkConfirmed refuses what would spread, or seal secrets by, a fleet that may be out of date.
func (g *Ground) checkConfirmed() *api.Error {
	if g.behind() {
		return api.Errorf(api.Conflict, "the ground may have been restored to an older fleet than is installed; run `lodestar fleet apply` with the newest directory first")
	}
	if revoked := g.hasRevokedMember(); revoked && g.unconfirmed() {
		return api.Errorf(api.Conflict, "a site was revoked after the backup that the ground was restored from; run `lodestar fleet apply` first, which shuts it out again")
	} else if revoked {
		return api.Errorf(api.Unavailable, "a site was revoked after the backup that the ground was restored from, and is being shut out again")
	}
	return nil
}

// notice is what an admin has yet to do after a restore, or empty.
func (g *Ground) notice() string {
	if rival := g.rival(); rival != "" {
		return rival
	}
	if refusal := g.checkConfirmed(); refusal != nil {
		return refusal.Message
	}
	return ""
}

// warnUnheard is for the clusters where a file matches the backup. To send it anyway would run every hook and job again.
func warnUnheard(book *ledger.Ledger, difference *api.Difference) {
	const text = "it may run a later generation, which the ground lost at its restore or vouching; apply again once it has reported, or use `lodestar deploy`"
	for _, cluster := range difference.Targeted {
		if pair := book.Pair(cluster, difference.App); pair != nil && book.Unheard(pair, pair.Newest()) && !slices.Contains(difference.Differing, cluster) {
			difference.Warnings.Add(api.Warning{Kind: api.WarnUnheard, Message: text}, cluster)
			if book.MayLack(pair.Site()) {
				difference.Unheard = append(difference.Unheard, cluster)
			}
		}
	}
}

// addLostReleases has a file deployed again where its generation waits for a release that no replica has, as after a partial restore.
func addLostReleases(view status.View, difference *api.Difference) {
	lost := view.Lost()
	for _, cluster := range difference.Targeted {
		if pair := view.Ledger.Pair(cluster, difference.App); pair != nil && lost[pair.Newest().Release] && needsRelease(pair) {
			difference.Differing = append(difference.Differing, cluster)
		}
	}
	slices.Sort(difference.Differing)
	difference.Differing = slices.Compact(difference.Differing)
}

// needsRelease is true too of a generation that ran, once its cluster has lost the release.
func needsRelease(pair *ledger.Pair) bool {
	step := pair.Newest()
	holding, _ := pair.Holding(step.Release)
	return !step.Settled() || step.Outcome.State == message.Running && pair.Site().Moment != nil && !holding.Present()
}
