package api

import (
	"fmt"
	"strings"
	"time"

	"lodestar/internal/protocol/message"
)

// Wait is what keeps a generation from beginning. Programs decide by it, and String words it for people.
// Its Kind says which other fields are set. The zero Wait is none.
type Wait struct {
	Kind WaitKind `json:"kind"`
	// Halted is set if it will not end until someone acts.
	Halted bool `json:"halted,omitempty"`
	// Behind is set if the wait is that of this earlier, required generation.
	Behind uint64 `json:"behind,omitempty"`
	// Reapply is set if App was reverted with its group, and the change that mends that could not take it along.
	Reapply bool `json:"reapply,omitempty"`
	// App is the other app that it waits for. Generation is one of that app's, or else of its own.
	App        string `json:"app,omitempty"`
	Generation uint64 `json:"generation,omitempty"`
	// Wave is the one that has not opened. Clusters names a few of the canaries that keep it shut, and Others counts the rest.
	Wave     int      `json:"wave,omitempty"`
	Clusters []string `json:"clusters,omitempty"`
	Others   int      `json:"others,omitempty"`
	Relays   []string `json:"relays,omitempty"`
	// Time is when it ends, or for WaitUnderWay since when it has stood still.
	Time   time.Time `json:"time,omitzero"`
	Freeze uint64    `json:"freeze,omitempty"`
	// Reason is the cluster's, by its number in a report.
	Reason   message.Reason `json:"reason,omitempty"`
	Percent  int            `json:"percent,omitempty"`
	Healthy  int            `json:"healthy,omitempty"`
	Replicas int            `json:"replicas,omitempty"`
	// Detail is for people alone: the crew's words, a cluster's note, or figures.
	Detail string `json:"detail,omitempty"`
	// Also is a lesser wait, or a doubt, that goes with it.
	Also *Wait `json:"also,omitempty"`
}

// WaitKind is the stable code of a Wait. Later releases add some.
type WaitKind string

// The waits for the ground, and for what it has lost.
const (
	WaitGroundMute      WaitKind = "ground-mute"
	WaitBelowFloor      WaitKind = "below-floor"
	WaitRepeatedUpgrade WaitKind = "repeated-upgrade"
	WaitPauseOverruled  WaitKind = "pause-overruled"
	WaitOpenedByLost    WaitKind = "opened-by-lost-order"
	WaitRequiredLost    WaitKind = "required-lost"
	WaitReleaseLost     WaitKind = "release-lost"
	WaitUndisclosed     WaitKind = "undisclosed"
)

// The waits that an operator has asked for.
const (
	WaitWithdrawn     WaitKind = "withdrawn"
	WaitWithdrawing   WaitKind = "withdrawing"
	WaitPaused        WaitKind = "paused"
	WaitPausing       WaitKind = "pausing"
	WaitStaged        WaitKind = "staged"
	WaitStagedRemoval WaitKind = "staged-removal"
	WaitWindow        WaitKind = "window"
	WaitFreeze        WaitKind = "freeze"
)

// The waits for a wave.
const (
	WaitWave             WaitKind = "wave"
	WaitWaveMayBeOpen    WaitKind = "wave-may-be-open"
	WaitPromotion        WaitKind = "promotion"
	WaitCanary           WaitKind = "canary"
	WaitCanaryProbation  WaitKind = "canary-probation"
	WaitCanaryRun        WaitKind = "canary-run"
	WaitCanaryBrief      WaitKind = "canary-brief"
	WaitCanaryFailed     WaitKind = "canary-failed"
	WaitCanaryUnhealthy  WaitKind = "canary-unhealthy"
	WaitCanaryTakenBack  WaitKind = "canary-taken-back"
	WaitCanarySuperseded WaitKind = "canary-superseded"
	WaitCanaryStranded   WaitKind = "canary-stranded"
	WaitCanaryRetired    WaitKind = "canary-retired"
)

// The waits for an app that it needs, for a user that needs it, and for a partner in its group.
const (
	WaitNeed              WaitKind = "need"
	WaitNeedAbsent        WaitKind = "need-absent"
	WaitNeedRemoved       WaitKind = "need-removed"
	WaitNeedOtherCode     WaitKind = "need-other-code"
	WaitNeedFailed        WaitKind = "need-failed"
	WaitNeedStranded      WaitKind = "need-stranded"
	WaitNeedRolledBack    WaitKind = "need-rolled-back"
	WaitUser              WaitKind = "user"
	WaitPartner           WaitKind = "partner"
	WaitPartnerHeldBack   WaitKind = "partner-held-back"
	WaitPartnerHalted     WaitKind = "partner-halted"
	WaitPartnerFailed     WaitKind = "partner-failed"
	WaitPartnerRolledBack WaitKind = "partner-rolled-back"
)

// The waits for the links.
const (
	WaitMedia       WaitKind = "media"
	WaitBearer      WaitKind = "bearer"
	WaitRelay       WaitKind = "relay"
	WaitContact     WaitKind = "contact"
	WaitOnItsWay    WaitKind = "on-its-way"
	WaitFirstReport WaitKind = "first-report"
)

// The waits on the cluster. All but the first are those of a required generation, so they have a Behind.
const (
	WaitCluster   WaitKind = "cluster"
	WaitMachine   WaitKind = "machine"
	WaitStuck     WaitKind = "stuck"
	WaitReverting WaitKind = "reverting"
	WaitRun       WaitKind = "run"
	WaitUnderWay  WaitKind = "under-way"
)

// IsZero reports whether nothing is waited for.
func (w Wait) IsZero() bool { return w.Kind == "" }

// Is reports whether it is a generation's own wait for a reason that its cluster gives.
func (w Wait) Is(reason message.Reason) bool {
	return w.Kind == WaitCluster && w.Reason == reason && w.Behind == 0
}

// And adds a lesser wait, unless that is none.
func (w Wait) And(also Wait) Wait {
	if !also.IsZero() {
		w.Also = &also
	}
	return w
}

// WaveIsHalted reports whether its wave, or a partner's, will not open by itself, because of what became of an earlier one.
func (w Wait) WaveIsHalted() bool { return w.Behind == 0 && w.Kind.haltsWave() }

func (k WaitKind) haltsWave() bool {
	switch k {
	case WaitCanaryFailed, WaitCanaryUnhealthy, WaitCanaryTakenBack, WaitCanarySuperseded, WaitCanaryStranded, WaitCanaryRetired, WaitCanaryBrief, WaitPartnerHalted:
		return true
	}
	return false
}

// IsForFailure reports whether it waits, directly or not, for a generation of another app that has failed.
func (w Wait) IsForFailure() bool {
	return w.Kind == WaitNeedFailed || w.Kind == WaitNeedStranded || w.Kind == WaitPartnerFailed
}

// IsWithdrawn reports whether a later generation keeps this one from ever beginning, or is on its way to.
func (w Wait) IsWithdrawn() bool {
	return w.Behind == 0 && (w.Kind == WaitWithdrawn || w.Kind == WaitWithdrawing)
}

// OrNil is how a field that may have no wait holds one.
func (w Wait) OrNil() *Wait {
	if w.IsZero() {
		return nil
	}
	return &w
}

const haltedWave = "halted: "

func (w Wait) String() string {
	text := w.words()
	if w.Kind.haltsWave() {
		text = haltedWave + text
	}
	if w.Reapply {
		text = fmt.Sprintf("apply the file of %s again: %s", w.App, text)
	}
	if w.Behind != 0 {
		text = fmt.Sprintf("behind required generation %d: %s", w.Behind, text)
	}
	if w.Also != nil {
		text += "; " + w.Also.String()
	}
	return text
}

func (w Wait) words() string {
	switch w.Kind {
	case "":
		return ""
	case WaitGroundMute, WaitBearer, WaitMachine:
		return w.Detail
	case WaitBelowFloor:
		return "nothing starts, since both the ground and the cluster may have lost a later generation; deploy what is wanted again, or remove the app"
	case WaitRepeatedUpgrade:
		return "the cluster runs a package that is below its level, and starts nothing until it has an upgrade of Lodestar; see `lodestar status lodestar`"
	case WaitPauseOverruled:
		return "the cluster has had a later order than this pause, which the ground has lost; pause it again, or resume it"
	case WaitOpenedByLost:
		return "its wave was opened by an order that the ground has lost, so it waits for no other cluster; pause it, or promote it again"
	case WaitRequiredLost:
		return "a required generation that the ground has lost must settle first, unless --abandon waives it"
	case WaitReleaseLost:
		return "no replica of the ground has its release; deploy its artifact again"
	case WaitUndisclosed:
		return "it has not begun"

	case WaitWithdrawn:
		return fmt.Sprint("withdrawn by generation ", w.Generation)
	case WaitWithdrawing:
		return fmt.Sprint("withdrawn by generation ", w.Generation, ", but it may begin before that arrives")
	case WaitPaused:
		return "paused"
	case WaitPausing:
		return "pause on its way: it may begin before that arrives"
	case WaitStaged:
		return "staged until " + w.when()
	case WaitStagedRemoval:
		return "staged until " + w.when() + " as a removal"
	case WaitWindow:
		return "it waits for its window, at " + w.when()
	case WaitFreeze:
		return fmt.Sprintf("freeze %d keeps it until %s", w.Freeze, w.when())

	case WaitWave:
		return "its wave has not opened"
	case WaitWaveMayBeOpen:
		return "its wave may have opened without the ground"
	case WaitPromotion:
		return fmt.Sprintf("wave %d waits for an operator to promote it", w.Wave)
	case WaitCanary:
		return "an earlier wave has not reported success on " + w.canaries()
	case WaitCanaryProbation:
		return "it waits for the end of its probation on " + w.canaries()
	case WaitCanaryRun:
		return "it waits for a successful run on " + w.canaries()
	case WaitCanaryBrief:
		return fmt.Sprintf("no instance ran unbroken for its probation on %s, so wave %d waits for an operator to promote it", w.canaries(), w.Wave)
	case WaitCanaryFailed:
		return "it failed on " + w.canaries()
	case WaitCanaryUnhealthy:
		return "it was last seen unhealthy on " + w.canaries()
	case WaitCanaryTakenBack:
		return "an operator took it back on " + w.canaries()
	case WaitCanarySuperseded:
		return "a newer generation superseded it on " + w.canaries()
	case WaitCanaryStranded:
		return "it waits for an app that has failed on " + w.canaries()
	case WaitCanaryRetired:
		return fmt.Sprintf("%s was retired untried, so wave %d waits for an operator to promote it", w.canaries(), w.Wave)

	case WaitNeed:
		return w.need()
	case WaitNeedAbsent:
		return w.need() + ", which has not been deployed there"
	case WaitNeedRemoved:
		return w.need() + ", which is being removed there"
	case WaitNeedOtherCode:
		return w.need() + ", which has other code than is wanted there"
	case WaitNeedFailed:
		return w.need() + ", which has failed there"
	case WaitNeedStranded:
		return w.need() + ", which waits for an app that has failed there"
	case WaitNeedRolledBack:
		return w.need() + ", which was rolled back there"
	case WaitUser:
		return "it stays while another app runs, or may go back to, a release that needs it"
	case WaitPartner:
		return w.partner() + ", which has yet to arrive"
	case WaitPartnerHeldBack:
		return w.partner() + ", which is paused, or waits for its wave"
	case WaitPartnerHalted:
		return w.partner() + ", which waits for a wave that is halted"
	case WaitPartnerFailed:
		return w.partner() + ", which has failed there"
	case WaitPartnerRolledBack:
		return w.partner() + ", which was rolled back there"

	case WaitMedia:
		return "on carried media"
	case WaitRelay:
		return "relay " + strings.Join(w.Relays, " and relay ") + " on the way has gone silent"
	case WaitContact:
		return "no contact is planned"
	case WaitOnItsWay:
		return "on its way"
	case WaitFirstReport:
		return "no report of it yet"

	case WaitCluster:
		return w.reported()
	case WaitStuck:
		return "its rollout is stuck: " + w.Detail
	case WaitReverting:
		return "it has failed, and is being reverted"
	case WaitRun:
		return "its run has not ended"
	case WaitUnderWay:
		return w.progress()
	}
	return string(w.Kind)
}

func (w Wait) when() string { return w.Time.UTC().Format(time.RFC3339) }

func (w Wait) canaries() string {
	names := w.Clusters[:len(w.Clusters):len(w.Clusters)]
	if w.Others == 1 {
		names = append(names, "1 other cluster")
	} else if w.Others > 1 {
		names = append(names, fmt.Sprint(w.Others, " other clusters"))
	}
	return strings.Join(names, ", ")
}

// need takes generation 0 for any.
func (w Wait) need() string {
	if w.Generation == 0 {
		return "it needs " + w.App
	}
	return fmt.Sprintf("it needs generation %d of %s", w.Generation, w.App)
}

func (w Wait) partner() string {
	return fmt.Sprintf("it begins with generation %d of %s", w.Generation, w.App)
}

func (w Wait) reported() string {
	switch {
	case w.Percent > 0:
		return fmt.Sprintf("%d%% of its release has arrived", w.Percent)
	case w.Detail != "":
		return w.Reason.String() + ": " + w.Detail
	}
	return w.Reason.String()
}

// progress has in Detail how long an instance may take.
func (w Wait) progress() string {
	text := fmt.Sprintf("its rollout has %d of %d healthy", w.Healthy, w.Replicas)
	if w.Detail != "" {
		text += fmt.Sprintf(", and has not got on since %s; each instance may take %s", w.when(), w.Detail)
	}
	return text
}
