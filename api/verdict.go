package api

// The states that only a Verdict has.
const (
	// StateWaiting is a generation that its cluster has, and has not begun.
	StateWaiting = "waiting"
	// StateHalted is one that will not begin until someone acts.
	StateHalted = "halted"
	// StateStuck is a rollout that cannot go on by itself.
	StateStuck = "stuck"
	// StateDegraded and StateDown have succeeded, and since lost some instances, or all.
	StateDegraded = "degraded"
	StateDown     = "down"
)

// Verdict is the ground's reading of a row of status. The commands and the
// console show it, so that they cannot disagree.
type Verdict struct {
	// State is that of the desired generation.
	State string `json:"state" enum:"pending,waiting,halted,rolling-out,stuck,running,degraded,down,failed,removed"`
	// Observed is that of the observed generation, if there is one. A scheduled
	// job is failed from a run that did not succeed until one that does.
	Observed string `json:"observed,omitempty" enum:"rolling-out,stuck,running,degraded,down,failed,removed"`
	// Cause says why the desired generation is in its State.
	Cause string `json:"cause,omitempty"`
	// Attention is set if either generation needs a person.
	Attention bool `json:"attention,omitempty"`
	// Actions are those that the caller's roles, the kind of app and its state allow.
	Actions []string `json:"actions,omitempty" enum:"deploy,rollback,remove,cancel,pause,resume,next-wave,reprioritise,logs,fetch,restart"`
}
