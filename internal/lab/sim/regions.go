package sim

import (
	"fmt"
	"time"

	"lodestar/api"
	"lodestar/internal/lab/scenario"
	"lodestar/internal/lab/score"
	"lodestar/internal/lab/world"
	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/seating"
)

// Regions gives the ground a standby. Faults name the first three computers, whether or not those hold places.
type Regions struct {
	// Replacements are the times at which an administrator gives a drawn replica's place to the standby.
	Replacements []time.Duration `json:",omitempty"`
}

var groundAddresses = []string{"ground-0:7400", "ground-1:7400", "ground-2:7400", "ground-3:7400"}

func (f *fleet) groundComputers() int {
	if f.regions == nil {
		return lan.Replicas
	}
	return seating.Computers
}

func (f *fleet) groundComputer(number int) *node {
	return f.nodes[scenario.Target{Role: scenario.Ground, Index: number}]
}

// groundReplica is one of the three that hold places. The fourth computer stands for the one
// that has none. One whose process has yet to take its place up counts as switched off.
func (f *fleet) groundReplica(number int) *node {
	if number == f.seating.Standby() {
		number = seating.Computers - 1
	}
	if n := f.groundComputer(number); n.ground != nil {
		return n
	}
	return &node{host: new(world.Host)}
}

// seat gives a process of the ground its LAN, and its place, which is negative for a standby.
func (r *run) seat(n *node, p *world.Process) (lan.Net, int) {
	if r.regions == nil {
		return p.Net(), n.target.Index
	}
	var err error
	n.seating, err = seating.Join(seating.Config{
		Loop: p, KV: p.KV(), Net: p.Net(), Number: n.target.Index, Addresses: groundAddresses,
		Restart: func() {
			r.world.After(0, func() {
				if n.host.Process() == p {
					n.host.Kill()
					n.host.Start()
				}
			})
		},
	})
	mustStart(err)
	n.seating.Watch(func(view seating.View) {
		if view.Stamp.After(r.seating.Stamp) {
			r.seating, r.calmAfter = view.Seating, max(r.calmAfter, r.now())
		}
	})
	place, holds := n.seating.Place()
	if !holds {
		n.ground, n.tap, n.depot.StandsBy = nil, &tap{}, true
	}
	return n.seating.Net(), place
}

// playReplacements asks once for each. The ground refuses while another replica is down.
func (r *run) playReplacements() {
	if r.regions == nil {
		return
	}
	random := r.world.NewRand("replacements")
	for i, at := range r.regions.Replacements {
		r.world.At(at, func() {
			if n := r.anyReplica(); n != nil && !r.over {
				asked := api.Replacement{RequestID: fmt.Sprint("replacement-", i), Replica: r.seating.Holder(random.IntN(lan.Replicas)), Address: groundAddresses[r.seating.Standby()]}
				n.ground.ReplaceReplica(administrator, asked, func(_ api.Amendment, err error) {
					r.world.Logger("lab").Info("replacing", "replica", asked.Replica, "error", err)
				})
			}
		})
	}
}

// checkHealed demands that a ground which has three computers up, and has been left in peace, has three replicas.
func (r *run) checkHealed() {
	up := 0
	for number := range r.groundComputers() {
		if r.groundComputer(number).host.Reachable() {
			up++
		}
	}
	if r.regions == nil || up < lan.Replicas || r.now() < r.calmAfter+2*seating.Patience {
		return
	}
	for place := range lan.Replicas {
		if n := r.groundReplica(r.seating.Holder(place)); !n.host.Reachable() || !n.ground.Serving() {
			text := fmt.Sprintf("at the end ground/%d has a place and does not serve, though the ground has %d computers up", r.seating.Holder(place), up)
			r.findings = append(r.findings, score.Finding{Promise: score.Saved, Text: text})
		}
	}
}
