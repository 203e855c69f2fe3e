package ground

import (
	"slices"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/content/release"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/platform/units"
	"lodestar/internal/protocol/message"
)

// spare is the room left for work that is not urgent, once the patches that are
// ordered have been made. short is set a little before none is left.
func (g *Ground) spare() (bytes int64, short bool) {
	room := g.config.Depot.Room()
	free, reserve := room.Free-g.planner.Unbuilt(), room.Reserve(release.MaxSize)
	if free < 4*reserve { // Only then is it worth looking at every pair.
		var largest int64
		for _, pair := range g.ledger.Touched(ledger.Change{}) {
			largest = max(largest, pair.Newest().Size)
		}
		reserve = room.Reserve(largest)
	}
	return free - reserve, free < reserve*5/4
}

// checkRoom refuses a deploy that would take the room held back for urgent ones. It only
// fails, so that another is asked, unless a second replica is short too. coming is the bytes that are not here yet.
func (g *Ground) checkRoom(submit ledger.Submit, coming int64, done func(ledger.Submit, error)) {
	submission := submit.Submission
	if submit.Refused != nil || submission.Action != api.Deploy || submission.EffectivePriority() == message.Urgent {
		done(submit, nil)
		return
	}
	// Its patch may be as large again.
	spare, _ := g.spare()
	if spare >= 2*coming || g.keeps(submission) {
		done(submit, nil)
		return
	}
	g.retention.tidy.Within(0)
	var others []api.Replica
	g.loop.Go(func() {
		if g.config.Accounts != nil {
			others = g.config.Accounts()
		}
	}, func() {
		if g.config.Accounts != nil && !slices.ContainsFunc(others, func(other api.Replica) bool { return other.Spare <= 2*coming }) {
			done(submit, api.Errorf(api.Unavailable, "ground replica %d is short of disk, so ask another", g.config.Index))
			return
		}
		submit.Refused = api.Errorf(api.OverQuota, "ground replica %d is short of disk: %s is left for deploys that are not urgent; free some, or remove apps that wait for a silent cluster",
			g.config.Index, units.Size(max(spare, 0)))
		done(submit, nil)
	})
}

func (g *Ground) keeps(submission api.Submission) bool {
	app := g.ledger.App(submission.App)
	return app != nil && !slices.ContainsFunc(submission.AllReleases(), func(id digest.Sum) bool { return !slices.Contains(app.Releases(), id) })
}
