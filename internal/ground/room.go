package ground

import (
	"math"
	"slices"
	"time"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/platform/loop"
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

// checkRoom holds off a deploy that would take the room held back for urgent ones, here or on all the
// others that answer. That is the ground's trouble and may pass, so it is no refusal. coming is the bytes that are not here yet.
// crowded is called first if no other replica would save the deploy either.
func (g *Ground) checkRoom(submit ledger.Submit, coming int64, crowded func(), done func(error)) {
	submission := submit.Submission
	if submit.Refused != nil || submission.Action != api.Deploy || submission.IsUrgent() {
		done(nil)
		return
	}
	if !lacksRoom(g, coming) && g.spareElsewhere() > 2*coming || g.keeps(submission) {
		done(nil)
		return
	}
	g.config.Depot.MakeRoom(submission.Uploads(), func() { judgeRoom(g, coming, crowded, done) })
}

// lacksRoom allows for a patch that is as large again.
func lacksRoom(g *Ground, coming int64) bool {
	spare, _ := g.spare()
	return spare < 2*coming
}

// judgeRoom ends checkRoom, by what the others say now.
func judgeRoom(g *Ground, coming int64, crowded func(), done func(error)) {
	here := lacksRoom(g, coming)
	var short []int
	var others []api.Replica
	if here {
		g.prospects.stock.shed()
		g.retention.tidy.Within(0)
		short = append(short, g.number())
	}
	g.loop.Go(func() {
		if g.config.Accounts != nil {
			others = g.config.Accounts()
		}
	}, func() {
		for _, other := range others {
			if other.DiskSize > 0 && other.Spare <= 2*coming {
				short = append(short, other.Index)
			}
		}
		if len(short) > 0 {
			g.planner.Shed()
		}
		switch slices.Sort(short); {
		case len(short) > 1:
			crowded()
			done(api.Errorf(api.Unavailable, "ground replicas %d and %d are short of disk, and keep the rest for urgent deploys; free some, or remove apps that wait for a silent cluster, and then repeat this", short[0], short[1]))
		case here:
			done(api.Errorf(api.Unavailable, "ground replica %d is short of disk, so ask another", g.number()))
		case len(short) == 1 && len(others) == 1:
			crowded()
			done(api.Errorf(api.Unavailable, "one ground replica does not answer, and replica %d is short of disk and keeps the rest for urgent deploys; start the one or free some of the other's, and then repeat this", short[0]))
		default:
			done(nil)
		}
	})
}

// peerRoom is what another replica last said of its disk.
type peerRoom struct {
	// spare is none if it was short. freeHere is what this replica had free at the time.
	spare, freeHere int64
	known           bool
	heard           time.Duration
}

func (g *Ground) roomOf(other api.Replica) peerRoom {
	room := peerRoom{freeHere: g.config.Depot.Room().Free, known: other.DiskSize > 0, heard: g.loop.Elapsed()}
	if !other.Short {
		room.spare = other.Spare
	}
	return room
}

// spareElsewhere is the spare room for a second copy: that of the roomiest other replica that still answers.
// Whatever this replica has stored since it heard from one is taken to have been copied there.
func (g *Ground) spareElsewhere() int64 {
	var latest time.Duration
	for _, peer := range g.peers {
		latest = max(latest, peer.room.heard)
	}
	var spares []int64
	for _, peer := range g.peers {
		if room := peer.room; room.known && latest-room.heard < loop.Wall(g.loop, accountMemory/3) {
			spares = append(spares, room.spare-max(room.freeHere-g.config.Depot.Room().Free, 0))
		}
	}
	if len(spares) == 0 {
		return math.MaxInt64
	}
	return slices.Max(spares)
}

// spareOnTwo is the room for what clusters send, which must be stored here and on another replica.
func (g *Ground) spareOnTwo() int64 {
	here, _ := g.spare()
	return min(here, g.spareElsewhere())
}

func (g *Ground) keeps(submission api.Submission) bool {
	app := g.ledger.App(submission.App)
	return app != nil && !slices.ContainsFunc(submission.AllReleases(), func(id digest.Sum) bool { return !g.ledger.Keeps(app, id) })
}
