package ground

import (
	"slices"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/platform/lan"
)

// spare is the room left for work that is not urgent, once the patches that are
// ordered have been made. short is set a little before none is left.
func (g *Ground) spare() (bytes int64, short bool) {
	room := g.config.Depot.Room()
	free, reserve := room.Free-g.planner.Unbuilt(), room.Reserve(g.ledger.LargestSeen())
	if free < 4*reserve { // Only then is it worth looking at every app.
		reserve = room.Reserve(g.ledger.Largest())
	}
	return free - reserve, free < reserve*5/4
}

// checkRoom holds off a deploy that would take the room held back for urgent ones, here or on both the
// others. That is the ground's trouble and may pass, so it is no refusal. coming is the bytes that are not here yet.
// crowded is called first if no other replica would save the deploy either.
func (g *Ground) checkRoom(submit ledger.Submit, coming int64, crowded func(), done func(error)) {
	submission := submit.Submission
	if submit.Refused != nil || submission.Action != api.Deploy || submission.IsUrgent() {
		done(nil)
		return
	}
	// Its patch may be as large again.
	spare, _ := g.spare()
	here := spare < 2*coming
	if !here && g.shortPeers() < lan.Replicas-1 || g.keeps(submission) {
		done(nil)
		return
	}
	var short []int
	if here {
		g.retention.tidy.Within(0)
		short = append(short, g.number())
	}
	g.loop.Go(func() {
		if g.config.Accounts == nil {
			return
		}
		for _, other := range g.config.Accounts() {
			if other.DiskSize > 0 && other.Spare <= 2*coming {
				short = append(short, other.Index)
			}
		}
	}, func() {
		switch slices.Sort(short); {
		case len(short) > 1:
			crowded()
			done(api.Errorf(api.Unavailable, "ground replicas %d and %d are short of disk, and keep the rest for urgent deploys; free some, or remove apps that wait for a silent cluster, and then repeat this", short[0], short[1]))
		case here:
			done(api.Errorf(api.Unavailable, "ground replica %d is short of disk, so ask another", g.number()))
		default:
			done(nil)
		}
	})
}

// shortPeers counts the other replicas that were short of disk when last heard.
func (g *Ground) shortPeers() (count int) {
	for _, peer := range g.peers {
		if peer.short {
			count++
		}
	}
	return count
}

func (g *Ground) keeps(submission api.Submission) bool {
	app := g.ledger.App(submission.App)
	return app != nil && !slices.ContainsFunc(submission.AllReleases(), func(id digest.Sum) bool { return !g.ledger.Keeps(app, id) })
}
