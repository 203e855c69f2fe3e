package sim

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"lodestar/api"
	"lodestar/internal/lab/scenario"
	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/replica"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/protocol/wire"
)

// Rotation is a change to the fleet. It gives some sites new signing keys, which
// were installed beforehand, or one cluster more machines, or by a fleet file another label.
type Rotation struct {
	At    time.Duration
	Sites []string
	Grows string `json:",omitempty"`
	By    int    `json:",omitempty"`
	Edits string `json:",omitempty"`
}

// spareKeys is enough for each rotation that is not a file's.
func spareKeys(rotations []Rotation) (count uint32) {
	for _, rotation := range rotations {
		if rotation.Edits == "" {
			count++
		}
	}
	return count
}

var administrator = api.Administrator("administrator")

// rotate plays the rotations in order, each retried until it is saved.
func (r *run) rotate(fleet spec.Fleet, rotations []Rotation) {
	if len(rotations) == 0 {
		return
	}
	fleet.Relays, fleet.Clusters = slices.Clone(fleet.Relays), slices.Clone(fleet.Clusters)
	if rotations[0].Edits != "" {
		playEdit(r, fleet, rotations[0], fmt.Sprint("edit-", len(rotations)), func() { r.rotate(fleet, rotations[1:]) })
		return
	}
	renew := func(site *spec.Site) {
		if slices.Contains(rotations[0].Sites, site.Name) {
			site.KeyVersion++
		}
	}
	renew(&fleet.Ground)
	for i := range fleet.Relays {
		renew(&fleet.Relays[i].Site)
	}
	for i := range fleet.Clusters {
		c := &fleet.Clusters[i]
		renew(&c.Site)
		if c.Name == rotations[0].Grows {
			first, machines := c.Machines, c.Machines+rotations[0].By
			c.Machines = machines
			r.world.At(rotations[0].At, func() { r.addMachines(c.Name, first, machines) })
		}
	}
	input := api.NewFleet{Fleet: fleet, Members: wire.Encode(r.authority.Members(fleet)), RequestID: fmt.Sprint("rotation-", len(rotations))}
	revoke := func(site string) {
		if !slices.Contains(input.RevokeKey, site) {
			input.RevokeKey, input.RequestID = append(slices.Clip(input.RevokeKey), site), input.RequestID+"-revoking"
		}
	}
	saved := false
	var attempt func()
	attempt = func() {
		if saved {
			r.rotate(fleet, rotations[1:])
			return
		}
		r.world.After(stride, attempt)
		if n := r.anyReplica(); n != nil {
			sent := input
			n.ground.ApplyFleet(administrator, sent, func(_ api.Amendment, err error) {
				r.world.Logger("lab").Info("rotating keys", "sites", rotations[0].Sites, "error", err)
				saved = saved || err == nil
				if err == nil {
					return
				}
				switch site, _, unheard := strings.Cut(err.Error(), " has not been heard since the ground was vouched for"); {
				case unheard && r.vouched && slices.Contains(rotations[0].Sites, site) && !slices.Contains(sent.RevokeKey, site):
					revoke(site) // it has had its spare keys from the start
				case api.KindOf(err) != api.Unavailable:
					panic(fmt.Sprintf("a rotation was refused: %v", err))
				case strings.Contains(err.Error(), "--revoke-key"):
					revoke(spec.GroundName) // a replica that is down has the key too, and may never be back
				}
			})
		}
	}
	r.world.At(rotations[0].At, attempt)
}

// vouch does what an administrator would for a ground that waits for a replica
// which is gone for good, or that has lost two disks, or that has been restored
// from a backup.
func (r *run) vouch() {
	if !r.awaitsVouchAfterRestore() && !r.lostTwoDisks() && !slices.ContainsFunc(r.played, func(f scenario.Fault) bool {
		return f.Target.Role == scenario.Ground && f.At < r.now() && f.At+f.For > r.scenario.End() && f.Target.Index != r.seating.Standby()
	}) {
		return
	}
	for index := range lan.Replicas {
		n := r.groundReplica(index)
		if !n.host.Reachable() || n.ground.Replica().Phase != replica.Waiting {
			continue
		}
		if lossy := n.ground.MayLackCommands(); n.ground.Vouch(administrator) == nil {
			if lossy {
				r.doubted = r.now()
			}
			r.world.Logger("lab").Info("vouched", "replica", index)
			r.vouched, r.owesResume, r.vouchings = true, true, r.vouchings+1
			return
		}
	}
}

// resumeKeys is the manual's step for an administrator who has vouched, has revoked nothing, and cannot wait for every site.
func (r *run) resumeKeys(n *node) {
	n.ground.ChangeKeys(administrator, api.KeyChange{Resume: true}, func(_ api.Amendment, err error) {
		r.world.Logger("lab").Info("resuming keys", "error", err)
		r.owesResume = r.owesResume && err != nil
	})
}

func asksToResumeKeys(err error) bool {
	return api.KindOf(err) == api.Conflict && strings.HasPrefix(err.Error(), "secrets and signers are suspended")
}

func doubtsQuota(err error) bool {
	return api.KindOf(err) == api.Conflict && strings.Contains(err.Error(), "may fill its quota")
}

// lostTwoDisks reports whether the ground has had two disks emptied, and has
// waited for a stride with all three replicas in reach.
func (r *run) lostTwoDisks() bool {
	emptied, waited := int(r.seating.Stamp.Revision), r.groundWaits // a new holder's disk is empty too
	for _, f := range r.played {
		if f.Target.Role == scenario.Ground && f.Kind == scenario.Wipe && f.At < r.now() {
			emptied++
		}
	}
	r.groundWaits = emptied >= 2 && r.restorer.stage <= backingUp
	for index := range lan.Replicas {
		n := r.groundReplica(index)
		r.groundWaits = r.groundWaits && n.host.Reachable() && !n.host.Split() && n.ground.Replica().Leader == replica.NoLeader
	}
	return waited && r.groundWaits
}
