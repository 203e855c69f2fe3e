package status

import (
	"time"

	"lodestar/api"
	"lodestar/internal/dtn/contact"
)

// repeatsShown is how much of a repeating plan is written out.
const repeatsShown = 30 * 24 * time.Hour

// PlanFile is the plan in force, for the links that the caller may see.
func (v View) PlanFile() (api.PlanFile, error) {
	plan, err := contact.Decode(v.Ledger.Fleet().Charter.Plan)
	if err != nil {
		return api.PlanFile{}, err
	}
	// After a restore, the node may have a newer plan from the sites.
	if v.Network.Charter().Version >= v.Ledger.Fleet().Charter.Version {
		plan = v.Network.Plan()
	}
	from, until := contact.Dawn, contact.Forever
	if plan.Schedule().Period > 0 {
		from, until = v.now, v.now.Add(repeatsShown)
	}
	var seen contact.Schedule
	for c := range Windows(plan, from, until) {
		if v.seesLink(c.Link()) {
			seen.Contacts = append(seen.Contacts, c)
		}
	}
	for _, l := range plan.Schedule().Metered {
		if v.seesLink(l) {
			seen.Metered = append(seen.Metered, l)
		}
	}
	text := string(seen.Text())
	if charter := v.Ledger.Fleet().Charter; charter.Version < v.Ledger.Reformed() || charter.InheritsPlan() {
		text = "# No plan has been applied since a restore or vouching. The sites may have a newer one.\n" + text
	}
	return api.PlanFile{Text: text}, nil
}
