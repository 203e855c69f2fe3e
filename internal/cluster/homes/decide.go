package homes

import (
	"errors"
	"fmt"
	"slices"

	"lodestar/internal/cluster/known"
	"lodestar/internal/cluster/order"
)

// Decision is a person's word on one machine's data. The homes are recorded first.
type Decision struct {
	Homes known.Homes
	// Retag, unless 0, is then ordered of the machine. Data with no tag counts as written by generation Since.
	Retag int
	Since uint64
}

// Adopt makes a machine the home of a replica, with whatever data it has now. The replica
// may be nil if only one can be meant. What its former home has stays there.
func (v View) Adopt(machine int, chosen *int) (Decision, error) {
	m, wanted := v.machine(machine), max(replicasOf(v.Target), replicasOf(v.Good))
	if wanted == 0 {
		return Decision{}, errors.New("the app has no stateful replica here")
	}
	if err := v.checkInService(machine); err != nil {
		return Decision{}, err
	}
	replica, known := v.meant(machine, wanted)
	if chosen != nil {
		replica, known = *chosen, true
	}
	if !known || replica < 0 || replica >= wanted {
		return Decision{}, fmt.Errorf("say whose data machine %d has with --replica, from 0 to %d", machine, wanted-1)
	}
	home, tenant := v.Value.Homes.Of(replica), slices.Index(v.homes(), machine)
	switch empty := !m.HasData() && m.Doubt != order.Untagged; {
	case home == machine:
	case tenant >= 0:
		return Decision{}, fmt.Errorf("machine %d is the home of replica %d", machine, tenant)
	case v.machine(home).away():
		return Decision{}, fmt.Errorf("replica %d may still be running on machine %d; bring that back, or retire it with --switched-off once it is off", replica, home)
	case empty && v.intact(replica):
		return Decision{}, fmt.Errorf("machine %d has no data of the app, and replica %d has its own on machine %d", machine, replica, home)
	}
	next := v.Moved(with(v.homes(), replica, machine))
	// Until the machine has its new tag, its data then counts as missing, and so is not set aside.
	next.Written[replica], next.Mileage[replica] = v.newest(), 0
	return Decision{Homes: next, Retag: replica + 1, Since: v.newest()}, nil
}

func (v View) newest() uint64 {
	return max(v.Value.Begun.Generation, v.Value.Floor.Generation, v.Value.Purge)
}

// meant is the only replica whose data a machine can have.
func (v View) meant(machine, replicas int) (replica int, known bool) {
	if tenant := slices.Index(v.homes(), machine); tenant >= 0 {
		return tenant, true
	}
	if owner, known := v.machine(machine).Owner(v.Value.Purge); known {
		return owner, true
	}
	return 0, replicas == 1
}

// Discard gives up what a machine has, or has lost. A replica whose home it is then starts empty. Only
// data that is in doubt can be discarded, since its disk may have been mounted while the request travelled.
func (v View) Discard(machine int) (Decision, error) {
	if err := v.checkInService(machine); err != nil {
		return Decision{}, err
	}
	m, tenant := v.machine(machine), slices.Index(v.homes(), machine)
	if next, waits := v.waive(machine); waits {
		return Decision{Homes: next}, nil
	}
	owner, owned := m.Owner(v.Value.Purge)
	rival := owned && v.Value.Homes.Of(owner) == known.NoHome && (len(v.claimants(owner)) > 1 || v.leftBehind(machine))
	doubted := v.InDoubt(machine) || tenant < 0 && v.unclaimed(m)
	if !doubted && !rival && m.Doubt == 0 {
		return Decision{}, fmt.Errorf("the app's data on machine %d is not in doubt, so nothing was discarded", machine)
	}
	decision := Decision{Homes: v.Moved(v.homes()), Since: v.newest()}
	if tenant >= 0 {
		decision.Homes.Written[tenant] = 0
	}
	if m.HasData() || m.Doubt != 0 {
		decision.Retag = order.Stale
	}
	return decision, nil
}

func (v View) checkInService(machine int) error {
	switch m := v.machine(machine); {
	case m.Retired:
		return fmt.Errorf("machine %d is retired; enlist it first", machine)
	case !m.Present:
		return fmt.Errorf("machine %d is out of reach; bring it back, or retire it", machine)
	}
	return nil
}
