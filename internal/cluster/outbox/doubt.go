package outbox

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"lodestar/internal/content/digest"
	"lodestar/internal/platform/replica"
	"lodestar/internal/protocol/message"
)

// A ground that was restored from a backup may lack crates for which it had given a receipt. The site still
// has the newest of each box. So each leader lists those on its waybill, and sends any that the answer leaves out.
// It also lists the last that it has deleted, and tells of a loss if the ground lacks one of those.

// doubt is a leader's question to a ground that has been restored or vouched for.
type doubt struct {
	// epoch is the ground's, and round the first Waybill.Round that lists the crates.
	epoch  uint64
	round  uint32
	crates map[digest.Short]bool
	// dropped are those of the crates that the site no longer has.
	dropped []message.Crate
	// due is when the answer is overdue, and doublings how often it has been.
	due       time.Duration
	doublings int
}

// recheck asks about the crates here that count as home, and acts on the answer.
func (s *sender) recheck() {
	if epoch := s.config.GroundEpoch(); epoch > max(s.doubt.epoch, replica.FirstEpoch) {
		s.doubt = doubt{epoch: epoch, crates: map[digest.Short]bool{}, dropped: s.lastDropped()}
		for _, label := range s.doubt.dropped {
			s.doubt.crates[label.Release.Short()] = true
		}
		for id := range s.crates {
			if s.home.has(id) {
				s.doubt.crates[id.Short()] = true
			}
		}
		if len(s.doubt.crates) > 0 { // no answer to an earlier leader may pass for this one's
			s.round = max(s.round, s.receipt.Round, uint32(s.config.Link.Now().Unix())) + 1
			s.doubt.round, s.doubt.due = s.round, s.loop.Elapsed()+s.config.Link.AnswerTime()
		}
	}
	if len(s.doubt.crates) == 0 {
		return
	}
	if s.receipt.Round < s.doubt.round {
		s.awaitAnswer()
		return
	}
	for _, id := range s.receipt.Home {
		delete(s.doubt.crates, id)
	}
	s.tellOfLosses()
	// Another controller may tell of the old receipt again, so this is repeated until the crate is home.
	s.home.forget(s.doubt.listed())
}

// awaitAnswer asks again once the answer is overdue. A relay may have lost either, and there may be no flight to be overdue too.
func (s *sender) awaitAnswer() {
	now := s.loop.Elapsed()
	if now >= s.doubt.due {
		s.round++
		s.doubt.doublings = min(s.doubt.doublings+1, mostDoublings)
		s.doubt.due = now + s.config.Link.AnswerTime()<<s.doubt.doublings
	}
	s.review.Within(s.doubt.due - now)
}

// tellOfLosses follows the answer.
func (s *sender) tellOfLosses() {
	for _, label := range s.doubt.dropped {
		id := label.Release.Short()
		lacking := s.doubt.crates[id] && slices.Contains(s.bill.Crates, id) && !slices.Contains(s.receipt.Recorded, id)
		if lacking {
			text := fmt.Sprintf("the ground has lost files of %s that came home after its backup, up to those taken at %s, and the cluster no longer has them; have the app put them in again",
				label.Box, time.Unix(label.Taken, 0).UTC().Format(time.RFC3339))
			s.config.Lost(message.Loss{Kind: message.LostData, App: label.Box.App, Text: text, Occasion: uint64(id)})
			s.forgetDropped(label)
		}
		if s.crates[label.Release] == nil {
			delete(s.doubt.crates, id)
		}
	}
	s.doubt.dropped = nil
}

// isHome is false while a crate's receipt is in doubt, so that it is not deleted before the answer.
func (d *Dock) isHome(c *held) bool {
	return d.home.has(c.Release) && (d.sender == nil || !d.sender.doubt.crates[c.Release.Short()])
}

func (d doubt) listed() []digest.Short { return slices.Sorted(maps.Keys(d.crates)) }
