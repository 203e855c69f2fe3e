package amend

import (
	"reflect"
	"slices"

	"lodestar/api"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/message"
)

// compareBearers notes what changes of a site's bearers, and gives those that stay their grants.
func (d *Draft) compareBearers(was, is message.Member) {
	if !slices.Equal(was.Public, is.Public) {
		d.change("%s: public addresses %v, from %v", is.Name, is.Public, was.Public)
	}
	changes := len(d.Changes)
	for i := range is.Bearers {
		b := &is.Bearers[i]
		at := slices.IndexFunc(was.Bearers, func(old contact.Bearer) bool { return old.Name == b.Name })
		if b.Grants = nil; at < 0 {
			d.change("%s: add bearer %s, to %s", is.Name, b.Name, d.name(b.Hub))
		} else if b.Grants = was.Bearers[at].Grants; !reflect.DeepEqual(*b, was.Bearers[at]) {
			d.change("%s: change bearer %s", is.Name, b.Name)
		}
	}
	for _, old := range was.Bearers {
		if !slices.ContainsFunc(is.Bearers, func(b contact.Bearer) bool { return b.Name == old.Name }) {
			d.change("%s: remove bearer %s", is.Name, old.Name)
		}
	}
	if len(d.Changes) == changes && !reflect.DeepEqual(was.Bearers, is.Bearers) {
		d.change("%s: reorder its bearers", is.Name)
	}
}

// checkBearerLevels refuses a bearer that some node on its way would not know of.
func (d *Draft) checkBearerLevels() error {
	ground, levels := d.Charter.Ground(), map[contact.Node]level.Level{}
	relayed := ground.Level
	for _, member := range d.Charter.Members {
		if levels[member.Node] = member.Level; member.Role == message.Relay {
			relayed = min(relayed, member.Level)
		}
	}
	for _, b := range d.Charter.Bearers() {
		switch {
		case !hasBearers(min(levels[b.Site], ground.Level)):
			return api.Errorf(api.Conflict, "bearer %s needs the ground and %s at level %v; see `lodestar upgrade`", b.Name, d.name(b.Site), level.Top)
		case b.Hub != ground.Node && !hasBearers(relayed):
			return api.Errorf(api.Conflict, "bearer %s of %s leads to a relay, and needs every relay at level %v; see `lodestar upgrade`", b.Name, d.name(b.Site), level.Top)
		}
	}
	return nil
}
