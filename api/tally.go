package api

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
)

// Tally counts rows of status.
type Tally struct {
	Rows int `json:"rows"`
	// States counts them by their verdict's state.
	States map[string]int `json:"states"`
	// Attention counts those that need a person, Moving those that are under way, and Urgent the urgent among the moving.
	Attention int `json:"attention"`
	Moving    int `json:"moving"`
	Urgent    int `json:"urgent"`
	// Done counts those whose desired generation has succeeded, and Healthy those whose observed one is running.
	Done    int `json:"done"`
	Healthy int `json:"healthy"`
}

// VerdictStates has the worst first.
var VerdictStates = []string{StateFailed, StateDown, StateStuck, StateHalted, StateDegraded, StatePending, StateWaiting, StateRollingOut, StateRunning, StateRemoved}

// Class is all that a tally needs to know of a row.
type Class struct {
	State                            string
	Attention, Urgent, Done, Healthy bool
}

// Class sums a row up.
func (s Status) Class() Class {
	class := Class{State: s.Verdict.State, Attention: s.Verdict.Attention, Urgent: s.Desired.Priority == "urgent", Healthy: s.Verdict.Observed == StateRunning}
	// A later generation is one that the ground has lost, and says nothing of the desired one.
	class.Done = s.shows(s.Desired.Generation) && s.Observed.Generation == s.Desired.Generation && s.Observed.State != StateFailed
	return class
}

// Moving is true of a generation that is on its way, or rolling out, and needs nobody's help to go on.
func (c Class) Moving() bool {
	return c.State == StatePending || c.State == StateWaiting || c.State == StateRollingOut
}

// Add counts some rows of one class.
func (t *Tally) Add(class Class, rows int) {
	if t.States == nil {
		t.States = map[string]int{}
	}
	count := func(total *int, counts bool) {
		if counts {
			*total += rows
		}
	}
	t.Rows += rows
	t.States[class.State] += rows
	count(&t.Attention, class.Attention)
	count(&t.Moving, class.Moving())
	count(&t.Urgent, class.Moving() && class.Urgent)
	count(&t.Done, class.Done)
	count(&t.Healthy, class.Healthy)
}

// String lists the states, the worst first: "2 failed, 40 running".
func (t Tally) String() string {
	var counts []string
	for _, state := range VerdictStates {
		if t.States[state] > 0 {
			counts = append(counts, fmt.Sprint(t.States[state], " ", state))
		}
	}
	return strings.Join(counts, ", ")
}

// Rank is that of its most pressing row.
func (t Tally) Rank() int { return Rank(t.Attention > 0, t.Moving > 0) }

// Rank is that of a tally of one row.
func (c Class) Rank() int { return Rank(c.Attention, c.Moving()) }

// Rank orders lists: 0 for what needs a person, 1 for what is under way, and 2 for the rest.
func Rank(attention, moving bool) int {
	switch {
	case attention:
		return 0
	case moving:
		return 1
	}
	return 2
}

// Progress counts the clusters on which one generation of an app is the desired one.
type Progress struct {
	App        string `json:"app"`
	Generation uint64 `json:"generation"`
	Version    string `json:"version,omitempty"`
	Tally
}

// Settled is true once the generation has succeeded or failed on every cluster.
func (p Progress) Settled() bool { return p.Moving+p.States[StateHalted]+p.States[StateStuck] == 0 }

// AddProgress counts some rows like this one in a list of one app's generations, which has the newest first.
func AddProgress(all []Progress, row Status, rows int) []Progress {
	at, found := slices.BinarySearchFunc(all, row.Desired.Generation, func(p Progress, generation uint64) int { return cmp.Compare(generation, p.Generation) })
	if !found {
		all = slices.Insert(all, at, Progress{App: row.App, Generation: row.Desired.Generation, Version: row.Desired.Version})
	}
	all[at].Add(row.Class(), rows)
	return all
}

// CompareLast puts first the rows that will be last to have their generation: those that need
// a person, then those under way with no ETA, and then those with the latest.
func CompareLast(a, b Status) int { return CompareWaits(a.Class(), b.Class(), a.ETA, b.ETA) }

// CompareWaits is CompareLast by the rows' classes and ETAs.
func CompareWaits(a, b Class, etaOfA, etaOfB *time.Time) int {
	return cmp.Or(a.Rank()-b.Rank(), cmp.Or(etaOfB, &latest).Compare(*cmp.Or(etaOfA, &latest)))
}

// Names lists a few names, and counts the rest: "a,b,c and 7 more".
func Names(names []string, separator string) string {
	const most = 8
	if len(names) <= most+2 {
		return strings.Join(names, separator)
	}
	return fmt.Sprintf("%s and %d more", strings.Join(names[:most], separator), len(names)-most)
}
