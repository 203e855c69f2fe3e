package api

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"lodestar/internal/protocol/message"
)

// The limits of one Change, which the ground decides as one command. A pair is an app on a cluster.
const (
	MaxChangeApps  = 2_000
	MaxChangePairs = 10_000
	// MaxGroup bounds the apps that begin and revert together. More than that only start in order.
	MaxGroup = 32
)

// MostChangePairs is MaxChangePairs in a fleet of some sites. One app on all of them always fits.
func MostChangePairs(sites int) int { return max(MaxChangePairs, sites) }

// Change saves several submissions, or none. Its deploys that are joined by needs arrive, start and revert together on each cluster.
type Change struct {
	// Members are in order, each after those that it needs. An app has at most one deploy, which is its first.
	Members []Member `json:"members,omitempty" cbor:"1,keyasint,omitempty"`
	// Undo takes the place of Members.
	Undo      *Undo  `json:"undo,omitempty" cbor:"2,keyasint,omitzero"`
	Message   string `json:"message,omitempty" cbor:"3,keyasint,omitempty"`
	RequestID string `json:"requestId,omitempty" cbor:"4,keyasint,omitempty"`
	DryRun    bool   `json:"dryRun,omitempty" cbor:"-"`
}

// Member is one submission of a Change.
type Member struct {
	Submission Submission `json:"submission" cbor:"1,keyasint"`
	// Described lists those of a deploy's needs that mean the app as it is wanted once the change is saved, whether or not it is a member.
	Described []string `json:"described,omitempty" cbor:"2,keyasint,omitempty"`
	// Sizes stand in, in a dry run, for releases that are not uploaded.
	Sizes []Sizes `json:"sizes,omitempty" cbor:"-"`
}

// Undo rolls back each app of a change, and removes those that it installed. A job with no schedule is not undone.
type Undo struct {
	Change uint64 `json:"change" cbor:"1,keyasint"`
	// Targets default to all of the change's.
	Targets  Targets           `json:"targets,omitzero" cbor:"2,keyasint,omitzero"`
	Priority *message.Priority `json:"priority,omitempty" cbor:"3,keyasint,omitzero"`
	Abandon  bool              `json:"abandon,omitempty" cbor:"4,keyasint,omitempty"`
	// BreakFreeze is as in Submission.
	BreakFreeze bool `json:"breakFreeze,omitempty" cbor:"430,keyasint,omitempty"`
	Hotfix      bool `json:"hotfix,omitempty" cbor:"5,keyasint,omitempty"`
}

// SavedChange is the answer to a Change, with one entry for each member, and for each app that it takes along.
type SavedChange struct {
	Change uint64  `json:"change"`
	Apps   []Saved `json:"apps"`
}

// ChangeRecord is a saved change, as far as the caller may see.
type ChangeRecord struct {
	Change  uint64       `json:"change"`
	By      string       `json:"by"`
	Time    time.Time    `json:"time"`
	Message string       `json:"message,omitempty"`
	Apps    []ChangedApp `json:"apps"`
	// Joined has the generations of earlier changes whose groups it joined, and that it did not take along. Each has the
	// clusters where it did, but for those where that one had failed first.
	Joined []ChangedApp `json:"joined,omitempty"`
}

// ChangedApp is one generation of a change, and what came of it.
type ChangedApp struct {
	App string `json:"app"`
	Generation
}

// Validate returns a change's first mistake, as an Invalid error.
func (c Change) Validate() error {
	switch {
	case (len(c.Members) == 0) == (c.Undo == nil):
		return Errorf(Invalid, "a change has either members or undo")
	case len(c.Members) > MaxChangeApps:
		return Errorf(Invalid, "a change has at most %d members", MaxChangeApps)
	case len(c.Message) > MaxMessage || len(c.RequestID) > MaxRequestID:
		return Errorf(Invalid, "the message must be at most %d bytes, and the request id %d", MaxMessage, MaxRequestID)
	}
	seen := map[string]bool{}
	for _, member := range c.Members {
		submission := member.Submission
		if err := submission.Validate(); err != nil {
			return Errorf(Invalid, "%s: %v", Excerpt(submission.App), err)
		}
		if seen[submission.App] && submission.Action == Deploy {
			return Errorf(Invalid, "the deploy of %s must be its first member", submission.App)
		}
		seen[submission.App] = true
	}
	return nil
}

// Prepare names the releases of a member that is a deploy, and refuses one that could not be saved even alone. Unless it is for
// a dry run, it uploads the artifacts, if there are any. The ground keeps those for some minutes, which Renew starts again.
func (c *Client) Prepare(ctx context.Context, member Member, artifacts Artifacts, dryRun bool) (Member, error) {
	if len(artifacts) == 0 {
		return member, nil
	}
	distinct := artifacts.name(&member.Submission, nil)
	_, sizes, err := c.tryDeploy(ctx, member.Submission, artifacts, nil, trialOf{forecast: dryRun, earnest: !dryRun, with: member.Described})
	if err != nil || dryRun {
		member.Sizes = sizes
		return member, err
	}
	for round := 1; ; round++ {
		if err := c.uploadAll(ctx, distinct, round-1, nil); err != nil {
			return member, err
		}
		if err := c.patientFor(distinct).Renew(withWorkOn(ctx, distinct), member); KindOf(err) != Incomplete || round == uploadRounds {
			return member, err
		}
	}
}

// Renew has the ground store a prepared deploy's releases on two replicas, and keep them a while longer.
func (c *Client) Renew(ctx context.Context, member Member) error {
	_, err := c.Try(ctx, Trial{Submission: member.Submission, Stored: true, With: member.Described})
	return err
}

// SaveChange saves a change, or answers as it would if it is a dry run.
func (c *Client) SaveChange(ctx context.Context, change Change) (SavedChange, error) {
	const eachMember = 50 * time.Millisecond
	change.RequestID = cmp.Or(change.RequestID, rand.Text())
	patient := *c
	patient.patience += time.Duration(len(change.Members)) * eachMember
	if change.Undo != nil { // only the ground knows its members
		patient.patience += MaxChangeApps * eachMember
	}
	return call[SavedChange](ctx, &patient, http.MethodPost, "/v1/changes", change)
}

// Change reads one that was saved.
func (c *Client) Change(ctx context.Context, number uint64) (ChangeRecord, error) {
	return get[ChangeRecord](ctx, c, "/v1/changes", url.Values{"change": {strconv.FormatUint(number, 10)}})
}

// WaitChange is Wait for each generation of a change, and each that it has joined.
// It ends at the first that fails, since those that need it would wait for ever.
func (c *Client) WaitChange(ctx context.Context, number uint64, targets Targets) ([]Status, error) {
	const atOnce = 2 * MaxGroup
	record, err := c.Change(ctx, number)
	if err != nil {
		return nil, err
	}
	picked, err := c.Clusters(ctx, targets)
	if err != nil {
		return nil, err
	}
	chosen := map[string]bool{}
	for _, cluster := range picked {
		chosen[cluster.Name] = true
	}
	members := slices.DeleteFunc(slices.Concat(record.Apps, record.Joined), func(member ChangedApp) bool {
		return !targets.IsZero() && !slices.ContainsFunc(member.Clusters, func(o Outcome) bool { return chosen[o.Name] })
	})
	if len(members) == 0 {
		return nil, Errorf(NotFound, "change %d was sent to none of those clusters", number)
	}
	waiters := make([]*waiter, len(members))
	readers, untilFailure := errgroup.WithContext(ctx)
	readers.SetLimit(atOnce)
	for i, member := range members {
		query := Query{App: member.App, Targets: Targets{Labels: targets.Labels}}
		joined := slices.ContainsFunc(record.Joined, func(j ChangedApp) bool { return j.App == member.App })
		for _, outcome := range member.Clusters {
			if chosen[outcome.Name] && (len(targets.Clusters) > 0 || joined) {
				query.Targets.Clusters = append(query.Targets.Clusters, outcome.Name)
			}
		}
		readers.Go(func() (err error) {
			waiters[i], err = c.waiterFor(untilFailure, query, member.Generation.Generation)
			return err
		})
	}
	if err := readers.Wait(); err != nil {
		return nil, err
	}
	for _, w := range waiters {
		w.ofChange = true
	}
	// A few apps are a small part of a wide fleet's rows, so each has a watch. Many share one.
	waits, untilFailure := errgroup.WithContext(ctx)
	if len(waiters) > atOnce {
		waits.Go(func() error { return c.follow(untilFailure, Query{Targets: targets}, waiters) })
	} else {
		for _, w := range waiters {
			waits.Go(func() error { return c.follow(untilFailure, w.query, []*waiter{w}) })
		}
	}
	err = waits.Wait()
	if KindOf(err) == Failed {
		// The report of that failure may show that it came before this change.
		now, unread := c.Change(ctx, number)
		if unread == nil && now.joinedPairs() < record.joinedPairs() {
			return c.WaitChange(ctx, number, targets)
		}
		err = fmt.Errorf("change %d: %w", number, cmp.Or(c.failedTogether(ctx, number, chosen), err))
	}
	var rows []Status
	for _, w := range waiters {
		rows = append(rows, w.rows...)
	}
	return rows, err
}

func (r ChangeRecord) joinedPairs() (count int) {
	for _, joined := range r.Joined {
		count += len(joined.Clusters)
	}
	return count
}

// failedTogether names the apps of a change that have failed on some clusters, if any have.
// The first to be noticed may only have been reverted for another, or wait behind it.
func (c *Client) failedTogether(ctx context.Context, number uint64, chosen map[string]bool) (failure error) {
	record, _ := c.Change(ctx, number) // without an answer, the first will do
	var apps []string
	for _, member := range slices.Concat(record.Apps, record.Joined) {
		var failed []string
		for _, outcome := range member.Clusters {
			if chosen[outcome.Name] && outcome.State == StateFailed && !outcome.Aside {
				failed = append(failed, outcome.Name)
			}
		}
		if len(failed) > 0 {
			apps = append(apps, fmt.Sprintf("generation %d of %s failed on %s", member.Generation.Generation, member.App, failed[0]))
			failure = errFailedOn(member.App, member.Generation.Generation, failed)
		}
	}
	if len(apps) < 2 {
		return failure
	}
	return Errorf(Failed, "%s; `lodestar explain APP` says why", Names(apps, ", "))
}
