package spec

import "cmp"

// SendAhead says whether an app's newest release goes to its other clusters before it is deployed there.
type SendAhead string

// WhenIdle is the default, for which the empty value stands too.
const (
	WhenIdle SendAhead = "idle"
	Never    SendAhead = "never"
)

func (s SendAhead) check(field string) error {
	return oneOf(field, cmp.Or(s, WhenIdle), WhenIdle, Never)
}
