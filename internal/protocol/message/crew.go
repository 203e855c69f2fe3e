package message

// CrewAction is something that a cluster's crew did, for the ground's audit log.
type CrewAction struct {
	// ID is drawn at random, so that no lost log can repeat it.
	ID uint64 `cbor:"1,keyasint"`
	// Time is in Unix seconds.
	Time int64 `cbor:"2,keyasint,omitempty"`
	// Action is the name of the command, such as hold.
	Action string `cbor:"3,keyasint"`
	App    string `cbor:"4,keyasint,omitempty"`
	// Detail is the crew's reason, or names a machine.
	Detail string `cbor:"5,keyasint,omitempty"`
}

// MostCrewActions bounds those that wait for a Receipt. Past it, the oldest give way to one that counts them.
const MostCrewActions = 200

// Action is how an override is reported once another has replaced it.
func (o Override) Action() CrewAction {
	return CrewAction{ID: uint64(o.Time), Time: o.Time, Action: "override", Detail: o.Reason}
}
