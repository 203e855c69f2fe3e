package amend

import (
	"cmp"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/fleet"
	"lodestar/internal/platform/units"
	"lodestar/internal/protocol/message"
)

// carriersOf lists those that a site takes.
func carriersOf(member message.Member) (all []contact.Carrier) {
	if member.Carrier.Name != "" {
		all = append(all, member.Carrier)
	}
	for _, b := range member.Bearers {
		if b.Carrier.Name != "" {
			all = append(all, b.Carrier)
		}
	}
	return all
}

// compareCarriers notes each change of a carrier's terms once, however many sites take it.
func compareCarriers(d *Draft, old message.Charter, facts Facts, now time.Time) error {
	was, used := map[string]contact.Carrier{}, map[string]int64{}
	for _, member := range old.Members {
		for _, c := range carriersOf(member) {
			was[c.Name] = c
		}
		for _, b := range member.Bearers {
			_, bytes := fleet.Count(b, facts.wayOf(b), now)
			used[b.Carrier.Name] += bytes
		}
	}
	seen := map[string]bool{}
	for _, member := range d.Charter.Members {
		for _, c := range carriersOf(member) {
			before, known := was[c.Name]
			if seen[c.Name] {
				continue
			}
			seen[c.Name] = true
			if c == before {
				continue
			}
			if !known {
				d.change("add carrier %s, from %s: %s", c.Name, d.name(c.Hub), termsOf(c))
				continue
			}
			d.change("carrier %s: %s, from %s", c.Name, termsOf(c), termsOf(before))
			if c.Budget.Bytes > 0 && c.Budget.Daily != before.Budget.Daily && used[c.Name] > 0 {
				d.warn("the count of %s starts again, and leaves out the %s that it has used this %s", c.Name, units.Size(used[c.Name]), before.Budget.Unit())
			}
		}
	}
	return nil
}

func termsOf(c contact.Carrier) (text string) {
	if c.Rate > 0 {
		text = units.Size(c.Rate).String() + "/s"
	}
	if c.Budget.Bytes > 0 && text != "" {
		text += " and "
	}
	if c.Budget.Bytes > 0 {
		text += units.Size(c.Budget.Bytes).String() + "/" + c.Budget.Unit()
	}
	return cmp.Or(text, "no limit")
}

// ownTerms is a bearer without what follows from its carrier's terms.
func ownTerms(b contact.Bearer) contact.Bearer {
	if b.Pooled() {
		b.Budget = contact.Budget{}
	}
	b.Carrier = contact.Carrier{Name: b.Carrier.Name}
	return b
}
