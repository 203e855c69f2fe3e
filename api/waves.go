package api

import "slices"

// Among narrows the waves to some targets, and to those unproven clusters that come before one of them, which it makes Standing.
// It is nil if that leaves one wave. labels gives a cluster's.
func (w *Waves) Among(targets, unproven []string, labels func(cluster string) map[string]string) *Waves {
	if w == nil {
		return nil
	}
	numberOf := func(cluster string) int {
		if at := slices.IndexFunc(w.First, func(wave Targets) bool { return wave.Picks(cluster, labels(cluster)) }); at >= 0 {
			return at
		}
		return len(w.First)
	}
	members, isTarget, last := make([]Targets, len(w.First)+1), map[string]bool{}, 0
	for _, cluster := range targets {
		number := numberOf(cluster)
		members[number].Clusters, isTarget[cluster], last = append(members[number].Clusters, cluster), true, max(last, number)
	}
	narrowed := &Waves{Manual: w.Manual, Tolerate: w.Tolerate}
	for _, cluster := range unproven {
		if number := numberOf(cluster); number < last && !isTarget[cluster] {
			members[number].Clusters, narrowed.Standing = append(members[number].Clusters, cluster), append(narrowed.Standing, cluster)
		}
	}
	narrowed.First = slices.DeleteFunc(members[:last], Targets.IsZero)
	if len(narrowed.First) == 0 {
		return nil
	}
	return narrowed
}

// Guards reports whether some clusters get a generation only once it has succeeded on a canary. The waves must be Among's.
func (w *Waves) Guards(canary string, clusters []string) bool {
	if w == nil || w.Tolerate > 0 || slices.Contains(w.Standing, canary) {
		return false
	}
	for _, wave := range w.First {
		if slices.ContainsFunc(clusters, func(cluster string) bool { return slices.Contains(wave.Clusters, cluster) }) {
			return false
		} else if slices.Contains(wave.Clusters, canary) {
			return true
		}
	}
	return false
}
