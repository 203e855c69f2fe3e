package fleet

import (
	"slices"
	"time"

	"lodestar/internal/dtn/contact"
)

// A link may be dead for good while the plan still lists it, and both its ends are
// heard by other ways. Each booking would count on its next contact, and a route that
// takes no spare copies would never be used. So a sender notes since when a link has had
// nothing accepted, and its inventory tells the others. Notices go on being sent there,
// so the first contact that works ends this.

// failedContacts is how many must go unanswered. Fewer are only weather.
const failedContacts = 3

// unanswered is what this node has sent to a neighbour since its last signal.
type unanswered struct {
	// contacts counts each few hours of a long one as one.
	contacts int
	// first and latest are when a bundle of the first and of the latest of them should have arrived.
	first, latest time.Time
}

// Sent notes that a bundle which needs an answer has left for a neighbour.
func (s *Site) Sent(arrives time.Time) {
	u := &s.unanswered
	if u.contacts == 0 || u.latest.Sub(arrives) > RefreshGap { // the clock has been set back
		*u = unanswered{first: arrives}
	}
	if u.contacts < failedContacts && (u.latest.Before(s.Contact.Start) || arrives.Sub(u.latest) > 2*RefreshGap) {
		u.contacts, u.latest = u.contacts+1, arrives
	}
}

// Answered notes that a neighbour has signalled a further bundle.
func (s *Site) Answered() { s.unanswered = unanswered{} }

// FailingFor is how long a link has had nothing accepted, if that is more than weather explains.
func (f *Fleet) FailingFor(from, to *Site, now time.Time) time.Duration {
	if since, ok := from.failing[to.Node]; ok {
		return max(0, now.Sub(time.Unix(since, 0)))
	}
	if u := to.unanswered; from == f.Self && u.contacts == failedContacts && now.After(f.AnswerDue(to, u.latest)) {
		return now.Sub(u.first)
	}
	return 0
}

// hasSoundLink reports whether a link to a cluster has a contact to come, and is not known to fail.
func (f *Fleet) hasSoundLink(cluster *Site, now time.Time) bool {
	return slices.ContainsFunc(append(slices.Clip(cluster.Region.Relays), f.Ground), func(from *Site) bool {
		_, planned := f.NextContact(from, cluster, now)
		// Only the ground knows how its own links fare.
		return planned && (from != f.Ground || from == f.Self) && f.FailingFor(from, cluster, now) == 0
	})
}

// Failing gives, in Unix seconds, since when each of this node's failing links has had nothing accepted.
func (f *Fleet) Failing(now time.Time) (links map[contact.Node]int64) {
	for _, peer := range f.Neighbours {
		if peer != f.Ground && f.FailingFor(f.Self, peer, now) > 0 {
			if links == nil {
				links = map[contact.Node]int64{}
			}
			links[peer.Node] = peer.unanswered.first.Unix()
		}
	}
	return links
}
