package message

// Cause is why a generation failed. It is zero if the site did not say: read it through Why.
type Cause uint8

// The causes. Their numbers are part of the wire format.
const (
	// InRollout is a failure of the release's instances or runs, some of which may have started.
	InRollout Cause = iota + 1
	// InHook came before any instance was replaced.
	InHook
	// ByCrew is the crew's revert, of a generation that may have succeeded before.
	ByCrew
	// Untried says nothing of a release, since none was started.
	Untried
	// OnProbation is the cluster's verdict on a generation that was running.
	OnProbation
	// WithGroup says nothing of a release either: it was reverted because another app of its Ties.Group failed.
	WithGroup
)

func (c Cause) String() string {
	return name(c, "", "rollout", "hook", "crew", "untried", "probation", "group")
}
