package cluster

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"lodestar/internal/cluster/order"
	"lodestar/internal/cluster/place"
	"lodestar/internal/lab/world"
	"lodestar/internal/protocol/message"
)

// A trial is a short history on two or three machines, in which each stop of a good instance is judged.
// It is written as its number of machines, and then acts, each with the seconds that follow it:
//
//	2; deploy sound 2 0 +200; deploy brittle 2 0 +5; slow 0 +0; deploy sound 2 0 +0
//
// A deploy has a behaviour, its replicas and its maxSurge. A brittle release is healthy, and exits before
// its proof. One that is half works only on the first machine to try it. A rollback returns to the first
// release, and a rollback that is brittle finds it so.

const trialMinHealthy = time.Minute

func TestNoStopLeavesTooFewGoodInstances(t *testing.T) {
	t.Parallel()
	first, end := uint64(0), uint64(400)
	seeds := os.Getenv("HISTORIES")
	if _, err := fmt.Sscanf(seeds, "%d-%d", &first, &end); seeds != "" && err != nil {
		t.Fatalf("HISTORIES is %q, not FIRST-END", seeds)
	}
	const shares = 4
	for share := range uint64(shares) {
		t.Run(fmt.Sprint(share), func(t *testing.T) {
			t.Parallel()
			for seed := first + share; seed < end; seed += shares {
				if acts := drawStopTrial(seed); playStopTrial(t, acts) != "" {
					acts = shrinkStopTrial(t, acts)
					t.Errorf("seed %d: %q: %s", seed, strings.Join(acts, "; "), playStopTrial(t, acts))
				}
			}
		})
	}
}

func TestHistoriesThatOnceStoppedAGoodInstance(t *testing.T) {
	t.Parallel()
	trials := []string{
		"2; deploy sound 2 0 +200; deploy brittle 2 0 +5; slow 0 +0; deploy brittle 2 0 +0",
		"2; deploy sound 2 0 +200; deploy sound 2 0 +200; deploy brittle 2 0 +5; slow 0 +0; rollback sound +0",
		"3; drain 0 +5; deploy sound 1 1 +200; enlist 0 +5; deploy crash 3 3 +0",
		"3; deploy sound 1 1 +200; deploy sick 1 1 +5; drain 0 +0",
		"3; deploy sound 3 0 +200; deploy sick 3 3 +5; restart +0",
		"2; deploy sound 2 0 +200; deploy half 2 0 +70; agent 1 +0",
		"2; deploy sound 2 0 +200; deploy half 2 0 +70; reboot 1 +0",
		"2; deploy sound 2 0 +200; reboot 1 +5; deploy brittle 2 0 +0",
		"3; deploy sound 3 3 +200; deploy sound 3 3 +200; rollback brittle +0",
		"2; deploy sound 1 0 +200; drain 0 +1; agent 1 +0",
	}
	if text := os.Getenv("TRIAL"); text != "" {
		trials = []string{text}
	}
	for _, text := range trials {
		if harm := playStopTrial(t, strings.Split(text, "; ")); harm != "" {
			t.Errorf("%q: %s", text, harm)
		}
	}
}

func drawStopTrial(seed uint64) []string {
	random := rand.New(rand.NewPCG(seed, 0))
	oneOf := func(words string) string {
		all := strings.Fields(words)
		return all[random.IntN(len(all))]
	}
	machines := 2 + random.IntN(2)
	usual := 1 + random.IntN(machines)
	deploy := func(behaviours string) string {
		replicas := usual
		if random.IntN(4) == 0 {
			replicas = 1 + random.IntN(machines)
		}
		return fmt.Sprint("deploy ", oneOf(behaviours), " ", replicas, " ", oneOf("0 0 1 3"))
	}
	acts := []string{fmt.Sprint(machines), deploy("sound") + " +200"}
	for range 3 + random.IntN(4) {
		act := oneOf("deploy deploy deploy deploy deploy rollback restart drain drain enlist slow slow agent agent reboot leader")
		switch act {
		case "deploy":
			act = deploy("sound sound brittle brittle sick crash half")
		case "rollback":
			act += " " + oneOf("sound brittle")
		case "restart", "leader":
		default:
			act += fmt.Sprint(" ", random.IntN(machines))
		}
		acts = append(acts, act+" +"+oneOf("0 1 3 5 5 12 30 65 70 200"))
	}
	return acts
}

// shrinkStopTrial drops each act, but for the first install, without which harm is still done.
func shrinkStopTrial(t *testing.T, acts []string) []string {
	for at := len(acts) - 1; at > 1; at-- {
		if fewer := slices.Delete(slices.Clone(acts), at, at+1); playStopTrial(t, fewer) != "" {
			acts = fewer
		}
	}
	return acts
}

type stopTrial struct {
	*rig
	sent     []message.Intent
	requests uint64
	// brittle has the generations whose own release exits before its proof.
	brittle map[uint64]bool
	// halves has the one machine on which each such release works.
	halves map[string]int
	doomed map[*program]bool
	ending map[*program]bool
	// successors have followed another release on their machines, and count only once they have lasted.
	successors map[*program]bool
	last       map[int]string
	drained    map[int]bool
	// left is when each machine was last switched off, and enlisted when it was last put back in service.
	left, enlisted map[int]time.Duration
	departures     map[int]int
	harm           string
}

// playStopTrial says what harm a trial has done, if any.
func playStopTrial(t *testing.T, acts []string) string {
	machines, _ := strconv.Atoi(acts[0])
	h := &stopTrial{
		rig: newSite(t, 1, machines), brittle: map[uint64]bool{}, halves: map[string]int{}, doomed: map[*program]bool{},
		ending: map[*program]bool{}, successors: map[*program]bool{}, last: map[int]string{}, departures: map[int]int{},
		drained: map[int]bool{}, left: map[int]time.Duration{}, enlisted: map[int]time.Duration{},
	}
	h.observer = h
	for _, act := range acts[1:] {
		words := strings.Fields(act)
		h.act(words[0], words[1:len(words)-1])
		seconds, _ := strconv.Atoi(words[len(words)-1])
		h.Run(time.Duration(seconds) * time.Second)
	}
	h.Run(time.Hour)
	if status := h.status(); h.harm == "" && !status.State.Settled() && h.wanted() > 0 {
		return fmt.Sprintf("it never settles: %+v", status)
	}
	return h.harm
}

func (h *stopTrial) act(verb string, words []string) {
	number := func(at int) int {
		n, _ := strconv.Atoi(words[at])
		return n
	}
	generation := uint64(len(h.sent) + 1)
	switch verb {
	case "deploy":
		h.submit(unhooked(surging(generation, fmt.Sprint("r", generation), number(1), number(2), "APP="+words[0])), words[0])
	case "rollback":
		back := h.sent[0]
		back.Generation, back.Rollback = generation, true
		h.submit(back, words[0])
	case "restart":
		h.request(message.Request{Action: message.Restart, App: web})
	case "drain":
		h.drained[number(0)] = true
		h.request(message.Request{Action: message.Drain, Machine: number(0)})
	case "enlist":
		h.drained[number(0)], h.enlisted[number(0)] = false, h.Now()
		h.request(message.Request{Action: message.Enlist, Machine: number(0)})
	case "slow":
		h.machines[number(0)].lag = 20 * time.Second
	case "leader":
		leader := h.leader()
		leader.Kill()
		h.After(time.Second, leader.Start)
	case "agent":
		if m := h.machines[number(0)]; m.Process() != nil {
			m.firstCheck = time.Second
			h.departures[m.index]++
			m.Kill()
			h.After(time.Second, m.Host.Start)
		}
	case "reboot":
		if m := h.machines[number(0)]; m.Process() != nil {
			h.left[m.index] = h.Now()
			h.departures[m.index]++
			m.powerOff()
			h.After(40*time.Second, m.Host.Start)
		}
	default:
		h.t.Fatalf("%q is not a verb", verb)
	}
}

func (h *stopTrial) submit(in message.Intent, behaviour string) {
	h.sent, h.brittle[in.Generation] = append(h.sent, in), behaviour == "brittle"
	h.tell(message.KindIntent, in)
	for _, after := range []time.Duration{50 * time.Millisecond, 20 * time.Second} { // the second outlasts a change of leader
		h.After(after, func() { h.build(in.Release) })
	}
}

func (h *stopTrial) request(request message.Request) {
	h.requests++
	request.ID = h.requests
	h.tell(message.KindRequest, request)
}

func (h *stopTrial) reported(message.Report) {}

func (h *stopTrial) starting(p *program) {
	h.trace("%v: start %v", h.Now(), p)
	m, release, own := h.machines[p.machine], p.Env["RELEASE"], h.sent[p.Generation-1]
	h.successors[p], h.last[p.machine] = h.last[p.machine] != "" && h.last[p.machine] != release, release
	if _, tried := h.halves[release]; !tried {
		h.halves[release] = p.machine
	}
	switch {
	case p.Env["APP"] == "half" && h.halves[release] != p.machine:
		h.doomed[p] = true
		m.exit(p.ID, time.Second/2, "exit status 1")
	case p.Env["APP"] == "brittle":
		h.doomed[p] = true
		m.exit(p.ID, trialMinHealthy*2/3, "exit status 1")
	case h.brittle[p.Generation] && own.Release == p.Release:
		h.doomed[p] = true
		m.exit(p.ID, 5*time.Second, "exit status 1")
	}
}

func (h *stopTrial) isGood(p *program) bool { return p.healthy && !h.doomed[p] && !h.ending[p] }

// wanted is the fewest replicas that any deploy in play should have on the machines in service.
func (h *stopTrial) wanted() int {
	inService := 0
	for machine := range h.machines {
		// A rollback waits for no reboot.
		givenUp := h.sent[len(h.sent)-1].Rollback && h.left[machine] != 0 && h.Now()-h.left[machine] < time.Minute
		justEnlisted := h.enlisted[machine] != 0 && h.Now()-h.enlisted[machine] < place.Hiccup
		givenUp = givenUp || h.departures[machine] > 2 // nothing waits for one that keeps going down
		inService += oneIf(!h.drained[machine] && !givenUp && !justEnlisted)
	}
	fewest := slices.MinFunc(h.sent, func(x, y message.Intent) int { return int(x.Spec.Replicas - y.Spec.Replicas) })
	return min(inService, int(fewest.Spec.Replicas))
}

// successor is the version that a machine has been told to run, or nil.
func (h *stopTrial) successor(machine int) *order.Version {
	for _, c := range h.controllers {
		if a := c.apps[web]; c.Process() != nil && c.office.Role == order.Leader && a != nil && a.Slots[machine] != nil {
			return a.Slots[machine].Detail
		}
	}
	return nil
}

func (h *stopTrial) stopping(p *program) {
	h.trace("%v: stop %v", h.Now(), p)
	isProven := h.Now()-p.began > trialMinHealthy+time.Second || p.Release.Short() == h.status().Release && h.status().State.Settled()
	atStake := h.isGood(p) && isProven
	h.ending[p] = true
	good := slices.DeleteFunc(h.instances(web), func(other *program) bool {
		return !h.isGood(other) || h.successors[other] && h.Now()-other.began < order.BriefProof
	})
	if !atStake || slices.ContainsFunc(good, func(other *program) bool { return other.machine == p.machine }) {
		return
	}
	left, wanted := len(good), h.wanted()
	for _, since := range h.left {
		left += oneIf(h.Now()-since <= world.AgentTimeout) // the controller has yet to miss it
	}
	least := wanted - 1
	switch next := h.successor(p.machine); {
	case next == nil:
		least = max(least, min(1, wanted))
	case next.Spec.Rollout.MaxSurge != 0:
		least = wanted
	}
	if left < least && h.harm == "" {
		h.harm = fmt.Sprintf("at %v, %v was stopped, which leaves %d good of %d", h.Now(), p, left, wanted)
	}
}

// trace prints the starts and stops of the one trial that TRIAL gives.
func (h *stopTrial) trace(format string, args ...any) {
	if os.Getenv("TRIAL") != "" {
		h.t.Logf(format, args...)
	}
}
