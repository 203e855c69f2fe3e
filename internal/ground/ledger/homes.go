package ledger

import (
	"slices"

	"lodestar/internal/protocol/message"
)

// What the ground remembers of replicas' homes, for a cluster that loses its disks.

// vacated lists the machines whose data an app's replicas may have left, as far as the ground can tell.
// A retirement counts for every app, since the last report may be older than a home, or gone.
func (l *Ledger) vacated(s *Site, app string) message.Bitmap {
	machines := slices.Clone(s.Report.Vacated[app])
	for _, request := range slices.Concat(s.OneOffs, s.Retirements) {
		if request.Action == message.Retire {
			machines.Add(request.Machine)
		}
	}
	return machines
}

// noteRetirement comes before an answered one-off is dropped.
func noteRetirement(site *Site, answered uint64) {
	for _, request := range site.OneOffs {
		if request.ID == answered && request.Action == message.Retire && !slices.Contains(site.Report.Answers, answered) {
			others := slices.DeleteFunc(slices.Clone(site.Retirements), func(r message.Request) bool { return r.Machine == request.Machine })
			site.Retirements = append(others, request)
		}
	}
}

// dropRetirements forgets those that the last report accounts for: it lists their answers, or is of an epoch that was offered with them.
func (s *Site) dropRetirements() {
	handedBack := slices.ContainsFunc(s.Offers, func(offer Offer) bool { return s.Report.Epoch >= offer.Epoch.Epoch })
	s.Retirements = slices.DeleteFunc(slices.Clone(s.Retirements), func(r message.Request) bool { return handedBack || slices.Contains(s.Report.Answers, r.ID) })
}

// keptAtVouch is what stays of a site's last report.
func keptAtVouch(report message.Report) message.Report {
	return message.Report{Homes: report.Homes, Vacated: report.Vacated, OwnDisks: report.OwnDisks}
}
