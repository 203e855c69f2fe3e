package amend

import (
	"slices"
	"time"

	"lodestar/api"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/protocol/spec"
)

// mixedEpochs is the last epoch of a plan that was merged from files with different ones.
// No contact begins that early, so a file that counts from it is no edit of the plan.
var mixedEpochs = contact.Dawn

// ReadPlan parses a plan file. If no epoch is given, its relative times count
// from the last plan's, provided that it is an edit of that plan. A file that has
// no start in common with it could mean either epoch, and is refused.
func ReadPlan(input api.NewPlan, fleet spec.Fleet, old *contact.Plan, last time.Time) (plan *contact.Plan, epoch time.Time, err error) {
	epoch = input.Epoch
	if epoch.IsZero() {
		epoch = last
	}
	file, err := contact.ParseFor(fleet.Nodes(), input.Name, input.File, epoch)
	plan = file.Plan
	if err != nil {
		return nil, epoch, api.Errorf(api.Invalid, "%v", err)
	}
	if input.Merge && !epoch.Equal(last) {
		return plan, mixedEpochs, nil
	}
	if !input.Epoch.IsZero() {
		return plan, epoch, nil
	}
	if !file.Relative || sharesAStart(old, plan) {
		return plan, epoch, nil
	}
	later, err := contact.ParseFor(fleet.Nodes(), input.Name, input.File, epoch.Add(time.Second))
	if err == nil && slices.Equal(later.Schedule().Contacts, plan.Schedule().Contacts) {
		return plan, epoch, nil // only its ranges are relative
	}
	if last.Equal(mixedEpochs) {
		return nil, epoch, api.Errorf(api.Invalid, "%s has relative times, and the plan is merged from files with different epochs; say what they count from with --epoch", input.Name)
	}
	return nil, epoch, api.Errorf(api.Invalid, "%s has relative times, and is no edit of the present plan; say what they count from with --epoch (the last was %s)", input.Name, stamp(last))
}

func sharesAStart(old, plan *contact.Plan) bool {
	starts := make([]int64, 0, len(old.Schedule().Contacts))
	for _, c := range old.Schedule().Contacts {
		starts = append(starts, c.Start.UnixMilli())
	}
	slices.Sort(starts)
	return slices.ContainsFunc(plan.Schedule().Contacts, func(c contact.Contact) bool {
		_, shared := slices.BinarySearch(starts, c.Start.UnixMilli())
		return shared && !c.Start.Equal(contact.Dawn)
	})
}
