package spec

// Stamp says which code and which Files go together on one cluster. Whichever of two generations was saved later
// speaks for both, so no stamp ever changes. A version keeps its own when the cluster returns to it unaided.
type Stamp struct {
	// Generation is the one that was stamped.
	Generation uint64 `cbor:"1,keyasint,omitempty"`
	// With has each of the Files that the app uses, or each app that uses these Files.
	With map[string]Match `cbor:"2,keyasint,omitempty"`
}

// Match is what a Stamp says of one other app.
type Match struct {
	// Through is that app's newest generation at the time. Apart has those up to it that belong to other commits.
	Through uint64      `cbor:"1,keyasint,omitempty"`
	Apart   Generations `cbor:"2,keyasint,omitempty"`
	// For is set in Files that were deployed without their user. It is the generation that is to try them.
	For uint64 `cbor:"3,keyasint,omitempty"`
}

// IsZero is true of an app that has nothing to do with Files, and of one that release 3.1 saved.
func (s Stamp) IsZero() bool { return s.Generation == 0 }

// GoesWith says nothing of a generation that was saved after the stamp.
func (s Stamp) GoesWith(app string, generation uint64) (goes, said bool) {
	match := s.With[app]
	return !match.Apart.Has(generation), match.Through != 0 && generation <= match.Through
}

// GoTogether is GoesWith for the stamps of some code and some Files, whichever speaks.
func GoTogether(user string, code Stamp, name string, files Stamp) (goes, said bool) {
	goes, said = code.GoesWith(name, files.Generation)
	if said {
		return goes, true
	}
	return files.GoesWith(user, code.Generation)
}
