package custody

import (
	"time"

	"lodestar/internal/content/digest"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/fleet"
	"lodestar/internal/dtn/pieces"
	"lodestar/internal/dtn/schedule"
	"lodestar/internal/dtn/span"
	"lodestar/internal/protocol/message"
)

// Guess is a patch for one cluster that is not made yet.
type Guess struct {
	Cluster  contact.Node
	Priority message.Priority
	Bytes    int64
	App      string
	// Release is its target, and Changed the length of the chunks that its base lacks. The planner judges its effort by them.
	Release digest.Sum
	Changed int64
	// Among is how many guesses its deploy has in all, if only some are quoted at once. The rest crowd a carrier too.
	Among int
}

// Quote gives, for each guess, the outlook of its app's shipped patches and that
// one. Guesses are for different pairs and are booked together, once in each
// region. Those of one app and size are taken to be one patch. Where much
// work waits they are fitted into the standing bookings, and then name no delays.
func (n *Node) Quote(guesses []Guess) []schedule.Outlook {
	outlooks, extras := make([]schedule.Outlook, len(guesses)), guessedJobs(n.fleet, guesses, n.links.Now())
	byRegion := map[*fleet.Region][]*fleet.Job{}
	for i, extra := range extras {
		if extra == nil {
			outlooks[i].Bytes = guesses[i].Bytes
		} else {
			byRegion[extra.Cluster.Region] = append(byRegion[extra.Cluster.Region], extra)
		}
	}
	waiting := 0
	for r := range byRegion {
		waiting += r.Jobs()
	}
	weight := 1.0
	if len(guesses) > 0 {
		weight = max(float64(guesses[0].Among)/float64(len(guesses)), 1)
	}
	crowd := fleet.NewCrowd(n.fleet, extras, weight, n.links.Now())
	withGuesses := func(in *schedule.Input) *schedule.Input {
		in.Crowd = crowd
		return in
	}
	booked := map[*fleet.Region]*schedule.Booking{}
	for i, extra := range extras {
		if extra == nil {
			continue
		}
		var delays []schedule.Delay
		r := extra.Cluster.Region
		switch {
		case booked[r] != nil:
		case waiting > n.fleet.Bounds.Crowded:
			booked[r] = schedule.Insert(withGuesses(n.input(r, extra.Cluster)), n.recentBooking(r, true), byRegion[r])
		default:
			before := n.recentBooking(r, false)
			booked[r] = schedule.Book(withGuesses(n.input(r)), byRegion[r])
			delays = booked[r].DelaysSince(before, byRegion[r])
		}
		outlooks[i] = booked[r].Outlook(extra.Cluster, append(extra.Cluster.JobsOf(extra.App), extra))
		outlooks[i].Delays = delays
	}
	return outlooks
}

// guessedJobs has a job for each guess, or nil if the fleet lacks its cluster.
func guessedJobs(f *fleet.Fleet, guesses []Guess, now time.Time) []*fleet.Job {
	type content struct {
		app  string
		size int64
	}
	jobs, patches := make([]*fleet.Job, len(guesses)), map[content]*pieces.Patch{}
	for i, guess := range guesses {
		cluster := f.Sites[guess.Cluster]
		if cluster == nil {
			continue
		}
		size := min(max(guess.Bytes, 0), message.MaxPatchSize)
		same := content{guess.App, size}
		if patches[same] == nil {
			patches[same] = &pieces.Patch{Size: size, Count: message.PieceCount(size), Held: span.Whole(message.PieceCount(size))}
		}
		jobs[i] = &fleet.Job{Cluster: cluster, App: guess.App, Priority: guess.Priority, Since: now, Patches: []*pieces.Patch{patches[same]}}
		if shipped := cluster.JobsOf(guess.App); len(shipped) > 0 {
			jobs[i].Team = shipped[0].Team
		}
	}
	return jobs
}
