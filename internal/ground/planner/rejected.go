package planner

import (
	"time"

	"lodestar/internal/content/digest"
	"lodestar/internal/dtn/contact"
)

// A cluster cannot always tell a bad patch from a passing fault, such as a full disk. So once it has
// rejected every way to a release, they are tried again: after firstSecondChance, and then
// four times as long each time, up to lastSecondChance. Each try costs the link those patches' bytes.
const firstSecondChance, lastSecondChance = 10 * time.Minute, 7 * 24 * time.Hour

// deadEnd is a release to which a cluster has rejected every patch.
type deadEnd struct {
	release digest.Short
	wait    time.Duration
	// due is when the patches are next tried, or zero while they are.
	due time.Duration
}

func (p *Planner) reject(node contact.Node, patches []digest.Short) {
	c := p.cluster(node)
	for _, patch := range patches {
		if !c.rejected[patch] {
			p.loop.Log().Error("a patch did not apply on a cluster; it will be sent the release another way", "node", node, "patch", patch)
			c.rejected[patch] = true
			for _, one := range c.pairs {
				p.replanNow(one)
			}
		}
	}
}

// awaitSecondChance is for a release whose last resort, a first install of whole chunks, has been rejected.
func (w *planning) awaitSecondChance(release digest.Short) {
	end, now := &w.pair.deadEnd, w.loop.Elapsed()
	if end.release != release {
		*end = deadEnd{release: release}
	}
	if end.due == 0 {
		end.wait = min(max(4*end.wait, firstSecondChance), lastSecondChance)
		end.due = now + end.wait
	}
	if now < end.due {
		w.reviewIn(end.due - now)
		return
	}
	end.due = 0
	for _, e := range w.byTarget[release] {
		delete(w.cluster.rejected, e.Patch.ID.Short())
	}
	w.reviewIn(0)
}
