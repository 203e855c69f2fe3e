package ledger

import (
	"math"
	"slices"
	"strconv"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/protocol/message"
)

// A site that is retired goes on running, and still has what it was sent. If the ground forgot that, then once the
// site was added again no saved deploy would arrive, and no later one would withdraw a purge that is staged there.

// retiredPrefix is followed by NODE/ for a shelvedSite, and by NODE/APP for each of its pairs.
const retiredPrefix = "retired/"

type shelvedSite struct {
	Site     *Site            `cbor:"1,keyasint"`
	Calendar message.Calendar `cbor:"2,keyasint,omitzero"`
	// Reformed is the ledger's at the time.
	Reformed uint64 `cbor:"3,keyasint,omitempty"`
}

func retiredKey(node contact.Node) string {
	return retiredPrefix + strconv.FormatUint(uint64(node), 10) + "/"
}

func (f *Fleet) mayReturn(node contact.Node) bool {
	return slices.ContainsFunc(f.Former, func(m message.Member) bool { return m.Node == node })
}

// shelvedAfter is the Shelved of a fleet that follows this one.
func (l *Ledger) shelvedAfter(next *Fleet) (nodes []contact.Node) {
	for _, former := range next.Former {
		if l.fleet != nil && (slices.Contains(l.fleet.Shelved, former.Node) || l.sites[l.fleet.Name(former.Node)] != nil) {
			nodes = append(nodes, former.Node)
		}
	}
	return nodes
}

// shelve stores a site that is being retired. Its one-offs are given up, with their files.
func (u *update) shelve(node contact.Node, site *Site) {
	u.clearShelf(node)
	record := *site
	record.OneOffs, record.Fetched = nil, nil
	u.put(retiredKey(node), shelvedSite{&record, site.frozen, u.meta.Reformed})
	for _, pair := range site.Pairs() {
		u.put(retiredKey(node)+pair.App, pair)
	}
}

func (u *update) clearShelf(node contact.Node) {
	var keys []string
	u.state.Scan(retiredKey(node), func(key string, _ []byte) bool {
		keys = append(keys, key)
		return true
	})
	for _, key := range keys {
		u.delete(key)
	}
}

// unshelve brings a site back as if it had only been out of contact. It returns the generations whose waves may have changed.
func (u *update) unshelve(node contact.Node) (rollouts []Rollout) {
	record, found := get[shelvedSite](u.state, retiredKey(node))
	if !found || u.sites[record.Site.Name] != nil {
		return nil
	}
	site, pairs := record.Site, slices.Collect(scan[Pair](u.state, retiredKey(node), "\x00"))
	kept := map[string][]digest.Sum{}
	for _, pair := range pairs {
		kept[pair.App] = u.Releases(u.apps[pair.App])
	}
	site.pairs, site.frozen, u.sites[site.Name] = map[string]*Pair{}, record.Calendar, site
	u.saveSite(site)
	if site.frozen.Version != 0 {
		u.put(calendarPrefix+site.Name, site.frozen)
	}
	for _, pair := range pairs {
		if !pair.outlives(kept[pair.App]) {
			continue
		}
		pair.Pages = pages{}
		u.savePair(&pair)
	}
	if record.Reformed != u.meta.Reformed {
		u.forgetReports(site)
	}
	for _, pair := range site.Pairs() {
		u.pauseCalledOff(pair)
		rollouts = append(rollouts, u.rejoinWaves(pair)...)
	}
	return rollouts
}

// outlives marks the releases that have expired meanwhile. It is false if the pair may yet need one of them.
func (p *Pair) outlives(kept []digest.Sum) bool {
	gone := func(release digest.Sum) bool { return !release.IsZero() && !slices.Contains(kept, release) }
	for i := range p.Holdings {
		p.Holdings[i].Gone = p.Holdings[i].Gone || gone(p.Holdings[i].Release)
	}
	return !gone(p.Newest().Release) && !slices.ContainsFunc(p.Steps, func(step Step) bool { return !step.Settled() && gone(step.Release) })
}

// pauseCalledOff leaves to an operator each step that may have been called off while no order could reach its site.
func (u *update) pauseCalledOff(pair *Pair) {
	for _, step := range slices.Clone(pair.Steps) {
		if !step.Settled() && !step.Paused && (step.Purge || u.calledOffElsewhere(pair, step)) {
			u.revise(pair, step.Generation, func(step *Step) { step.Paused, step.Wave.Gate = true, nil })
		}
	}
}

// calledOffElsewhere reports whether another cluster of a step's generation has had it paused, or been taken back since the pair's newest.
func (l *Ledger) calledOffElsewhere(pair *Pair, step Step) bool {
	generation, _ := l.Generation(pair.App, step.Generation)
	for later := range l.History(pair.App, math.MaxUint64) {
		if later.Number <= pair.Newest().Generation {
			break
		}
		if later.Action != api.Deploy && slices.ContainsFunc(later.Clusters, func(cluster string) bool { return among(generation.Clusters, cluster) }) {
			return true
		}
	}
	return slices.ContainsFunc(generation.Clusters, func(cluster string) bool {
		other, _ := l.Step(cluster, pair.App, step.Generation)
		return other.Paused || other.PauseMissed
	})
}

// rejoinWaves lets out each step whose wave has opened while its site was retired.
func (u *update) rejoinWaves(pair *Pair) (rollouts []Rollout) {
	for _, step := range slices.Clone(pair.Steps) {
		generation, _ := u.Generation(pair.App, step.Generation)
		if generation.Waves == nil || step.Settled() {
			continue
		}
		if step.Queued && generation.Waves.Of(pair.Cluster) <= generation.Waves.Open && u.WithdrawnBy(pair, step) == 0 {
			u.revise(pair, step.Generation, func(step *Step) { step.Queued, step.Wave.Gate = false, nil })
		}
		rollouts = append(rollouts, Rollout{pair.App, step.Generation})
	}
	return rollouts
}
