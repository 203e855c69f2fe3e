package message

import (
	"cmp"

	"lodestar/internal/dtn/contact"
)

// A restored ground has its backup's plan, and must send a charter before it can hear
// that the sites have a newer one. So it marks that plan as inherited from the backup's
// charter. A node whose plan is of a later charter keeps it, and sends it back.

// PlanAsOf is the last version of the charter at which its plan is known to have been the newest.
func (c Charter) PlanAsOf() uint64 {
	if c.PlanVersion != 0 {
		return c.PlanVersion
	}
	return cmp.Or(contact.InheritedFrom(c.Plan), c.Version)
}

// InheritsPlan reports whether the sites may have a newer plan than the charter's.
func (c Charter) InheritsPlan() bool { return contact.InheritedFrom(c.Plan) != 0 }

// InheritedPlan is the plan for a later charter that does not know it to be the newest.
func (c Charter) InheritedPlan() []byte { return contact.Inherit(c.Plan, c.PlanAsOf()) }

// WithNewerPlan is the charter with another's plan, if its own is inherited and that one is newer.
func (c Charter) WithNewerPlan(other Charter) Charter {
	if c.InheritsPlan() && other.PlanAsOf() > c.PlanAsOf() {
		c.Plan = other.InheritedPlan()
	}
	return c
}
