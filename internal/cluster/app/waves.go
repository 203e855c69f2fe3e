package app

import (
	"slices"

	"lodestar/internal/cluster/known"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/protocol/message"
)

// WaveTicket is what a record keeps so as to tell other clusters of a success.
type WaveTicket struct {
	Generation uint64         `cbor:"1,keyasint"`
	Began      int64          `cbor:"2,keyasint"`
	Ticket     message.Ticket `cbor:"3,keyasint"`
	// Tell joins the value's followers, which outlast the log: they must hear when a ticket is withdrawn.
	Tell []contact.Node `cbor:"4,keyasint"`
}

func (r *Record) noteWave(intent message.Intent, now int64) {
	if len(intent.Wave.Tell) > 0 {
		r.Wave = WaveTicket{Generation: intent.Generation, Began: now, Ticket: intent.Wave.Ticket, Tell: intent.Wave.Tell}
	}
}

// TakesBack reports whether a rollback or a removal waits behind a generation.
func (r *Record) TakesBack(generation uint64) bool {
	return slices.ContainsFunc(r.Waiting, func(w message.Intent) bool { return (w.Rollback || w.Remove) && w.Generation > generation })
}

// awaitsWave reports whether an intent is of a later wave, which has yet to open.
func awaitsWave(w message.Intent) bool { return w.Paused && w.Wave.Ticket != message.Ticket{} }

// behindGate is the intents that wait behind the first of a later wave, and will supersede it.
func (r *Record) behindGate() []message.Intent {
	if first := slices.IndexFunc(r.Waiting, awaitsWave); first >= 0 {
		return slices.DeleteFunc(slices.Clone(r.Waiting[first+1:]), r.Waiting[first].IsFollowedBy)
	}
	return nil
}

// supersedesLater reports whether an intent leaves older gates open until its time comes.
func supersedesLater(w message.Intent) bool {
	return !w.Paused && w.NotBefore != 0 && !w.Rollback && !w.Remove
}

// staged lists the generations that will shut a gate with no change to the record.
func (r *Record) staged() (generations []uint64) {
	for _, w := range r.behindGate() {
		if supersedesLater(w) {
			generations = append(generations, w.Generation)
		}
	}
	return generations
}

// shut is the newest waiting intent that the ground has paused, which takes any gate away, or that
// has superseded an earlier one's. The keepers hold it, since a lost log takes what waits.
// A staged generation that the log has lost counts too, since its time went with it.
func (r *Record) shut(staged []uint64) known.Revision {
	shut := []known.Revision{{}}
	for _, w := range r.Waiting {
		if w.Paused && w.Revision > 0 && len(w.Wave.Gate) == 0 {
			shut = append(shut, known.Revision{Generation: w.Generation, Revision: w.Revision})
		}
	}
	for _, w := range r.behindGate() {
		if !supersedesLater(w) {
			shut = append(shut, known.Revision{Generation: w.Generation})
		}
	}
	for _, generation := range staged {
		if _, waits := slices.BinarySearchFunc(r.Waiting, generation, ByGeneration); !waits && generation > r.Generation {
			shut = append(shut, known.Revision{Generation: generation})
		}
	}
	return slices.MaxFunc(shut, known.Revision.Compare)
}
