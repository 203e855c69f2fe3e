package ledger

import (
	"slices"

	"lodestar/internal/protocol/message"
)

// Each report of a generation may open its next wave, and each row that waits says for whom.
// So the clusters of each wave are kept counted, and only one that has changed is looked at again.

// result is what one cluster has said of a generation, as far as its later waves care.
type result uint8

const (
	resultSilent result = iota
	resultSkipped
	resultUnproven
	resultProven
	resultFailed
	resultAiling
	resultRetired
	results
)

func (r result) silent() bool { return r <= resultUnproven }

func (l *Ledger) resultOf(cluster, app string, number uint64) result {
	pair := l.Pair(cluster, app)
	var step Step
	if pair != nil && pair.step(number) != nil {
		step = *pair.step(number)
	} else {
		step, _ = l.Step(cluster, app, number)
	}
	if gone := pair == nil || !pair.awaits(step.Generation); gone && !step.Settled() && step.Doubt == 0 {
		return resultRetired
	}
	if step.Queued && !step.Settled() && l.WithdrawnBy(pair, step) != 0 {
		step.Outcome.State = message.Superseded
	}
	replaced := pair == nil || pair.Reported().Generation > step.Generation
	switch {
	case step.Outcome.State == message.Failed, step.Doubt == reverting:
		return resultFailed
	case step.Doubt == ailing:
		return resultAiling
	case step.Outcome.State == message.Superseded, step.Doubt == unproven && replaced:
		return resultSkipped
	case step.Doubt == unproven:
		return resultUnproven
	case step.Settled():
		return l.resultSinceLoss(pair, step)
	}
	return resultSilent
}

// resultFor is resultOf, but where a hotfix was skipped or never sent, its second generation speaks for it.
// For a cluster that got neither, the step that it had does. That is about the new release, so no hotfix waits for it.
func (l *Ledger) resultFor(cluster, app string, generation Generation) result {
	own, sent := l.resultOf(cluster, app, generation.Number), among(generation.Clusters, cluster)
	switch {
	case !generation.Hotfix && !sent:
		return l.standingResult(cluster, app, generation.Number)
	case !generation.Hotfix, sent && own != resultSkipped:
		return own
	}
	if _, targeted := l.Step(cluster, app, generation.Number+1); !targeted && l.Latest(app) > generation.Number {
		return resultProven
	}
	return l.resultOf(cluster, app, generation.Number+1)
}

// tally holds the results of one generation.
type tally struct {
	app    string
	places map[string]place
	waves  []waveTally
	// stale are those that may have changed since they were counted.
	stale map[place]bool
	// progress is nil until it is asked for, and after any result has changed.
	progress *Progress
}

type place struct{ wave, index int }

type waveTally struct {
	clusters  []string
	results   []result
	count     [results]int
	takenBack []string
}

func (w *waveTally) silent() int {
	return w.count[resultSilent] + w.count[resultSkipped] + w.count[resultUnproven]
}

// halts reports whether a cluster has said something that no tolerance of silence may pass over.
func (w *waveTally) halts() bool {
	return w.count[resultFailed]+w.count[resultAiling]+len(w.takenBack) > 0
}

// appendThose adds the clusters with some results to a list.
func (w *waveTally) appendThose(list []string, chosen func(result) bool) []string {
	for i, r := range w.results {
		if chosen(r) {
			list = append(list, w.clusters[i])
		}
	}
	return list
}

func newTally(app string, waves *Waves) *tally {
	t := &tally{app: app, places: map[string]place{}, stale: map[place]bool{}}
	takenBack := slices.Sorted(slices.Values(waves.TakenBack))
	for number, clusters := range waves.Clusters {
		wave := waveTally{clusters: clusters, results: make([]result, len(clusters))}
		wave.count[resultSilent] = len(clusters)
		for index, cluster := range clusters {
			t.places[cluster], t.stale[place{number, index}] = place{number, index}, true
			if among(takenBack, cluster) {
				wave.takenBack = append(wave.takenBack, cluster)
			}
		}
		t.waves = append(t.waves, wave)
	}
	return t
}

// tallyOf is up to date for a saved generation that has waves. A reader of a snapshot must hold the memo's lock.
func (l *Ledger) tallyOf(app string, generation Generation) *tally {
	key, m := generationKey(app, generation.Number), l.memo
	t := m.tallies[key]
	if t == nil {
		t = newTally(app, generation.Waves)
		if len(m.tallies) == mostTallies {
			clear(m.tallies)
		}
		m.tallies[key] = t
	}
	if len(t.stale) == 0 {
		return t
	}
	for at := range t.stale {
		wave := &t.waves[at.wave]
		if was, is := wave.results[at.index], l.resultFor(wave.clusters[at.index], app, generation); is != was {
			wave.count[was]--
			wave.count[is]++
			wave.results[at.index], t.progress = is, nil
		}
	}
	t.stale = map[place]bool{} // ranging over a cleared map takes as long as it once was large
	return t
}

// proven reports whether a cluster of the latest open wave has succeeded.
// A wave that was retired whole proves nothing, and needs no proof of its own.
func (t *tally) proven(open int) bool {
	for _, wave := range slices.Backward(t.waves[:open]) {
		if wave.count[resultRetired] < len(wave.clusters) {
			return wave.count[resultProven] > 0
		}
	}
	return false
}

// opensNext reports whether the open waves' reports let another follow.
func (t *tally) opensNext(waves *Waves) bool {
	silent := 0
	for _, wave := range t.waves[:waves.Open] {
		silent += wave.silent()
		if wave.halts() {
			return false
		}
	}
	return t.proven(waves.Open) && silent <= waves.Tolerate
}

// Progress is what the open waves of a generation have reported.
type Progress struct {
	// Failed and Silent name clusters. Silent ones have not reported success.
	Failed, Silent []string
	// Skipped are the silent ones that never will, having passed the generation.
	Skipped []string
	// Ailing are those where it succeeded, and was last seen down, crashing or failing its runs.
	Ailing []string
	// Unproven are the silent ones where it is installed, and has yet to be seen working.
	Unproven []string
	// TakenBack are those on which an operator has undone it.
	TakenBack []string
	// Retired are those that left the fleet before they reported, and hold up nothing.
	Retired []string
	// Proven is set once a cluster of the latest open wave has succeeded.
	Proven bool
}

// Progress reads the outcomes of a saved generation that has waves.
func (l *Ledger) Progress(app string, generation Generation) Progress {
	l.memo.Lock()
	defer l.memo.Unlock()
	t := l.tallyOf(app, generation)
	if t.progress != nil {
		return *t.progress
	}
	p := Progress{Proven: t.proven(generation.Waves.Open)}
	for _, wave := range t.waves[:generation.Waves.Open] {
		p.Silent, p.TakenBack = wave.appendThose(p.Silent, result.silent), append(p.TakenBack, wave.takenBack...)
		for wanted, list := range map[result]*[]string{resultFailed: &p.Failed, resultSkipped: &p.Skipped, resultAiling: &p.Ailing, resultUnproven: &p.Unproven, resultRetired: &p.Retired} {
			*list = wave.appendThose(*list, func(r result) bool { return r == wanted })
		}
	}
	t.progress = &p
	return p
}

// among searches names that are in order.
func among(names []string, name string) bool {
	_, found := slices.BinarySearch(names, name)
	return found
}
