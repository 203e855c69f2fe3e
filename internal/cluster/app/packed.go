package app

import "slices"

// InRecord is how many waiting intents are stored in the record itself.
const InRecord = 8

// Packed is the record as a command, which follows the previous record.
func (r *Record) Packed(previous *Record) *Record {
	packed := *r
	packed.Waiting = slices.Clip(r.Waiting[:min(InRecord, len(r.Waiting))])
	stored := previous.Waiting[previous.Inline:]
	for _, intent := range r.Waiting[len(packed.Waiting):] {
		packed.Apart = append(packed.Apart, intent.Generation)
		if at, ok := slices.BinarySearchFunc(stored, intent.Generation, ByGeneration); !ok || stored[at].Revision != intent.Revision || slices.Contains(r.replaced, intent.Generation) {
			packed.Added = append(packed.Added, intent)
		}
	}
	return &packed
}
