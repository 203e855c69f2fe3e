package sim

import (
	"fmt"
	"slices"
	"time"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/lab/scenario"
	"lodestar/internal/lab/score"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/signing"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/protocol/wire"
	"lodestar/internal/runtime/upgrade"
)

// Upgrade deploys the next version of Lodestar itself.
type Upgrade struct {
	At time.Duration
	// Sites are every relay, if there are none.
	Sites            []string `json:",omitempty"`
	Broken, Required bool
	// Flaw is how a Broken one fails, and Only the index of the nodes that it fails on, if not all.
	Flaw Flaw `json:",omitempty"`
	Only *int `json:",omitempty"`
	// Remove, on the last one, returns its sites to the installed program instead.
	Remove bool `json:",omitempty"`
	// Together is how many agents may change at once.
	Together int `json:",omitempty"`
}

// Flaw is how a program fails its trial.
type Flaw string

// The flaws.
const (
	Ends  Flaw = "ends"
	Hangs Flaw = "hangs"
	Deaf  Flaw = "deaf" // it works on the LAN, and hears no neighbour
	Mute  Flaw = "mute" // it hears, and no neighbour answers it
	// Unsigned works, but comes from a stolen ground, which asks for no signature.
	Unsigned Flaw = "unsigned"
)

// upgrades is the administrator who plays them, and what the lab has seen of them.
type upgrades struct {
	planned []Upgrade
	score.Programs
	// waiving is set while the last is deployed again, with --abandon.
	waiving bool
	// stolen is set while an Unsigned one is submitted.
	stolen bool
}

// flaw is empty if a version works on a node. Version 0 is the installed program.
func (u *upgrades) flaw(version int, node scenario.Target) Flaw {
	if version == 0 {
		return ""
	}
	switch planned := u.planned[version-1]; {
	case !planned.Broken || planned.Flaw == Unsigned || planned.Only != nil && *planned.Only != node.Index:
		return ""
	case planned.Flaw == "":
		return Ends
	default:
		return planned.Flaw
	}
}

func (r *run) versionOf(release digest.Sum) int {
	for version := 1; version <= len(r.upgrades.planned); version++ {
		if r.catalog.Release(spec.SelfApp, version) == release {
			return version
		}
	}
	return 0
}

func (r *run) playUpgrades() {
	if u := &r.upgrades; len(u.Upgrades) < len(u.planned) {
		next := u.planned[len(u.Upgrades)]
		deploy := score.Upgrade{Version: len(u.Upgrades) + 1, Sites: next.Sites, Required: next.Required, Together: max(1, next.Together)}
		if next.Sites == nil {
			for _, relay := range r.scenario.Fleet.Relays {
				deploy.Sites = append(deploy.Sites, relay.Name)
			}
		}
		if next.Remove {
			deploy.Version = 0
		}
		r.deployProgram(next.At, deploy, r.playUpgrades)
	}
}

func (r *run) programSpec(deploy score.Upgrade) spec.App {
	wanted := spec.DefaultApp()
	wanted.Runtime, wanted.Command, wanted.Replicas = spec.Self, []string{"lodestar"}, spec.All
	wanted.Rollout.MaxUnavailable, wanted.Rollout.MinHealthy, wanted.Rollout.Deadline = spec.Portion(deploy.Together), spec.Duration(time.Minute), spec.Duration(48*time.Hour)
	if flaw := r.upgrades.planned[deploy.Version-1].Flaw; flaw == Deaf || flaw == Mute { // or the run would mostly wait
		wanted.Rollout.Deadline = spec.Duration(time.Hour)
	}
	return wanted
}

func (r *run) deployProgram(at time.Duration, deploy score.Upgrade, then func()) {
	submission := api.Submission{
		Action: api.Remove, App: spec.SelfApp, RequestID: fmt.Sprint("upgrade-", len(r.upgrades.Upgrades)), Targets: api.Targets{Clusters: deploy.Sites},
		Required: deploy.Required, Abandon: deploy.Abandon,
	}
	if deploy.Version > 0 {
		submission.Action, submission.Release, submission.Spec = api.Deploy, r.catalog.Release(spec.SelfApp, deploy.Version), r.programSpec(deploy)
		deploy.Unsigned = r.upgrades.planned[deploy.Version-1].Flaw == Unsigned
		r.upgrades.stolen = deploy.Unsigned
		if !deploy.Unsigned {
			build := signing.NewBuild(spec.SelfApp, []digest.Sum{submission.Release}, submission.Spec, nil)
			submission.Signature = wire.Encode(r.authority.State(signing.Claim{Build: &build}))
		}
		deploy.Deadline = time.Duration(submission.Spec.Rollout.Deadline)
	}
	r.deploy(at, submission, func(generation uint64) {
		deploy.Generation, deploy.Saved, r.upgrades.stolen = generation, r.now(), false
		r.upgrades.Upgrades = append(r.upgrades.Upgrades, deploy)
		then()
	})
}

// noteChoice witnesses a node's decision to try a program.
func (r *run) noteChoice(n *node, release digest.Sum, generation uint64, group *upgrade.Group) {
	choice := score.Choice{Node: n.target, At: r.now(), Generation: generation, Version: r.versionOf(release)}
	for place := 0; group != nil && place < group.Size(); place++ {
		if other := r.holder(n, place); other != n && (!other.host.Reachable() || !other.upgrader.Running().Settled) {
			choice.Crowded = true
		}
	}
	r.upgrades.Choices = append(r.upgrades.Choices, choice)
}

// noteUpgrade takes a site's row of status. The administrator waives a required upgrade
// whose outcome is lost: when a cluster says so, or another site waits for it after a restore.
func (r *run) noteUpgrade(status api.Status) {
	u := &r.upgrades
	r.world.Logger("lab").Debug("an upgrade's status", "site", status.Cluster, "wanted", status.Desired.Generation, "pending", status.Pending, "waiting", status.Waiting)
	u.Outcomes = r.withOutcome(u.Outcomes, status)
	last, sent := u.Last(status.Cluster)
	waits := slices.ContainsFunc(status.Waiting, func(w api.Waiting) bool { return w.Reason == message.ForRequired.String() })
	waits = waits && r.vouched && r.scenario.Cluster(status.Cluster) == nil || status.Halted && status.Wait.Is(message.ForDecision)
	if waits && sent && (!last.Abandon || status.Halted) && status.Desired.Generation == last.Generation && !u.waiving && len(u.Upgrades) >= len(u.planned) {
		u.waiving = true
		r.deployProgram(r.now(), score.Upgrade{Version: last.Version, Sites: []string{status.Cluster}, Together: 1, Abandon: true}, func() { u.waiving = false })
	}
}

// programs adds what each node in reach runs now.
func (r *run) programs() score.Programs {
	seen := r.upgrades.Programs
	seen.Faults, seen.End, seen.Backup, seen.Restore = r.played, r.now(), r.restorer.taken, r.restorer.lost
	seen.Small, seen.AloneUntil = r.scenario.Small, r.aloneUntil()
	for target, n := range r.nodes {
		if n.upgrader != nil && n.host.Reachable() {
			status := n.upgrader.Running()
			running := score.Running{Node: target, Version: r.versionOf(status.Release), OnTrial: !status.Settled}
			for i := range r.upgrades.planned {
				if r.upgrades.flaw(i+1, target) != "" {
					running.Flawed = append(running.Flawed, i+1)
				}
			}
			seen.Running = append(seen.Running, running)
		}
	}
	return seen
}

func (r *run) upgrading() bool {
	return len(r.upgrades.planned) > 0 && len(r.programs().Unfinished()) > 0
}
