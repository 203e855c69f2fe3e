package ledger

import (
	"bytes"
	"fmt"
	"slices"
)

// The contact plan is stored beside the fleet's record, in parts. In one value of many megabytes it would
// be written again with every quota, and be read from disk for each look at a key that lies near it.
const planPrefix, planPart = fleetKey + "/plan/", 32 << 10

func planKey(part int) string { return fmt.Sprintf("%s%05d", planPrefix, part) }

// putFleet stores a fleet in the place of the present one, and returns it as it will be read.
func (u *update) putFleet(fleet Fleet) Fleet {
	var stored [][]byte
	if u.fleet != nil && u.fleet.PlanParts > 0 {
		stored = slices.Collect(slices.Chunk(u.fleet.Charter.Plan, planPart))
	}
	parts := slices.Collect(slices.Chunk(fleet.Charter.Plan, planPart))
	for k := range max(len(parts), len(stored)) {
		if k >= len(parts) {
			u.delete(planKey(k))
		} else if k >= len(stored) || !bytes.Equal(parts[k], stored[k]) {
			u.put(planKey(k), parts[k])
		}
	}
	fleet.PlanParts = len(parts)
	record := fleet
	record.Charter.Plan = nil
	u.put(fleetKey, record)
	return fleet
}

func (l *Ledger) takeFleet(name string, data []byte) {
	if name != "" {
		return // a part of the plan, which never changes without the record
	}
	fleet := read[Fleet](data)
	for k := range fleet.PlanParts {
		part, _ := get[[]byte](l.state, planKey(k))
		fleet.Charter.Plan = append(fleet.Charter.Plan, part...)
	}
	l.fleet = fleet.indexed()
}
