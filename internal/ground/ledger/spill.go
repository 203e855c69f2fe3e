package ledger

import (
	"iter"
	"slices"
	"time"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/message"
)

// Generations pile up while a cluster is silent, or while each of them fails. One
// that nobody can still need gives up its release, and then its place in the
// pair. It stays in the history, from where a report can bring it back.

const (
	// A superseded step is recent until so many seconds, or steps, have followed.
	recentSeconds, recentSteps = 2 * 24 * 60 * 60, 64
	// recentReleases is how many of the recent steps keep their releases.
	recentReleases = 16
	// mostInFlight replaces both counts while a cluster is in contact. Any step
	// that is on its way may then turn out to be its last good one.
	mostInFlight = 256
	batchSeconds = 4 * 60 * 60
)

// LongAbsence is how long a cluster is out of contact before it counts as silent.
const LongAbsence = recentSeconds * time.Second

// Spilled sums up the steps that have left a pair for the disk, though they are after its first.
type Spilled struct {
	// Newest is the last generation to have left.
	Newest uint64 `cbor:"1,keyasint"`
	// Unsettled is at most the first of them that lacks an outcome, or zero if none does.
	Unsettled uint64 `cbor:"2,keyasint,omitempty"`
	// Pinned counts those without an outcome whose releases a cluster keeps while they wait.
	Pinned int64 `cbor:"3,keyasint,omitempty"`
	// Restorable is the last of them that bears on a rollback. So a deploy,
	// which names its rollback target, need not read those above it.
	Restorable uint64 `cbor:"4,keyasint,omitempty"`
}

// recent reports whether the step at an index is among the latest, and was superseded lately.
func (p *Pair) recent(i, latest int) bool {
	return i == len(p.Steps)-1 || i >= len(p.Steps)-latest && p.Newest().Saved-p.Steps[i+1].Saved <= recentSeconds
}

func (s Step) pinned() bool {
	mayWait := s.NotBefore != 0 || s.Needs || s.gated()
	return !s.Settled() && (mayWait || s.Hotfix != nil && s.Origin != 0)
}

// lasting marks the steps that bear on a decision however old they are.
func (p *Pair) lasting() []bool {
	lasting := make([]bool, len(p.Steps))
	needed, reported, now := p.Needed(), p.Reported().Generation, p.Newest().Saved
	var ready, removal, settled bool
	best := message.Bulk
	for i, step := range slices.Backward(p.Steps) {
		waits := step.HeldBack() || step.NotBefore > now
		switch {
		case len(needed) > 0 && needed[len(needed)-1].Generation == step.Generation:
			lasting[i], needed = true, needed[:len(needed)-1]
		case i >= len(p.Steps)-recent, step.Generation == reported, step.Removes() && !removal:
			lasting[i] = true
		case step.Settled():
			lasting[i] = !settled || step.Outcome.State == message.Running || step.Outcome.State == message.Removed
		default:
			// It may be let go first, lends its priority, or deletes data before any later one runs.
			lasting[i] = !ready || step.Priority < best || step.Purge
		}
		ready, removal, settled = ready || !waits, removal || step.Removes(), settled || step.Settled()
		best = min(best, step.Priority)
	}
	return lasting
}

// Heard is the Unix time since which the pair has waited for a word from its cluster.
func (p *Pair) Heard() (since int64) {
	if p.site.Moment != nil {
		since = p.site.Moment.Received
	}
	if p.Spilled.Unsettled != 0 {
		return max(since, p.Steps[0].Saved)
	}
	for _, step := range p.Steps {
		if !step.Settled() {
			return max(since, step.Saved)
		}
	}
	return p.Newest().Saved
}

// Silent reports whether it had waited long when the newest step was saved.
func (p *Pair) Silent() bool { return p.Newest().Saved-p.Heard() > recentSeconds }

// BatchEnd is the Unix time at which the batch of a step that was saved at another closes.
func BatchEnd(saved int64) int64 { return saved - saved%batchSeconds + batchSeconds }

// EndsBatch reports whether the step at an index was followed in a later batch, and lately.
// A silent cluster is sent patches from each of these to the next.
func (p *Pair) EndsBatch(i int) bool {
	return i < len(p.Steps)-1 && p.Steps[i+1].Saved >= BatchEnd(p.Steps[i].Saved) && p.Newest().Saved-p.Steps[i+1].Saved <= 3*batchSeconds
}

// spill bounds what the pair holds. Its share of the quota stays the same,
// since a cluster that is not heard may have received everything.
func (p *Pair) spill(silent bool) {
	if len(p.Steps) <= recent || p.site.RelayOrGround {
		return
	}
	lasting, kept := p.lasting(), make(map[digest.Short]bool, len(p.Steps))
	for _, release := range p.Newest().Keep {
		kept[release] = true
	}
	var lastDeploy uint64
	for i := len(p.Steps) - 1; i >= 0 && lastDeploy == 0; i-- {
		if p.Steps[i].Action == api.Deploy {
			lastDeploy = p.Steps[i].Generation
		}
	}
	steps := make([]Step, 0, len(p.Steps))
	for i, step := range p.Steps {
		stays := lasting[i] || !step.Settled() && (p.EndsBatch(i) || !silent && p.recent(i, mostInFlight))
		if stays || p.recent(i, recentReleases) && !step.Settled() {
			kept[step.Release.Short()] = true
		}
		if stays || p.recent(i, recentSteps) {
			steps = append(steps, step)
			continue
		}
		p.Spilled.Newest = max(p.Spilled.Newest, step.Generation)
		if step.Generation >= lastDeploy || p.bearsOnRollback(step) {
			p.Spilled.Restorable = max(p.Spilled.Restorable, step.Generation)
		}
		if !step.Settled() && (p.Spilled.Unsettled == 0 || step.Generation < p.Spilled.Unsettled) {
			p.Spilled.Unsettled = step.Generation
		}
		if step.pinned() {
			p.Spilled.Pinned++
		}
	}
	p.Steps = steps

	named := p.named()
	holdings := p.Holdings[:0]
	for _, holding := range p.Holdings {
		if short := holding.Release.Short(); !holding.Present() && !kept[short] && !p.inUse(holding.Release) {
			holding.Gone = true
			if !named[short] {
				holding.Release = digest.Sum{}
			}
		}
		if last := len(holdings) - 1; last >= 0 && holding.Release.IsZero() && holdings[last].Release.IsZero() {
			holdings[last].Size, holdings[last].Added = max(holdings[last].Size, holding.Size), holdings[last].Added+holding.Added
			continue
		}
		holdings = append(holdings, holding)
	}
	p.Holdings = holdings
}

// unspill brings back the steps that the latest report may settle, and counts
// those of their releases that the cluster has.
func (u *update) unspill(pair *Pair) {
	spilled, reported := &pair.Spilled, pair.Reported().Generation
	if spilled.Unsettled == 0 || reported < spilled.Unsettled {
		return
	}
	var back []Step
	for step := range scan[Step](u.state, stepsOf(pair.Cluster, pair.App), newestFirst(min(reported, spilled.Newest))) {
		if step.Generation < spilled.Unsettled {
			break
		}
		if step.Settled() || pair.step(step.Generation) != nil {
			continue
		}
		back = append(back, step)
		if step.pinned() {
			spilled.Pinned--
		}
		if _, held := pair.Holding(step.Release); !held && slices.Contains(pair.site.Report.Held, step.Release.Short()) {
			// It goes first, so that it is never the base against which the next is measured.
			pair.Holdings = slices.Insert(pair.Holdings, 0, Holding{Release: step.Release, Size: step.Size, Added: step.Size, Gone: true})
		}
	}
	pair.Steps = append(back, pair.Steps...)
	slices.SortFunc(pair.Steps, func(a, b Step) int { return a.compare(b.Generation) })
	spilled.Unsettled = reported + 1
	if reported >= spilled.Newest {
		spilled.Unsettled, spilled.Pinned = 0, 0
	}
}

// reclaim takes back the releases that a cluster proves to have, if the ground has kept them for another.
func (u *update) reclaim(pair *Pair) {
	for i, holding := range pair.Holdings {
		if holding.Gone && holding.Whole && u.Keeps(u.apps[pair.App], holding.Release) {
			pair.Holdings[i].Gone = false
		}
	}
}

// FollowsGap reports whether steps may have left the pair just before the one at an index.
func (p *Pair) FollowsGap(i int) bool {
	return p.Spilled.Newest != 0 && (i == 0 || p.Steps[i-1].Generation < p.Spilled.Newest)
}

// awaits reports whether a report may yet settle one of the pair's generations, be it spilled.
func (p *Pair) awaits(generation uint64) bool {
	return p.step(generation) != nil || p.Spilled.Unsettled != 0 && p.Spilled.Unsettled <= generation && generation <= p.Spilled.Newest
}

// bearsOnRollback is false for a step that is held or not yet due, and never ran, and for
// a failed deploy of a release that the cluster does not keep. App.Failures has that.
func (p *Pair) bearsOnRollback(step Step) bool {
	switch {
	case step.Removes():
		return true
	case step.Outcome.State == message.Failed:
		holding, _ := p.Holding(step.Release)
		return step.Action != api.Deploy || step.Release == p.Steps[0].Release || holding.Present()
	}
	return !step.HeldBack() && step.NotBefore <= p.Newest().Saved || step.ran()
}

// ReleasesAbove yields a pair's generations that are above a number, newest first, with their releases.
// It goes back as far as the first of Steps, and has the spilled ones too.
func (l *Ledger) ReleasesAbove(cluster, app string, above uint64) iter.Seq2[uint64, digest.Sum] {
	return func(yield func(uint64, digest.Sum) bool) {
		pair := l.Pair(cluster, app)
		if pair == nil {
			return
		}
		for step := range l.past(pair) {
			if step.Generation <= above || !yield(step.Generation, step.Release) || step.Generation <= pair.Steps[0].Generation {
				return
			}
		}
	}
}
