package scenario

import (
	"maps"
	"slices"

	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/yamlfile"
)

// Controllers counts a cluster's at the start, with its standbys. It is right for the ground's replicas too.
func (h *Header) Controllers(cluster string) int {
	if count := h.Small[cluster]; count > 0 {
		return count
	}
	return lan.Replicas + h.Standbys[cluster]
}

func (s *Scenario) checkSmall() error {
	for _, name := range slices.Sorted(maps.Keys(s.Small)) {
		if count := s.Small[name]; s.Cluster(name) == nil || count < 1 || count >= lan.Replicas || s.Standbys[name] > 0 {
			return yamlfile.Field("small."+name, "it must be a cluster of %s that has no standbys, with 1 or 2", FleetFile)
		}
	}
	return nil
}

// Combined reports whether a target is a controller and a machine that share one process.
func (s *Scenario) Combined(t Target) bool {
	return (t.Role == Controller || t.Role == Machine) && t.Index >= 0 && t.Index < s.Small[t.Site] && t.Index < s.Cluster(t.Site).Machines
}

// Process is the target whose process runs another.
func (s *Scenario) Process(t Target) Target {
	if s.Combined(t) {
		t.Role = Controller
	}
	return t
}

// Felt lists some faults once for each role that they hit, so that a checker need not know which share a process.
func (s *Scenario) Felt(faults []Fault) (felt []Fault) {
	for _, f := range faults {
		if f.Target.Index == Leader && s.Small[f.Target.Site] > 0 { // a standby leads only on a crew's word
			f.Target.Index = 0
		}
		controller, machine := f, f
		controller.Target, machine.Target.Role = s.Process(f.Target), Machine
		switch {
		case f.Told:
			controller.Kind, controller.By, controller.Told = Wipe, 0, false
		case f.Kind == KillAgent && s.Combined(f.Target):
			controller.Kind = Kill
		}
		if !s.Combined(f.Target) || f.Kind != CrashApps {
			felt = append(felt, controller)
		}
		if s.Combined(f.Target) && f.Kind != Split { // a split cuts none of a machine's connections
			felt = append(felt, machine)
		}
	}
	return felt
}
