package ground

import (
	"fmt"
	"time"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/loop"
	"lodestar/internal/platform/replica"
)

// copyMemory is how long, in wall time, a copy is named after it last tried to join.
const copyMemory = time.Minute

// accountMemory, a wall time, lasts until a peer is next asked for its account.
const accountMemory = 15 * time.Second

// peerNews is what this replica has found out about each computer, outside the log.
type peerNews [lan.GroundComputers]struct {
	// differs is set if its ledger was last found unlike this one's.
	differs bool
	room    peerRoom
	// noLogbooks is as in its last account.
	noLogbooks bool
	// servesUntil ends the time for which it is taken to have a leader, as it last said.
	servesUntil time.Duration
	// copyHost is a second computer with its identity, until copyUntil.
	copyHost  string
	copyUntil time.Duration
}

// NoteCopy raises an alert for a computer that the LAN has kept out, because another already has its identity.
func (g *Ground) NoteCopy(index int, host string) {
	if index >= 0 && index < lan.GroundComputers {
		g.peers[index].copyHost, g.peers[index].copyUntil = host, g.loop.Elapsed()+loop.Wall(g.loop, copyMemory)
	}
}

func (g *Ground) copyOf(index int) string {
	if g.loop.Elapsed() >= g.peers[index].copyUntil {
		return ""
	}
	return g.peers[index].copyHost
}

// HearAccount takes another replica's. Its digest says something only if both have applied as much.
func (g *Ground) HearAccount(other api.Replica) {
	if other.Copy != "" {
		g.NoteCopy(other.Index, other.Copy)
	}
	if other.Index < 0 || other.Index >= lan.GroundComputers {
		return
	}
	peer := &g.peers[other.Index]
	peer.noLogbooks = other.NoLogbooks
	peer.room, peer.servesUntil = g.roomOf(other), 0
	if other.Short {
		g.planner.Shed()
	}
	if other.Healthy {
		peer.servesUntil = g.loop.Elapsed() + loop.Wall(g.loop, accountMemory)
	}
	if own := g.group.Status(); other.Digest != "" && other.Epoch == own.Epoch && other.Applied == own.Applied {
		g.digests.ask(func(mark ledger.Mark, digest string) {
			if mark == (ledger.Mark{Epoch: other.Epoch, Index: other.Applied}) {
				g.peers[other.Index].differs = other.Digest != digest
			}
		})
	}
}

func (g *Ground) peerAlerts(now time.Time) (alerts []api.Alert) {
	add := func(kind api.AlertKind, index int, text string) {
		alerts = append(alerts, api.Alert{Kind: kind, Subject: fmt.Sprintf("ground/%d", index), Since: now, Message: text})
	}
	var unlike []int
	for index, peer := range g.peers {
		if g.copyOf(index) != "" {
			add(api.ReplicaCopied, index, fmt.Sprintf("two computers have its identity; the one at %s is kept out", peer.copyHost))
		}
		// Any other trouble has this alert already.
		if place := g.computers().Place(index); (peer.noLogbooks || index == g.number() && g.logbooks.unopened) && place >= 0 && g.group.TroubleOf(place) == replica.Sound {
			add(api.ReplicaDown, index, api.Replica{NoLogbooks: true}.Describe())
		}
		if peer.differs {
			unlike = append(unlike, index)
		}
	}
	if len(unlike) > 1 {
		unlike = []int{g.number()}
	}
	for _, index := range unlike {
		add(api.ReplicaDiffers, index, "its ledger differs from another replica's; see `lodestar replicas` and docs/troubleshooting.md")
	}
	return append(alerts, g.seatingAlerts(now)...)
}
