package outbox

import (
	"maps"
	"slices"

	"lodestar/internal/content/digest"
	"lodestar/internal/platform/replica"
)

// A ground that was restored from a backup may lack crates for which it had given a receipt. The site still
// has the newest of each box. So each leader lists those on its waybill, and sends any that the answer leaves out.

// doubt is a leader's question to a ground that has been restored or vouched for.
type doubt struct {
	// epoch is the ground's, and round the first Waybill.Round that lists the crates.
	epoch  uint64
	round  uint32
	crates map[digest.Short]bool
}

// recheck asks about the crates here that count as home, and acts on the answer.
func (s *sender) recheck() {
	if epoch := s.config.GroundEpoch(); epoch > max(s.doubt.epoch, replica.FirstEpoch) {
		s.doubt = doubt{epoch: epoch, crates: map[digest.Short]bool{}}
		for id := range s.crates {
			if s.home.has(id) {
				s.doubt.crates[id.Short()] = true
			}
		}
		if len(s.doubt.crates) > 0 { // no answer to an earlier leader may pass for this one's
			s.round = max(s.round, s.receipt.Round, uint32(s.config.Link.Now().Unix())) + 1
			s.doubt.round = s.round
		}
	}
	if len(s.doubt.crates) == 0 || s.receipt.Round < s.doubt.round {
		return
	}
	for _, id := range s.receipt.Home {
		delete(s.doubt.crates, id)
	}
	// Another controller may tell of the old receipt again, so this is repeated until the crate is home.
	s.home.forget(s.doubt.listed())
}

func (d doubt) listed() []digest.Short { return slices.Sorted(maps.Keys(d.crates)) }
