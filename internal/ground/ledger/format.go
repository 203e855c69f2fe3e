package ledger

import (
	"fmt"
	"slices"
	"strings"

	"lodestar/api"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/message"
)

// Every replica applies the log itself, so replicas of different versions must
// apply it alike. The ledger's format says whose rules are in force.
//
//   - A changed rule goes under `if l.Raised()`, and the old one stays beside it.
//   - A new operation, or a new field that a rule acts on, gets a case in Needs.
//   - A check that the proposer makes before the log needs neither, nor does a
//     remark: a field that no rule reads, numbered as digest.go says.

// Format is a version of the ledger's records, commands and rules. The ledger
// takes that of the newest command to have taken effect, which keeps older
// replicas out.
type Format uint8

const (
	firstFormat Format = 1 + iota
	// secondFormat is the highest of level.First.
	secondFormat
	// thirdFormat comes with level.Second.
	thirdFormat
	// fourthFormat comes with level.Third.
	fourthFormat

	topFormat = fourthFormat
)

// Level is the lowest at which a replica reads the format.
func (f Format) Level() level.Level {
	switch {
	case f >= fourthFormat:
		return level.Third
	case f == thirdFormat:
		return level.Second
	}
	return level.First
}

// Format is the one in force.
func (l *Ledger) Format() Format { return max(l.meta.Format, firstFormat) }

// Upgraded reports whether the second format is in force. A ledger with a bare
// site always has it.
func (l *Ledger) Upgraded() bool { return l.Format() >= secondFormat }

// Raised reports whether the third format is in force: the fleet was founded
// with it, or an admin has raised the ground's level.
func (l *Ledger) Raised() bool { return l.Format() >= thirdFormat }

// Need is the lowest format whose replicas all understand a command.
type Need struct {
	Format Format
	// For names what an older replica would miss.
	For string
}

// Needs gives what the command needs.
func (c Command) Needs() Need {
	privileged := func(grant api.Grant) bool { return grant.Privileged }
	var grants []api.Grant
	if c.Issue != nil {
		grants = c.Issue.Grants
	} else if c.Configure != nil {
		for _, group := range c.Configure.Groups {
			grants = append(grants, group...)
		}
	}
	switch {
	case c.Level() >= level.Third:
		return Need{fourthFormat, "raising the ground's level"}
	case c.Level() >= level.Second:
		return Need{thirdFormat, "raising the ground's level"}
	case c.Alerting != nil:
		return Need{thirdFormat, "a webhook"}
	case c.Submit != nil && c.Submit.Submission.Version != "":
		return Need{thirdFormat, "metadata.version"}
	case c.Submit != nil && len(c.Submit.Submission.Releases) > 0:
		return Need{thirdFormat, "a different release for each cluster"}
	case c.Submit != nil && c.Submit.Hearing != nil:
		return Need{thirdFormat, "a wave that opens without the ground"}
	case c.Claims != nil:
		return Need{thirdFormat, "apply"}
	case c.Fetched != nil, c.Discard != nil, c.Ask != nil && (c.Ask.Action == message.Fetch.String() || c.Ask.Path != ""):
		return Need{thirdFormat, "fetch"}
	case c.Resume != nil:
		return Need{thirdFormat, "resuming a token"}

	case c.Submit != nil && c.Submit.Bare:
		return Need{secondFormat, "an upgrade of a relay or the ground"}
	case slices.ContainsFunc(grants, privileged):
		return Need{secondFormat, "a privileged role"}
	case slices.ContainsFunc(c.charter().Members, func(m message.Member) bool { return m.Machines != 0 }) && c.Amend != nil:
		return Need{secondFormat, "a change to a cluster's count of machines"}
	case c.Again:
		return Need{secondFormat, "a second answer to a cluster's epoch request"}
	}
	return Need{Format: firstFormat}
}

// Level is the ground's in the charter that the command brings, if it brings one.
func (c Command) Level() level.Level { return c.charter().Ground().Level }

func (c Command) charter() message.Charter {
	switch {
	case c.Found != nil:
		return c.Found.Charter
	case c.Amend != nil && c.Amend.Charter != nil:
		return *c.Amend.Charter
	}
	return message.Charter{}
}

// Allows refuses a command that would raise the ground's level as a side
// effect, since the ground could then no longer go back.
func (l *Ledger) Allows(command Command) *api.Error {
	if need := command.Needs(); need.Format.Level() > max(l.Format().Level(), command.Level()) {
		return api.Errorf(api.Conflict, "%s needs the ground's level raised first; see docs/upgrade.md", need.For)
	}
	return nil
}

// Foresee refuses, until the ledger is raised, a submission that the older rules
// would let past a quota, give a used number, or act on wrongly.
func (l *Ledger) Foresee(caller api.Caller, submit Submit, now int64) *api.Error {
	if l.Raised() {
		return nil
	}
	draft, refusal := l.Draft(caller, submit, now)
	if refusal != nil {
		return nil
	}
	if refusal := l.checkUnused(submit.Submission.App, draft.Generation.Number); refusal != nil {
		return refusal
	}
	raised := *l
	raised.meta.Format = thirdFormat
	better, refusal := raised.Draft(caller, submit, now)
	if refusal != nil {
		return refusal
	}
	if clusters := better.Generation.Clusters; !slices.Equal(draft.Generation.Clusters, clusters) {
		return api.Errorf(api.Conflict, "this would act on more than you may mean; name the targets, as in --cluster %s", strings.Join(clusters, ","))
	}
	for i, pair := range draft.Pairs {
		if refusal := foreseePair(pair, better.Pairs[i].Newest()); refusal != nil {
			return refusal
		}
	}
	return nil
}

func foreseePair(pair *Pair, better Step) *api.Error {
	for _, earlier := range pair.Withdrawals() {
		if earlier.Purge && !earlier.Paused {
			return api.Errorf(api.Conflict, "generation %d of %s would still purge it on %s; first run `lodestar rollout pause %[2]s --generation %[1]d`",
				earlier.Generation, pair.App, pair.Cluster)
		}
	}
	advice := fmt.Sprintf("roll back with --to %d", better.Origin)
	switch step := pair.Newest(); {
	case step.Origin == better.Origin && (step.LastGood == better.LastGood || step.LastGood):
		return nil
	case better.LastGood:
		advice = "roll back with --to last-good"
	case better.Removes():
		advice = "remove it there"
	}
	return api.Errorf(api.Conflict, "until the ground's level is raised, this would leave %s on %s with no release, or one that has failed or was taken back; %s",
		pair.App, pair.Cluster, advice)
}
