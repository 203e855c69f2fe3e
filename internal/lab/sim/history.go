package sim

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"

	"lodestar/internal/api"
	"lodestar/internal/lab/scenario"
	"lodestar/internal/lab/score"
)

// history is what the ground's clients asked and were told, for Porcupine.
// Apps do not affect each other, so each has its own.
type history struct {
	apps        map[string][]porcupine.Operation
	called      map[*scenario.Op]time.Duration // the first attempt
	submissions int                            // attempts
}

func newHistory() history {
	return history{apps: map[string][]porcupine.Operation{}, called: map[*scenario.Op]time.Duration{}}
}

// ledgerState is the model of one app: its newest generation, and each cluster's.
type ledgerState struct {
	newest  uint64
	desired map[string]uint64
}

// The inputs. The output of each is a generation, or 0 for none or a refusal.
type (
	write []string // the clusters
	read  string   // the cluster
)

// vouchJump is the least by which generations jump after a vouch.
const vouchJump = 1_000_000

// unanswered is the output of a write that may or may not have happened.
const unanswered = uint64(math.MaxUint64)

var ledgerModel = porcupine.Model{
	Init: func() any { return ledgerState{desired: map[string]uint64{}} },
	Step: func(state, input, output any) (bool, any) {
		s, generation := state.(ledgerState), output.(uint64)
		clusters, isWrite := input.(write)
		switch {
		case !isWrite:
			return s.desired[string(input.(read))] == generation, s
		case generation == 0:
			return true, s
		case generation == unanswered:
			generation = s.newest + 1
		}
		next := ledgerState{generation, maps.Clone(s.desired)}
		for _, cluster := range clusters {
			next.desired[cluster] = generation
		}
		return generation == s.newest+1 || generation > s.newest+vouchJump, next
	},
	Equal: func(a, b any) bool {
		x, y := a.(ledgerState), b.(ledgerState)
		return x.newest == y.newest && maps.Equal(x.desired, y.desired)
	},
}

func (h *history) add(app string, input any, generation uint64, call, answer time.Duration) {
	h.apps[app] = append(h.apps[app], porcupine.Operation{Input: input, Output: generation, Call: int64(call), Return: int64(answer)})
}

// submitted notes an attempt. All the attempts at an op are one operation.
func (h *history) submitted(op *scenario.Op, now time.Duration) {
	h.submissions++
	if _, retry := h.called[op]; !retry {
		h.called[op] = now
	}
}

func (h *history) answered(op *scenario.Op, generation uint64, now time.Duration) {
	h.add(op.App, write(op.Clusters), generation, h.called[op], now)
	delete(h.called, op)
}

func (h *history) read(status api.Status, asked, now time.Duration) {
	h.add(status.App, read(status.Cluster), status.Desired.Generation, asked, now)
}

// check finds the apps whose history no single ledger could have given.
func (h *history) check() (findings []score.Finding) {
	for op, call := range h.called {
		h.add(op.App, write(op.Clusters), unanswered, call, math.MaxInt64)
	}
	for _, app := range slices.Sorted(maps.Keys(h.apps)) {
		if !porcupine.CheckOperations(ledgerModel, h.apps[app]) {
			findings = append(findings, score.Finding{Promise: score.Saved, Text: fmt.Sprintf("the ground's answers about %s are not linearizable", app)})
		}
	}
	return findings
}
