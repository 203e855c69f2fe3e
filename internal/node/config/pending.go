package config

import (
	"slices"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/protocol/message"
)

// A new key counts only once `fleet apply` has saved it. A node that is installed before then
// must go by the old one, as the rest do: a ground that has never changed its charter sends none.
//
// The ground's own key is the exception. A new node must never trust one that may be stolen,
// and no report has to arrive before that change can be applied.

// keysBefore lists the keys in use that a directory's next charter replaces.
func (f CharterFile) keysBefore(next message.Charter) map[contact.Node]message.PublicKeys {
	inUse := map[contact.Node]message.PublicKeys{}
	for _, was := range f.Charter.Members {
		if used, pending := f.InUse[was.Node]; pending {
			was.Keys = used
		}
		if member, stays := next.Member(was.Node); stays && member.Role != message.Ground && member.Keys.Version > was.Keys.Version {
			inUse[was.Node] = was.Keys
		}
	}
	return inUse
}

// charterInUse is the one that nodes are given.
func (in *Installation) charterInUse() message.Charter {
	charter := in.Charter
	charter.Members = slices.Clone(charter.Members)
	for i, member := range charter.Members {
		if used, pending := in.inUse[member.Node]; pending {
			charter.Members[i].Keys = used
		}
	}
	return charter
}

// NoteApplied records in init's output that the ground has saved the keys of what was read there.
func NoteApplied(dir string, applied CharterFile) error {
	present, err := ReadCharter(dir)
	if err != nil || len(present.InUse) == 0 {
		return err
	}
	applied.InUse = nil
	present.InUse = applied.keysBefore(present.Charter)
	return charterFile.write(dir, present)
}
