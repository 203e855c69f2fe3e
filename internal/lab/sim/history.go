package sim

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"lodestar/api"
	"lodestar/internal/lab/scenario"
	"lodestar/internal/lab/score"
)

// history is what the ground's clients asked and were told. Apps do not affect
// each other, so each has its own.
type history struct {
	apps        map[string][]operation
	called      map[*scenario.Op]time.Duration // the first attempt
	submissions int                            // attempts
	// lastRead, if not nil, has the place of each row's latest read, which takes in those that repeat
	// its answer. That loses nothing that linearizable asks, but forget could not part them again.
	lastRead map[row]int
}

func newHistory() history {
	return history{apps: map[string][]operation{}, called: map[*scenario.Op]time.Duration{}}
}

// operation is a submission to some clusters, or a read of what one should run.
type operation struct {
	write        bool
	clusters     []string
	generation   uint64 // 0 for none, or a refusal
	call, answer time.Duration
}

// vouchJump is the least by which generations jump after a vouch.
const vouchJump = 1_000_000

// follows reports whether a ledger can give one generation next after another.
func follows(before, generation uint64) bool {
	return generation == before+1 || generation > before+vouchJump
}

// submitted notes an attempt. All the attempts at an op are one operation.
func (h *history) submitted(op *scenario.Op, now time.Duration) {
	h.submissions++
	if _, retry := h.called[op]; !retry {
		h.called[op] = now
	}
}

// answeredHotfix comes before answered. The write names no cluster, since no read may find a hotfix the newest generation.
func (h *history) answeredHotfix(op *scenario.Op, generation uint64, now time.Duration) {
	h.apps[op.App] = append(h.apps[op.App], operation{true, nil, generation, h.called[op], now})
}

func (h *history) answered(op *scenario.Op, generation uint64, now time.Duration) {
	h.apps[op.App] = append(h.apps[op.App], operation{true, op.Clusters, generation, h.called[op], now})
	delete(h.called, op)
}

func (h *history) read(status api.Status, asked, now time.Duration) {
	if key, operations := (row{status.Cluster, status.App}), h.apps[status.App]; h.lastRead != nil {
		if at, ok := h.lastRead[key]; ok && operations[at].generation == status.Desired.Generation {
			operations[at].call = max(operations[at].call, asked)
			return
		}
		h.lastRead[key] = len(operations)
	}
	h.apps[status.App] = append(h.apps[status.App], operation{false, []string{status.Cluster}, status.Desired.Generation, asked, now})
}

// forget drops the ops that were lost with the ground's disks, and the reads of them.
func (h *history) forget(lost []score.LostOp) {
	for _, l := range lost {
		h.apps[l.Op.App] = slices.DeleteFunc(h.apps[l.Op.App], func(o operation) bool {
			return (o.generation == l.Generation || !o.write && o.generation > l.Generation) && o.answer.Seconds() <= l.At
		})
	}
}

// forgetUnanswered does the same for an op that was read, and then lost before its operator had an
// answer. Only its retry's number is on record. The reads must fit a ledger in which it took effect.
// A refused op never did, and after a vouch the number that was read may not be given again.
func (h *history) forgetUnanswered(lostAt func(t float64) (at float64, noticed, ok bool)) {
	for app, operations := range h.apps {
		for _, w := range operations {
			at, noticed, lost := lostAt(w.call.Seconds())
			if !w.write || w.generation == 0 || !lost || w.answer.Seconds() <= at {
				continue
			}
			before := slices.DeleteFunc(slices.Clone(h.apps[app]), func(o operation) bool { return o.answer.Seconds() > at })
			w.generation = 1
			for _, o := range before {
				if o.write {
					w.generation = max(w.generation, o.generation+1)
				}
			}
			reused := noticed && slices.ContainsFunc(operations, func(o operation) bool { return o.write && o.generation == w.generation })
			if !reused && linearizable(append(before, w)) {
				h.apps[app] = slices.DeleteFunc(slices.Clone(h.apps[app]), func(o operation) bool {
					return !o.write && o.generation == w.generation && o.answer.Seconds() <= at
				})
			}
		}
	}
}

// check finds the apps whose history no single ledger could have given.
func (h *history) check() (findings []score.Finding) {
	if len(h.called) > 0 {
		return []score.Finding{{Promise: score.Saved, Text: fmt.Sprintf("%d submissions were never answered", len(h.called))}}
	}
	for _, app := range slices.Sorted(maps.Keys(h.apps)) {
		if !linearizable(h.apps[app]) {
			findings = append(findings, score.Finding{Promise: score.Saved, Text: fmt.Sprintf("the ground's answers about %s are not linearizable", app)})
		}
	}
	return findings
}

// linearizable needs no search, since generations give the order of the writes.
// A read only narrows when two of them took effect: the one that it saw, before
// its answer, and that cluster's next, after its call.
func linearizable(operations []operation) bool {
	writes := slices.DeleteFunc(slices.Clone(operations), func(o operation) bool { return !o.write || o.generation == 0 })
	slices.SortFunc(writes, func(a, b operation) int { return cmp.Compare(a.generation, b.generation) })
	byCluster := map[string][]*operation{}
	for i, w := range writes {
		for _, cluster := range w.clusters {
			byCluster[cluster] = append(byCluster[cluster], &writes[i])
		}
	}
	for _, read := range operations {
		if read.write {
			continue
		}
		own := byCluster[read.clusters[0]]
		next, seen := slices.BinarySearchFunc(own, read.generation, func(w *operation, g uint64) int { return cmp.Compare(w.generation, g) })
		if seen {
			own[next].answer = min(own[next].answer, read.answer)
			next++
		} else if read.generation != 0 {
			return false
		}
		if next < len(own) {
			own[next].call = max(own[next].call, read.call)
		}
	}
	newest, now := uint64(0), time.Duration(math.MinInt64)
	for _, w := range writes {
		now = max(now, w.call)
		if now > w.answer || !follows(newest, w.generation) {
			return false
		}
		newest = w.generation
	}
	return true
}
