package ledger_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// The ledger works out what to go back to from the few steps that it keeps, and from reports that
// come late. The model keeps everything, and has the cluster itself to look at. Both are given the
// same drawn history. HISTORIES=0-100000 plays more.

func TestRollbackAndCancelAgreeWithANaiveModel(t *testing.T) {
	t.Parallel()
	first, end := uint64(0), uint64(500)
	if _, err := fmt.Sscanf(os.Getenv("HISTORIES"), "%d-%d", &first, &end); err != nil && os.Getenv("HISTORIES") != "" {
		t.Fatal("HISTORIES is not FIRST-END")
	}
	for draw := 2 * first; draw < 2*end; draw++ {
		seed := draw / 2
		history := drawUndoHistory(seed, draw%2 == 1)
		if disagreement(history) == nil {
			continue
		}
		for i := len(history) - 1; i >= 0; i-- {
			if shorter := slices.Delete(slices.Clone(history), i, i+1); disagreement(shorter) != nil {
				history, i = shorter, len(shorter)
			}
		}
		t.Errorf("seed %d: %s: %v", seed, strings.Join(history, ", "), disagreement(history))
	}
}

func drawUndoHistory(seed uint64, freezes bool) (history []string) {
	r := rand.New(rand.NewPCG(seed, 0))
	acts := []string{"deploy", "deploy", "deploy", "rollback", "cancel", "deliver", "contact", "contact"}
	if freezes {
		acts = append(acts, "freeze", "freeze", "lift", "wait", "deploy break", "rollback break", "cancel break")
	}
	// Each history has only some of the rarer acts, so that it has several of each.
	for _, rare := range [][]string{
		{"deploy broken"}, {"deploy broken hold"}, {"deploy staged", "wait"}, {"remove"}, {"remove staged", "wait"},
		{"rollback last-good"}, {"rollback first"}, {"revert"}, {"contact", "contact", "contact"},
	} {
		if r.IntN(3) == 0 {
			acts = append(acts, rare...)
		}
	}
	for range 4 + r.IntN(16) {
		history = append(history, acts[r.IntN(len(acts))])
	}
	return history
}

// naiveIntent is a saved generation. A deploy's version is its generation, and version 0 is none.
type naiveIntent struct {
	generation, version uint64
	action              api.Action
	lastGood, breaks    bool
	// undone has the generations that it keeps the cluster from choosing.
	undone     []uint64
	saved, due time.Time
	// heldBy is the freeze that it was saved in, or last reported waiting for.
	heldBy   *naiveFreeze
	seenHeld bool
}

type naiveFreeze struct {
	id     uint64
	until  time.Time
	lifted bool
}

func (in naiveIntent) removes() bool { return in.version == 0 && !in.lastGood }
func (in naiveIntent) staged() bool  { return in.due.After(in.saved) }

// naiveCluster settles each generation at once.
type naiveCluster struct {
	generation        uint64
	state             message.State
	runs, good, prior uint64
}

type undoModel struct {
	*lt.Fixture
	// intents has generation n at index n-1, and before the cluster as it was when that was saved.
	intents      []naiveIntent
	before       []naiveCluster
	broken, hold map[uint64]bool
	cluster      naiveCluster
	// delivered counts the intents that have reached the cluster.
	delivered int
	// outcomes are the true ones. reported and known are the cluster and the outcomes as of the last report.
	outcomes, known map[uint64]message.State
	reported        naiveCluster
	// freeze is the latest that was saved, and thaw the end of the latest that has reached the cluster.
	freeze *naiveFreeze
	thaw   time.Time
}

func disagreement(history []string) error {
	m := &undoModel{Fixture: lt.New(), broken: map[uint64]bool{}, hold: map[uint64]bool{}, outcomes: map[uint64]message.State{}, known: map[uint64]message.State{}}
	m.freeze = &naiveFreeze{}
	for _, act := range history {
		m.Now = m.Now.Add(time.Minute)
		switch act {
		case "wait":
			m.Now = m.Now.Add(3 * time.Hour)
		case "deliver", "contact":
			m.delivered, m.thaw = len(m.intents), m.freeze.until
		case "freeze":
			if until := m.Now.Add(2 * time.Hour); !m.frozen() {
				m.freeze = &naiveFreeze{id: m.Do(ledger.Command{Caller: &lt.Admin, Freeze: &api.Freezing{Targets: lt.On("a"), Until: until}}).Number, until: until}
			}
		case "lift":
			if m.frozen() {
				m.Do(ledger.Command{Caller: &lt.Admin, Freeze: &api.Freezing{Lift: m.freeze.id}})
				m.lift()
			}
		case "revert":
			if c := &m.cluster; c.state == message.Running && c.prior != 0 {
				c.state, c.runs, c.good, c.prior = message.Failed, c.prior, c.prior, 0
				m.outcomes[c.generation] = message.Failed
			}
		default:
			if err := m.submit(strings.Fields(act)); err != nil {
				return err
			}
		}
		if m.advance(); act == "contact" {
			m.report()
		}
		if runs := m.cluster.runs; runs != 0 && m.frozen() && m.intents[runs-1].heldBy == m.freeze {
			return fmt.Errorf("version %d runs in the freeze that held it", runs)
		}
	}
	return nil
}

// lift may reach the cluster before the next intent does, so only one that was reported with that is known to be passed over.
func (m *undoModel) lift() {
	m.freeze.until, m.freeze.lifted = m.Now, true
	for i, in := range m.intents {
		passed := m.known[in.generation] == message.Superseded || slices.ContainsFunc(m.intents[i+1:], func(later naiveIntent) bool { return later.seenHeld })
		if in.heldBy == m.freeze && (!in.seenHeld || !passed) {
			m.intents[i].heldBy = nil
		}
	}
}

func (m *undoModel) frozen() bool { return m.Now.Before(m.freeze.until) }

func (m *undoModel) apply(c naiveCluster, in naiveIntent) naiveCluster {
	c.generation, c.state = in.generation, message.Running
	if slices.Contains(in.undone, c.good) && c.prior != 0 {
		c.good, c.prior = c.prior, 0
	}
	switch {
	case in.removes():
		return naiveCluster{generation: in.generation, state: message.Removed}
	case m.broken[in.version] && (m.hold[in.version] || in.version > c.runs && m.broken[c.runs]): // later code inherits a hold
		c.state, c.runs = message.Failed, in.version
	case m.broken[in.version], in.lastGood && c.good == 0:
		c.state, c.runs = message.Failed, c.good
	case in.lastGood, in.version == c.good:
		c.runs = c.good
	default:
		c.runs, c.good, c.prior = in.version, in.version, c.good
	}
	return c
}

// mayBegin is false until an intent's time, and for a staged removal that a later generation has withdrawn.
func (m *undoModel) mayBegin(in naiveIntent, among []naiveIntent) bool {
	withdraws := func(later naiveIntent) bool {
		return later.saved.Before(in.due) && (later.removes() || !later.due.After(in.due))
	}
	return !in.due.After(m.Now) && (!in.removes() || !slices.ContainsFunc(among[in.generation:], withdraws))
}

// advance has the cluster begin the newest intent that may.
func (m *undoModel) advance() {
	arrived := m.intents[:m.delivered]
	for _, in := range slices.Backward(arrived[m.cluster.generation:]) {
		if !m.mayBegin(in, arrived) || m.Now.Before(m.thaw) && !in.breaks {
			continue
		}
		for skipped := m.cluster.generation + 1; skipped < in.generation; skipped++ {
			m.outcomes[skipped] = message.Superseded
		}
		m.cluster = m.apply(m.cluster, in)
		m.outcomes[in.generation] = m.cluster.state
		return
	}
}

func (m *undoModel) report() {
	c := m.cluster
	status := message.AppStatus{App: lt.App, Generation: c.generation, State: c.state}
	report := message.Report{Machines: 3, Remembers: true}
	if c.runs != 0 {
		status.Release = lt.Release(int(c.runs)).Short()
	}
	for _, in := range m.intents[:m.delivered] {
		if state := m.outcomes[in.generation]; state != m.known[in.generation] {
			outcome := message.Outcome{Generation: in.generation, State: state, Time: m.Now.Unix()}
			if state == message.Failed && !m.broken[in.version] && (!in.lastGood || m.known[in.generation] != 0) {
				outcome.Note = message.ByTheCrew + "it is slow"
			}
			status.Outcomes, m.known[in.generation] = append(status.Outcomes, outcome), state
		} else if in.generation > c.generation {
			waiting := message.Waiting{Generation: in.generation, Reason: message.ForTime}
			if m.Now.Before(m.thaw) && !in.due.After(m.Now) {
				held := &m.intents[in.generation-1]
				waiting.Reason, held.heldBy, held.seenHeld = message.ForFreeze, m.freeze, true
			}
			status.Waiting = append(status.Waiting, waiting)
		}
		if in.action == api.Deploy {
			report.Held = append(report.Held, lt.Release(int(in.version)).Short())
		}
	}
	if m.reported = c; m.delivered > 0 {
		report.Apps = []message.AppStatus{status}
	}
	m.Hear("a", report)
}

func (m *undoModel) submit(words []string) error {
	has := func(word string) bool { return slices.Contains(words, word) }
	in := naiveIntent{generation: uint64(len(m.intents) + 1), action: api.Action(words[0]), saved: m.Now, due: m.Now}
	submission := lt.Act(in.action, "a")
	if in.action == api.Deploy {
		submission = lt.Deploy(int(in.generation), "a")
		m.broken[in.generation], m.hold[in.generation] = has("broken"), has("hold")
	}
	if has("hold") {
		submission.Spec.Rollout.OnFailure = spec.Hold
	}
	if has("staged") {
		in.due = m.Now.Add(5 * time.Hour)
		submission.NotBefore = in.due
	}
	if submission.LastGood = has("last-good"); has("first") {
		submission.To = 1
	}
	submission.BreakFreeze = has("break")
	refusal := m.SubmitAs(lt.Admin, submission, 10, 1).Refusal
	if refusal == nil {
		step := m.Pair("a", lt.App).Newest()
		in.version, in.lastGood, in.breaks, in.undone = step.Origin, step.LastGood, step.BreaksFreeze, step.Undone
	}
	if m.frozen() && !in.breaks && !in.staged() {
		in.heldBy = m.freeze
	}
	var err error
	switch {
	case len(m.intents) == 0 && in.action != api.Deploy:
	case in.action == api.Cancel:
		err = m.judgeCancel(in, refusal)
	case in.action == api.Rollback && len(words) == 1:
		err = m.judgeRollback(in, refusal)
	case in.action != api.Rollback && refusal != nil:
		err = refusal
	}
	if refusal == nil {
		m.intents, m.before = append(m.intents, in), append(m.before, m.cluster)
	}
	return err
}

// judgeCancel demands that the cluster ends as it might have, had the deploy never been saved.
func (m *undoModel) judgeCancel(cancel naiveIntent, refusal *api.Error) error {
	deploy := m.intents[len(m.intents)-1]
	if cancellable := deploy.action == api.Deploy && m.reported.generation < deploy.generation; !cancellable && refusal == nil {
		return fmt.Errorf("generation %d was cancelled, though no deploy waits", deploy.generation)
	} else if !cancellable {
		return nil
	}
	before := m.before[deploy.generation-1]
	endings := m.endings(before, m.intents[before.generation:deploy.generation-1])
	if cancel.breaks { // it goes to what the cluster would run while the freeze lasts
		free := slices.DeleteFunc(slices.Clone(m.intents[before.generation:deploy.generation-1]), func(in naiveIntent) bool { return m.frozen() && in.heldBy == m.freeze })
		if endings = append(endings, m.endings(before, free)...); m.frozen() && cancel.lastGood {
			endings = append(endings, before.runs)
		}
	}
	if refusal != nil {
		// It may not start old code beside a failure that was left in place, nor guess how a second try of a failed version ends.
		retried := slices.ContainsFunc(m.intents[m.reported.generation:], func(in naiveIntent) bool {
			return in.action != api.Deploy && in.version != 0 && m.knownToFail(in.version, m.intents)
		})
		// Nor can it both keep a staged generation that falls due on its way, and deliver an unreported one from before that.
		staged := slices.IndexFunc(m.intents[:deploy.generation-1], func(in naiveIntent) bool {
			return in.due.After(m.Now) && m.known[in.generation] == 0 && !in.removes()
		})
		owes := staged >= 0 && (m.reported.runs == 0 || slices.ContainsFunc(m.intents[m.reported.generation:deploy.generation-1], func(in naiveIntent) bool { return !in.due.After(m.Now) }))
		if owes && strings.Contains(refusal.Error(), "staged generation") {
			return nil
		}
		if m.broken[m.reported.runs] || retried || strings.Contains(refusal.Error(), "no longer keeps") {
			return nil
		}
		return fmt.Errorf("the cluster would have run one of %v: %w", endings, refusal)
	}
	// One that comes too late can be right only if the ground knew how things stood.
	late, informed := m.cluster.generation == deploy.generation, m.reported == before && before.generation == deploy.generation-1
	// Nor can the ground know what the cluster has chosen, in a revert or a return to its last good release, before that is reported.
	choiceUnheard := slices.ContainsFunc(m.intents, func(in naiveIntent) bool {
		reverted := m.outcomes[in.generation] == message.Failed && !m.broken[in.version]
		return reverted && m.known[in.generation] != message.Failed || in.lastGood && m.known[in.generation] == 0
	})
	if choiceUnheard { // it must then be right for the cluster as that was last reported
		endings = append(endings, m.endings(m.reported, m.intents[m.reported.generation:deploy.generation-1])...)
	}
	if runs := m.apply(m.cluster, cancel).runs; (!late || informed) && !slices.Contains(endings, runs) {
		return fmt.Errorf("the cancellation leaves version %d, where the cluster would have run one of %v", runs, endings)
	}
	return nil
}

// endings lists what a cluster may come to run after some intents. It may skip any that a later one
// supersedes, and a staged one may never have had its time.
func (m *undoModel) endings(c naiveCluster, intents []naiveIntent) (versions []uint64) {
	if len(intents) == 0 {
		return []uint64{c.runs}
	}
	next, rest := intents[0], intents[1:]
	if !next.due.After(m.Now) {
		versions = m.endings(m.apply(c, next), rest)
	}
	if next.staged() || slices.ContainsFunc(rest, func(later naiveIntent) bool { return !later.due.After(m.Now) }) {
		versions = append(versions, m.endings(c, rest)...)
	}
	slices.Sort(versions)
	return slices.Compact(versions)
}

func (m *undoModel) judgeRollback(rollback naiveIntent, refusal *api.Error) error {
	wanted := m.beforeLatestDeploy()
	switch {
	case m.inDoubt() && (rollback.lastGood || refusal != nil && strings.Contains(refusal.Error(), "--to")):
	case refusal == nil && rollback.version != wanted, refusal == nil && wanted == 0:
		return fmt.Errorf("the rollback goes to version %d, not %d", rollback.version, wanted)
	case refusal != nil && wanted != 0 && !strings.Contains(refusal.Error(), "no longer keeps"):
		return fmt.Errorf("it should go to version %d: %w", wanted, refusal)
	}
	return nil
}

// inDoubt reports whether an unreported generation could have waited, or been followed by a choice of the
// cluster's. What the cluster then chooses is judged on real controllers, by TestGoingBackReturnsToWhatRan.
func (m *undoModel) inDoubt() bool {
	return slices.ContainsFunc(m.intents, func(in naiveIntent) bool {
		return m.known[in.generation] == 0 && (m.mayHaveFrozen(in) || in.staged() || in.lastGood)
	})
}

func (m *undoModel) mayHaveFrozen(in naiveIntent) bool {
	return in.seenHeld || !in.breaks && !m.freeze.lifted && m.freeze.until.After(in.saved)
}

// beforeLatestDeploy is the manual's rule: the version from before the latest deploy or removal, passing over
// whatever is known to have failed, was taken back, or was superseded before its time or in a freeze.
func (m *undoModel) beforeLatestDeploy() uint64 {
	latest := len(m.intents) - 1
	for m.intents[latest].action != api.Deploy && m.intents[latest].action != api.Remove {
		latest--
	}
	for _, in := range slices.Backward(m.intents[:latest]) {
		later := m.intents[in.generation:]
		ran, began := m.known[in.generation] == message.Running, m.known[in.generation] != 0 && m.known[in.generation] != message.Superseded
		early := !m.mayBegin(in, m.intents) || slices.ContainsFunc(later, func(l naiveIntent) bool { return l.due.Before(in.due) })
		heldUp := in.heldBy != nil && (m.Now.Before(in.heldBy.until) || slices.ContainsFunc(later, func(l naiveIntent) bool { return l.due.Before(in.heldBy.until) }))
		failed := m.knownToFail(in.version, later) || !ran && m.knownToFail(in.version, m.intents)
		takenBack := slices.ContainsFunc(later, func(l naiveIntent) bool {
			leftItRunning := ran && (l.lastGood || m.known[l.generation] == message.Failed)
			return l.action != api.Deploy && !l.removes() && l.version < in.version && !leftItRunning
		})
		switch {
		case early && !began, heldUp && !began, m.mayHaveFrozen(in) && m.known[in.generation] == message.Superseded:
		case in.removes():
			return 0
		case !in.lastGood && !failed && !takenBack:
			return in.version
		}
	}
	return 0
}

func (m *undoModel) knownToFail(version uint64, among []naiveIntent) bool {
	return slices.ContainsFunc(among, func(in naiveIntent) bool { return in.version == version && m.known[in.generation] == message.Failed })
}
