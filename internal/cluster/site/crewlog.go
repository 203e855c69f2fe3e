package site

import (
	"fmt"
	"slices"

	"lodestar/internal/protocol/message"
)

// crewLog has what the crew has done and the ground has not confirmed, oldest first.
type crewLog struct {
	Actions []message.CrewAction `cbor:"1,keyasint,omitempty"`
	// Dropped counts those that Actions[0] stands for.
	Dropped int `cbor:"2,keyasint,omitempty"`
}

// with adds an action, unless it is there already, or does the same as the last.
func (l crewLog) with(action message.CrewAction) crewLog {
	if l.index(action.ID) >= 0 {
		return l
	}
	if n := len(l.Actions); n > 0 {
		if last := l.Actions[n-1]; last.Action == action.Action && last.App == action.App && last.Detail == action.Detail {
			return l
		}
	}
	l.Actions = append(slices.Clone(l.Actions), action)
	if len(l.Actions) > message.MostCrewActions {
		l.Actions, l.Dropped = l.Actions[1:], max(l.Dropped, 1)+1
		first := &l.Actions[0]
		first.Action, first.App, first.Detail = "actions", "", fmt.Sprintf("%d, which the cluster had no room to keep", l.Dropped)
	}
	return l
}

// after drops an action that the ground has confirmed, and all before it.
func (l crewLog) after(id uint64) crewLog {
	if at := l.index(id); at >= 0 {
		return crewLog{Actions: l.Actions[at+1:]}
	}
	return l
}

func (l crewLog) index(id uint64) int {
	return slices.IndexFunc(l.Actions, func(action message.CrewAction) bool { return action.ID == id })
}
