package message

import (
	"maps"
	"slices"

	"lodestar/internal/protocol/spec"
	"lodestar/internal/protocol/wire"
)

// mostEquipmentBytes bounds what labels add to every report.
const mostEquipmentBytes = 256

// Equipment counts a cluster's machines by their labels, so that the ground can tell at
// submission that none will take an app. Machines that have not answered are left out.
type Equipment struct {
	Groups []MachineGroup `cbor:"1,keyasint,omitempty"`
	// RuntimesOnly is set if the labels were too many, and only those of runtimes are given.
	RuntimesOnly bool `cbor:"2,keyasint,omitempty"`
	// MostEntries bounds the files of a release by the least memory among the controllers and the machines. It is 0 for no bound.
	MostEntries int    `cbor:"170,keyasint,omitempty"`
	Offers      Offers `cbor:"430,keyasint,omitempty"`
	// DecodeCores is how many can work on one patch. The ground chooses efforts by it. It is 0 if it is not known.
	DecodeCores int `cbor:"900,keyasint,omitempty"`
}

// MachineGroup is some machines that have the same labels.
type MachineGroup struct {
	_      struct{} `cbor:",toarray"`
	Count  int
	Labels map[string]string
}

// EquipmentOf sums up each machine's labels.
func EquipmentOf(machines []map[string]string) Equipment {
	if all, fits := (Equipment{}).with(machines); fits {
		return all
	}
	runtimes, _ := Equipment{RuntimesOnly: true}.with(machines)
	return runtimes
}

func (e Equipment) with(machines []map[string]string) (_ Equipment, fits bool) {
	for _, labels := range machines {
		labels = e.covered(labels)
		if at := slices.IndexFunc(e.Groups, func(g MachineGroup) bool { return maps.Equal(g.Labels, labels) }); at >= 0 {
			e.Groups[at].Count++
		} else {
			e.Groups = append(e.Groups, MachineGroup{Count: 1, Labels: labels})
			if len(wire.Encode(e)) > mostEquipmentBytes {
				return Equipment{}, false
			}
		}
	}
	return e, true
}

// covered is those of some labels that the summary speaks of.
func (e Equipment) covered(labels map[string]string) map[string]string {
	if e.RuntimesOnly {
		labels = maps.Clone(labels)
		maps.DeleteFunc(labels, func(key, _ string) bool { return key != spec.Container.Label() && key != spec.Kubernetes.Label() })
	}
	return labels
}

// Lacking counts the machines that are known not to have all of some labels.
func (e Equipment) Lacking(labels map[string]string) (machines int) {
	labels = e.covered(labels)
	for _, group := range e.Groups {
		if !spec.Selects(labels, group.Labels) {
			machines += group.Count
		}
	}
	return machines
}
