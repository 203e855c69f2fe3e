package fleet

import (
	"cmp"
	"slices"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/link"
	"lodestar/internal/dtn/pieces"
	"lodestar/internal/protocol/message"
)

// Due is what one job has yet to get to its site. A carrier serves the least first.
type Due struct {
	Priority message.Priority
	Bytes    int64
}

// Compare orders them as a carrier does.
func (d Due) Compare(e Due) int {
	return cmp.Or(cmp.Compare(d.Priority, e.Priority), cmp.Compare(d.Bytes, e.Bytes))
}

// DueOf is a job's.
func DueOf(f *Fleet, j *Job) Due {
	due := Due{Priority: j.Priority}
	for _, p := range j.Patches {
		due.Bytes += pieces.Bytes(p.Size, f.Lacks(j.Cluster, p))
	}
	return due
}

// CarrierOf is the one with a rate that a link's work takes now, if any: that of its best bearer
// which has not failed, or else of its contacts.
func CarrierOf(f *Fleet, from, to *Site) (contact.Carrier, bool) {
	c := f.Plan.Carriers()[contact.Link{From: from.Node, To: to.Node}]
	for _, b := range f.Plan.Bearers(from.Node, to.Node) {
		if way, _ := WayOf(from.Ways[to.Node], b.Name); way.State == link.Up || way.State == link.Unknown {
			c = b.Carrier
			break
		}
	}
	return c, c.Rate > 0 && c.Hub == from.Node
}

// together is how close the starts of two sites' next contacts must be for their work to count as rivals.
const together = 10 * time.Minute

// Crowd is the work that waits for each carrier, at one moment. It never changes, so it may be read off the loop.
type Crowd struct {
	lines map[line][]placed
	// of has the line that each site's work is in.
	of map[contact.Link]line
}

// line names the sites that are on a carrier at about the same time.
type line struct {
	carrier string
	opens   time.Duration
}

// placed is some work, and the bytes of all up to and including it.
type placed struct {
	Due
	sum int64
}

// NewCrowd counts the jobs of every site that is on a carrier, and some extra ones that each stand for weight. It is nil if no site is.
func NewCrowd(f *Fleet, extra []*Job, weight float64, now time.Time) *Crowd {
	if !f.Plan.HasCarriers() {
		return nil
	}
	c := &Crowd{lines: map[line][]placed{}, of: map[contact.Link]line{}}
	more := map[*Site][]*Job{}
	for _, j := range extra {
		if j != nil {
			more[j.Cluster] = append(more[j.Cluster], j)
		}
	}
	for _, site := range f.Clusters {
		for _, node := range f.Plan.CarrierHubs(site.Node) {
			if hub := f.Sites[node]; hub != nil {
				c.add(f, hub, site, site.Jobs, 1, now)
				c.add(f, hub, site, more[site], weight, now)
			}
		}
	}
	for _, all := range c.lines {
		slices.SortFunc(all, func(a, b placed) int { return a.Compare(b.Due) })
		var sum int64
		for i := range all {
			sum += all[i].sum
			all[i].sum = sum
		}
	}
	return c
}

func (c *Crowd) add(f *Fleet, hub, site *Site, jobs []*Job, weight float64, now time.Time) {
	carrier, carried := CarrierOf(f, hub, site)
	if !carried {
		return
	}
	next, ahead := f.NextContact(hub, site, now)
	if !ahead {
		return
	}
	l := line{carrier.Name, Later(next.Start, now).Sub(now).Round(together)}
	c.of[contact.Link{From: hub.Node, To: site.Node}] = l
	for _, j := range jobs {
		due := DueOf(f, j)
		c.lines[l] = append(c.lines[l], placed{due, int64(weight * float64(due.Bytes))})
	}
}

// Ahead is the bytes that a link's carrier sends before some work. Equal work may go in any order, so all the rest of it counts.
func (c *Crowd) Ahead(way contact.Link, due Due) int64 {
	if c == nil {
		return 0
	}
	all := c.lines[c.of[way]]
	after, _ := slices.BinarySearchFunc(all, due, func(p placed, due Due) int { return cmp.Or(p.Compare(due), -1) })
	if after == 0 {
		return 0
	}
	if all[after-1].Due == due {
		return all[after-1].sum - due.Bytes
	}
	return all[after-1].sum
}
