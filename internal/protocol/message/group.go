package message

import "lodestar/internal/protocol/spec"

// Ties are what a deploy that `apply` saved has to do with the other apps of its change, on one cluster.
type Ties struct {
	// Awaits has the generation that the change's files describe, of each app that this one needs. It begins only once those have run.
	// A removal has those of the apps that needed this one until then, and begins once they no longer can.
	Awaits spec.Needs `cbor:"1,keyasint,omitempty"`
	// Group has the generation of each other app that changed with it, and is joined to it by needs, in either
	// direction. None begins until all have arrived. If one fails, the others are reverted, or do not begin.
	Group spec.Needs `cbor:"2,keyasint,omitempty"`
	// Undoes marks a removal that takes a change back. Unlike any other, it does not let the rest of the app's group go on.
	Undoes bool `cbor:"3,keyasint,omitempty"`
	// GivesBack marks a removal that takes back an install in Kubernetes. What was handed over to that is given back, and not deleted.
	GivesBack bool `cbor:"4,keyasint,omitempty"`
	// Excludes is for a rollback of Files. It has the deploys of each user that belong to other commits, and so keep the files that they have.
	Excludes map[string]spec.Generations `cbor:"5,keyasint,omitempty"`
	// Rejoins is the Group of a rollback, as it is sent. Release 3.0 would have even that wait for a Group.
	Rejoins spec.Needs `cbor:"480,keyasint,omitempty"`
	// Retries marks the undoing of a change, whose Rejoins are not known to have passed. Those are tried again with it, even if they have failed.
	Retries bool `cbor:"940,keyasint,omitempty"`
	// Suits is for Files. It has the generation of a user that they changed with, once older code has taken its place in Group.
	Suits spec.Needs `cbor:"490,keyasint,omitempty"`
	// Outlasts is for a removal in a change. It names the app's users that are removed or rolled back with it, which go first.
	Outlasts []string `cbor:"491,keyasint,omitempty"`
	// WhileNeededBy is for a return to a release that had been pruned. It begins only while one of these may need it. A removal follows.
	WhileNeededBy []string `cbor:"492,keyasint,omitempty"`
	// Again marks a deploy that only repeats this earlier one, as do all between them, because another app of its group has changed.
	// It also marks the undoing of such a deploy's change.
	Again uint64 `cbor:"700,keyasint,omitempty"`
	// Aside is set by a cluster, in its own record, for such a deploy that takes no part in its group.
	Aside bool `cbor:"701,keyasint,omitempty"`
}

// IsZero reports whether there are none.
func (t Ties) IsZero() bool {
	return len(t.Awaits)+len(t.Group)+len(t.Excludes)+len(t.Rejoins)+len(t.Suits)+len(t.Outlasts)+len(t.WhileNeededBy) == 0 && !t.Undoes && !t.GivesBack && t.Again == 0
}
