package ledger

import (
	"iter"
	"slices"
	"strings"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/ground/ledger/ahead"
	"lodestar/internal/protocol/spec"
)

// SendingAhead is the command that adds some builds of an app, or withdraws them.
type SendingAhead struct {
	App string `cbor:"1,keyasint"`
	// Builds lack their times. In a withdrawal, the zero release stands for all.
	Builds   []ahead.Build `cbor:"2,keyasint,omitempty"`
	Withdraw bool          `cbor:"3,keyasint,omitempty"`
	SignedBy string        `cbor:"4,keyasint,omitempty"`
}

// BuildsAhead lists an app's, the oldest first.
func BuildsAhead(l *Ledger, app string) []ahead.Build { return ahead.Of(l.state, app) }

// AllBuildsAhead yields those of each app that has some.
func AllBuildsAhead(l *Ledger) iter.Seq2[string, []ahead.Build] { return ahead.All(l.state) }

// sendAhead leaves the caller's rights to the proposer. It checked them for these very clusters.
func sendAhead(u *update) (Result, api.AuditEntry) {
	sending := *u.SendingAhead
	entry, book := api.AuditEntry{Action: api.SendAheadAction, App: sending.App}, ahead.Open(u.tx, sending.App, u.Time)
	var details []string
	for _, build := range sending.Builds {
		detail := "release " + build.Release.Short().String()
		if build.Release.IsZero() {
			detail = "every build"
		}
		if sending.Withdraw {
			book.Withdraw(build.Release, build.Clusters...)
			detail = "withdrawing " + detail
		} else {
			build.Since = u.Time
			book.Add(withoutDeployed(u.Ledger, sending.App, build))
		}
		details = append(details, detail)
		for _, cluster := range build.Clusters {
			entry.Clusters = append(entry.Clusters, u.fleet.Name(cluster))
		}
	}
	if sending.SignedBy != "" {
		details = append(details, "signed by "+sending.SignedBy)
	}
	entry.Detail = strings.Join(details, ", ")
	if book.Save() {
		u.note(Change{App: sending.App})
	}
	return Result{}, entry
}

// withoutDeployed leaves out the clusters where a deploy of the release has overtaken the command.
func withoutDeployed(l *Ledger, app string, build ahead.Build) ahead.Build {
	build.Clusters = slices.DeleteFunc(slices.Clone(build.Clusters), func(cluster contact.Node) bool {
		pair := l.Pair(l.fleet.Name(cluster), app)
		return pair != nil && pair.Newest().Release == build.Release
	})
	return build
}

// endBuildsAhead drops those that a new generation has made needless.
func endBuildsAhead(u *update, app string, draft Draft) {
	book := ahead.Open(u.tx, app, u.Time)
	if draft.Generation.Spec.Rollout.SendAhead == spec.Never {
		book.Clear()
	}
	for _, pair := range draft.Pairs {
		switch step, cluster := pair.Newest(), u.fleet.Node(pair.Cluster); {
		case step.Removes():
			book.Withdraw(digest.Sum{}, cluster)
		case step.Action == api.Deploy:
			book.Deployed(step.Release, cluster)
		}
	}
	if book.Save() {
		u.note(Change{App: app})
	}
}
