package api

import "slices"

// WarningKind says why a submission may not do what was meant.
type WarningKind string

// The kinds of warning.
const (
	// WarnNoMachine and WarnFewMachines go by the machines, labels and runtimes that were last reported.
	WarnNoMachine   WarningKind = "no-machine"
	WarnFewMachines WarningKind = "too-few-machines"
	// WarnProcessor is of a release that is built for none of a cluster's machines. A dry run has it only if the ground has the release.
	WarnProcessor WarningKind = "wrong-processor"
	// WarnChart is of a Kubernetes release that sets one of the app's variables, or that a cluster's level cannot adapt.
	WarnChart WarningKind = "chart"
	// WarnOverride is of an override whose labels no cluster has.
	WarnOverride WarningKind = "override-unmatched"
	// WarnNeeded is of a removal or a rollback that takes away what another app uses.
	WarnNeeded WarningKind = "needed"
	// WarnLate is of a staged generation that cannot begin at its time.
	WarnLate WarningKind = "late"
	// WarnFrozen is of a generation that will wait for a freeze to end, or for its window.
	WarnFrozen WarningKind = "frozen"
	// WarnBlocked is of a wait whose end nobody can tell.
	WarnBlocked WarningKind = "blocked"
	// WarnNoRoute is of a silent relay, or of a plan whose contacts cannot bring the generation.
	WarnNoRoute WarningKind = "no-route"
	// WarnFailedBefore is of a return to a generation that is known to have failed.
	WarnFailedBefore WarningKind = "failed-before"
	// WarnFailedElsewhere is of a release, or a change to its settings, that has failed on another cluster.
	WarnFailedElsewhere WarningKind = "failed-elsewhere"
	// WarnReleaseStays is of a rollback that leaves, or may leave, the same release running.
	WarnReleaseStays WarningKind = "release-stays"
	// WarnAlsoUndone is of a cancellation that undoes, or may undo, an earlier deploy too.
	WarnAlsoUndone WarningKind = "also-undone"
	// WarnPurgeStays is of a rollback or a cancellation behind a purge, which it does not stop.
	WarnPurgeStays WarningKind = "purge-stays"
	// WarnUnsigned is of a dry run that would be refused for its signature, or of an unchanged app that lacks a good one.
	WarnUnsigned WarningKind = "unsigned"
	// WarnNoHotfix is of a cluster that gets only the second generation of a hotfix.
	WarnNoHotfix WarningKind = "no-hotfix"
	// WarnUnheard is of an app that is unchanged only as far as a restored ground knows.
	WarnUnheard WarningKind = "unheard"
)

// Warning is something that the ground knows at submission, and a cluster would take a round trip to report.
type Warning struct {
	Kind WarningKind `json:"kind"`
	// Clusters is empty for one that is about the spec itself.
	Clusters []string `json:"clusters,omitempty"`
	// App is the other app that it is about, if there is one and the caller may see it.
	App     string `json:"app,omitempty"`
	Message string `json:"message"`
	// FailedOn is the cluster of a WarnFailedElsewhere, if the caller may see it.
	FailedOn string `json:"failedOn,omitempty"`
}

// Warnings has each once, with all its clusters.
type Warnings []Warning

// Add notes that a warning holds for some clusters.
func (w *Warnings) Add(warning Warning, clusters ...string) {
	at := slices.IndexFunc(*w, func(known Warning) bool { return known.Kind == warning.Kind && known.Message == warning.Message })
	if at < 0 {
		at, *w = len(*w), append(*w, warning)
	}
	(*w)[at].Clusters = slices.Compact(append((*w)[at].Clusters, clusters...))
}
