package amend

import (
	"lodestar/internal/dtn/contact"
	"lodestar/internal/protocol/message"
)

// roster finds members without a search, since a fleet's draft looks up every one. It points into the list that it was made from.
type roster struct {
	numbered map[contact.Node]*message.Member
	named    map[string]*message.Member
}

func newRoster(members []message.Member) roster {
	r := roster{make(map[contact.Node]*message.Member, len(members)), make(map[string]*message.Member, len(members))}
	for i := range members {
		r.numbered[members[i].Node], r.named[members[i].Name] = &members[i], &members[i]
	}
	return r
}

func (r roster) has(node contact.Node) bool { return r.numbered[node] != nil }

// rosters are the sites as they are, as they would be, and those that were retired.
type rosters struct{ old, next, former roster }

// known is the entry that the ground has for a number, in the fleet or retired, or nil.
func (r rosters) known(node contact.Node) *message.Member {
	if r.old.has(node) {
		return r.old.numbered[node]
	}
	return r.former.numbered[node]
}
