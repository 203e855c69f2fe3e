package cluster

import (
	"slices"

	"lodestar/internal/cluster/known"
	"lodestar/internal/cluster/site"
	"lodestar/internal/protocol/message"
)

// Reports take the crew's actions from the log. The keepers have a copy, from which a log that has lost them is filled again.

// keepDeeds has the keepers record the log's actions, before the crew is answered.
func (d *controls) keepDeeds(done func(error)) {
	d.recordDeeds(d.c.keeper.Site().Deeds.With(d.Crew()...), func() { done(nil) })
}

// confirmDeeds comes before the log drops an action that the ground has confirmed, and those before it.
func (d *controls) confirmDeeds(last uint64) {
	confirmed := d.Crew()[:1+slices.IndexFunc(d.Crew(), func(action message.CrewAction) bool { return action.ID == last })]
	for _, action := range confirmed {
		d.logged[action.ID] = true
	}
	if len(confirmed) > 0 {
		d.recordDeeds(d.c.keeper.Site().Deeds.With(confirmed...).Confirm(confirmed), func() {})
	}
}

func (d *controls) recordDeeds(deeds known.Deeds, done func()) {
	d.c.keeper.Record(known.Value{Site: &known.Site{Deeds: deeds}}, done)
}

// recallDeeds gives the log the actions that only the keepers have. The ground audits none twice.
func (d *controls) recallDeeds() {
	if !d.c.office.Established {
		return
	}
	for _, action := range d.c.keeper.Site().Deeds.Unconfirmed() {
		if !d.logged[action.ID] && !d.Awaits(nil, action.ID) {
			d.logged[action.ID] = true
			d.propose(site.Command{Crew: &action, Recalled: true}, func() {})
		}
	}
}
