package amend

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"lodestar/api"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/link"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// Facts is what the ground knows of its sites, beyond the charter.
type Facts struct {
	// HasStandby is set if the replicas know of one.
	HasStandby bool
	// Keys counts the signing keys that a site last said it holds. It is 0 if its report
	// does not say, and missing if there is no report.
	Keys map[string]uint32
	// Vouched is set once the ground has had to forget its reports.
	Vouched bool
	// Restored is set from a vouching that may have lost changes to the fleet, until that is next applied.
	Restored bool
	// Machines has each cluster's count, if it has reported since the last vouching. Uncounted are those that are sent none.
	Machines  map[string]int
	Uncounted []string
	// Rollouts describes those that wait for a site.
	Rollouts map[string][]string
	// Former are the sites that were retired, and may be added again.
	Former []message.Member
	Root   Root
	// Ways is how each link stands, by its sender's last word.
	Ways map[contact.Link][]link.Way
	// Edits are the latest that fleet files have made.
	Edits ledger.Edits
	// Layouts are as the fleet last had them.
	Layouts map[contact.Node]spec.Layout
	// Installed has the key versions in this replica's own files, from a vouching until the fleet is next applied.
	Installed map[contact.Node]uint32
	// Locate gives what a charter should have for the ground's addresses.
	Locate func(message.Charter) []string
}

// checkKey refuses a key that a site says it lacks: nothing that the site signs
// would be believed, and a replaced key never comes back.
func (d *Draft) checkKey(member message.Member, input api.NewFleet, facts Facts) error {
	revoked := slices.Contains(input.RevokeKey, member.Name)
	switch held, heard := facts.Keys[member.Name]; {
	case member.Role == message.Ground, held > member.Keys.Version:
	case facts.Vouched && !heard && !revoked:
		return api.Errorf(api.Conflict, "%s has not been heard since the ground was vouched for, and is cut off if it lacks key version %d. "+
			"If that version was applied before, or the old key is stolen, give --revoke-key %[1]s; otherwise put its keyVersion back for now, and run init", member.Name, member.Keys.Version)
	case held == 0, revoked:
		d.warn("every node of %s must have its new keys file by now, or what it signs is refused", member.Name)
	default:
		return api.Errorf(api.Conflict, "at its last report a node of %s lacked key version %d or was down, and would be cut off; install its new keys files first, "+
			"or give --revoke-key %[1]s if the old key is stolen", member.Name, member.Keys.Version)
	}
	return nil
}

// retire drops the sites that the fleet no longer lists, if each was named. A token is enough for that, so it can be undone.
func (d *Draft) retire(old message.Charter, plan *contact.Plan, input api.NewFleet, facts Facts, now time.Time) error {
	var unnamed, effects []string
	lostRelay, next, meant := false, newRoster(d.Charter.Members), map[string]bool{}
	for _, name := range input.Retire {
		meant[name] = true
	}
	d.Former = slices.Clip(d.Former)
	for _, was := range old.Members {
		if next.has(was.Node) {
			continue
		}
		d.change("retire %s %s", was.Role, was.Name)
		lostRelay = lostRelay || was.Role == message.Relay
		d.Former = append(d.Former, message.Member{Node: was.Node, Name: was.Name, Role: was.Role, Keys: was.Keys, Level: was.Level, Machines: was.Machines, Statements: was.Statements})
		if !meant[was.Name] {
			unnamed = append(unnamed, was.Name)
		}
		if was.Role == message.Cluster {
			effects = append(effects, was.Name+" goes on running its apps, but the ground will neither hear nor steer it")
		}
		for _, rollout := range facts.Rollouts[was.Name] {
			effects = append(effects, fmt.Sprintf("a wave of %s waits for %s; `lodestar status` will say whether it must be promoted", rollout, was.Name))
		}
	}
	for _, name := range input.Retire {
		if next.named[name] != nil {
			return api.Errorf(api.Invalid, "%s is still in this fleet; take it out of fleet.yaml, and run init again if you apply a directory", name)
		}
	}
	if lostRelay {
		if names := d.stranded(old, next, plan, now); len(names) > 0 {
			effects = append(effects, fmt.Sprintf("%s would hear from no site known there, until a new plan links one or a new relay. "+
				"A site at level 1 hears a new relay only once it has the new charter on carried media (`lodestar export`), or new files from init", strings.Join(names, ", ")))
		}
	}
	if len(unnamed) > 0 {
		return api.Errorf(api.Conflict, "this would retire %s%s. If that is meant, give --retire %s",
			strings.Join(unnamed, ", "), strings.Join(slices.Insert(effects, 0, ""), "; "), strings.Join(unnamed, ","))
	}
	d.Warnings = append(d.Warnings, effects...)
	return nil
}

// stranded names the sites that the plan brings nothing from a site that they
// already know. Release 1.0 could not hear the charter that names the others.
func (d *Draft) stranded(old message.Charter, next roster, plan *contact.Plan, now time.Time) (names []string) {
	ground := old.Ground().Node
	routes, served := d.routes(plan, ground, now), map[contact.Node]bool{ground: true}
	for _, sender := range old.Members {
		at, reached := routes.Arrival(sender.Node)
		if sender.Node == ground {
			at, reached = now, true
		}
		if !next.has(sender.Node) || !reached || sender.Role == message.Cluster {
			continue
		}
		for _, receiver := range plan.Neighbours(sender.Node) {
			_, planned := plan.Next(sender.Node, receiver, at)
			served[receiver] = served[receiver] || planned
		}
	}
	for _, was := range old.Members {
		if next.has(was.Node) && !served[was.Node] {
			names = append(names, was.Name)
		}
	}
	return names
}

// Summary is a list of changes in one line.
func Summary(changes []string) string {
	const most = 20
	if len(changes) > most {
		changes = append(changes[:most:most], "...")
	}
	return strings.Join(changes, "; ")
}
