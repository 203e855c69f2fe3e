package api

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"unicode/utf8"

	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// Limits on what an operator writes, in bytes.
const (
	MaxMessage   = 4096
	MaxRequestID = 256
)

// ErrNoTargets refuses a change that would otherwise go to every cluster.
var ErrNoTargets = Errorf(Invalid, "name the targets with --cluster a,b or -l key=value")

// Validate returns a submission's first mistake, as an Invalid error.
func (s Submission) Validate() error {
	if err := spec.CheckAppName(s.App); err != nil {
		return Errorf(Invalid, "%v, not %q", err, s.App)
	}
	for _, rule := range []struct {
		broken bool
		cause  string
	}{
		{!slices.Contains([]Action{Deploy, Rollback, Remove, Cancel}, s.Action), "the action must be deploy, rollback, remove or cancel"},
		{s.Targets.IsZero() && s.Action != Cancel, ErrNoTargets.Message},
		{len(s.Message) > MaxMessage || !utf8.ValidString(s.Message), fmt.Sprintf("the message must be at most %d bytes of UTF-8", MaxMessage)},
		{len(s.RequestID) > MaxRequestID, fmt.Sprintf("the request id must be at most %d bytes", MaxRequestID)},
		{s.EffectivePriority() > message.Bulk, "the priority must be urgent, routine or bulk"},
		{(s.Release.IsZero() && !s.Reuses()) == (s.Action == Deploy), "a deploy names a release, and no other action does"},
		{s.Reuses() && !s.Release.IsZero() || s.ReleaseOf != 0 && s.Running, "a deploy has only one of release, releaseOf and running"},
		{s.Claim != nil && (s.Action != Deploy || s.Claim.App != s.App), "only a deploy has a claim, and to its own app"},
		{s.Required && s.Action != Deploy, "only a deploy can be required"},
		{len(s.Releases) > 0 && (s.Action != Deploy || s.App == spec.SelfApp || !slices.Contains(slices.Collect(maps.Values(s.Releases)), s.Release)),
			"only an app's deploy has releases, and its release must be one of them"},
		{s.Version != "" && s.Action != Deploy, "only a deploy names a version"},
		{(s.To != 0 || s.LastGood) && s.Action != Rollback, "only a rollback names what to return to"},
		{s.To != 0 && s.LastGood, "a rollback returns to a generation or to the last good release, not to both"},
		{s.Spec.Runtime == spec.Self && s.App != spec.SelfApp, fmt.Sprintf("the runtime %s is only for the app %s", spec.Self, spec.SelfApp)},
		{s.Purge && s.Action != Remove, "only a removal can purge"},
		{s.Waves != nil && (len(s.Waves.First) == 0 || s.Waves.Tolerate < 0), "waves need a first wave, and a tolerance of 0 or more"},
	} {
		if rule.broken {
			return Errorf(Invalid, "%s", rule.cause)
		}
	}
	if s.Action == Deploy {
		if err := cmp.Or(spec.CheckReleaseVersion(s.Version), s.Spec.Validate(), s.ClusterSecrets.Validate(s.Secrets, s.Spec)); err != nil {
			return Errorf(Invalid, "%v", err)
		}
	}
	return s.checkHotfix()
}

// Validate returns a steering's first mistake, as an Invalid error.
func (s Steering) Validate() error {
	switch {
	case !slices.Contains([]Verb{Pause, Resume, NextWave, Reprioritise, Waive, BreakFreeze}, s.Verb):
		return Errorf(Invalid, "the verb must be pause, resume, next-wave, reprioritise, waive or break-freeze")
	case (s.Priority != nil) != (s.Verb == Reprioritise):
		return Errorf(Invalid, "reprioritise takes a priority, and no other verb does")
	case s.Wave < 0 || s.Wave > 0 && s.Verb != NextWave:
		return Errorf(Invalid, "only next-wave names a wave, and waves count from 1")
	case s.Verb == NextWave && !s.Targets.IsZero():
		return Errorf(Invalid, "a wave opens on all its clusters, so next-wave takes no targets")
	}
	return nil
}
