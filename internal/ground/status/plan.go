package status

import (
	"slices"
	"time"

	"lodestar/api"
	"lodestar/internal/dtn/contact"
)

// repeatsShown is how much is written out of a lab's plan, which may repeat more often than a file can say.
const repeatsShown = 30 * 24 * time.Hour

// PlanFile is the plan in force, for the links that the caller may see.
func (v View) PlanFile(query api.PlanQuery) (api.PlanFile, error) {
	fleet := v.Ledger.Fleet()
	site, known := fleet.Spec.Nodes()[query.Site]
	if query.Site != "" && (!known || !v.seesSite(query.Site)) {
		return api.PlanFile{}, api.Errorf(api.NotFound, "there is no site named %q", query.Site)
	}
	// After a restore, the node may have a newer plan from the sites.
	plan := v.Network.Plan().Planned()
	if v.Network.Charter().Version < fleet.Charter.Version {
		var err error
		if plan, err = contact.Decode(fleet.Charter.Plan); err != nil {
			return api.PlanFile{}, err
		}
	}
	plan = plan.Only(slices.DeleteFunc(plan.Links(), func(l contact.Link) bool {
		return !v.seesLink(l) || known && l.From != site && l.To != site
	}))
	seen := plan.Schedule()
	if seen.Period > 0 && seen.Period < contact.LeastPeriod {
		seen.Contacts, seen.Period = slices.Collect(Windows(plan, v.now, v.now.Add(repeatsShown))), 0
	}
	var text string
	if charter := fleet.Charter; charter.Version < v.Ledger.Reformed() || charter.InheritsPlan() {
		text = "# No plan has been applied since a restore or vouching. The sites may have a newer one.\n"
	}
	copied := contact.CopyOf(seen.Contacts, known)
	if query.Format == "csv" {
		return api.PlanFile{Text: text + string(seen.CSV(v.name, copied))}, nil
	}
	return api.PlanFile{Text: text + string(seen.Text(copied))}, nil
}
