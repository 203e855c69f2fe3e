package custody

import (
	"slices"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/message"
)

// Guess is a patch for one cluster that is not made yet.
type Guess struct {
	Cluster  contact.Node
	Priority message.Priority
	Bytes    int64
}

// Delay is how much later a job would arrive.
type Delay struct {
	Cluster contact.Node
	App     string
	By      time.Duration
}

// noticeableDelay is more than two bookings differ by merely from their age.
const noticeableDelay = 2 * time.Minute

// Quote gives, for each guess, the outlook of an app's shipped patches and that
// one. Guesses are for different clusters and are booked together, once in each
// region. Those of one size are taken to be one patch.
func (n *Node) Quote(app string, guesses []Guess) []Outlook {
	outlooks, extras := make([]Outlook, len(guesses)), make([]*job, len(guesses))
	patches, byRegion := map[int64]*patch{}, map[*region][]*job{}
	for i, guess := range guesses {
		cluster := n.sites[guess.Cluster]
		if cluster == nil {
			outlooks[i].Bytes = guess.Bytes
			continue
		}
		size := min(max(guess.Bytes, 0), message.MaxPatchSize)
		if patches[size] == nil {
			patches[size] = &patch{size: size, count: message.PieceCount(size), held: whole(message.PieceCount(size))}
		}
		extras[i] = &job{cluster: cluster, app: app, priority: guess.Priority, since: n.Now(), patches: []*patch{patches[size]}}
		if shipped := cluster.jobsOf(app); len(shipped) > 0 {
			extras[i].team = shipped[0].team
		}
		byRegion[cluster.region] = append(byRegion[cluster.region], extras[i])
	}
	booked := map[*region]*booking{}
	for i, extra := range extras {
		if extra == nil {
			continue
		}
		var delays []Delay
		r := extra.cluster.region
		if booked[r] == nil {
			before := n.recentBooking(r)
			booked[r] = n.book(r, byRegion[r])
			delays = booked[r].delaysSince(before, r, byRegion[r])
		}
		outlooks[i] = booked[r].outlook(extra.cluster, append(extra.cluster.jobsOf(app), extra))
		outlooks[i].Delays = delays
	}
	return outlooks
}

// delaysSince leaves out the jobs that the extra ones follow.
func (b *booking) delaysSince(before *booking, r *region, extras []*job) (delays []Delay) {
	for _, cluster := range r.clusters {
		own := slices.IndexFunc(extras, func(j *job) bool { return j.cluster == cluster })
		for _, j := range cluster.jobs {
			was, is := before.outcomes[j], b.outcomes[j]
			if was == nil || was.arrives == -never || is.arrives == never || own >= 0 && j.app == extras[own].app {
				continue
			}
			if by := b.time(is.arrives).Sub(before.time(was.arrives)); by > noticeableDelay {
				delays = append(delays, Delay{Cluster: cluster.Node, App: j.app, By: by.Round(time.Second)})
			}
		}
	}
	return delays
}
