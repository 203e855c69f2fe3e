package flood

import "lodestar/internal/protocol/message"

const (
	// signedApart is how many postings a worker signs together. The loop then offers them in one turn.
	signedApart = 512
	// A wide fleet's ground posts a slice at a time, so there more than fewPostings show that many follow.
	fewPostings = 32
)

// signer has a worker sign while very many postings wait, as in a release to all sites. Urgent ones are still signed on the loop.
type signer struct {
	flood *Flood
	// batch is with the worker. It has its stamps, so every later cutoff must allow for it.
	batch []stamped
	// taken counts the batches that have been taken back.
	taken uint64
}

func (s *signer) isBusy() bool { return len(s.batch) > 0 }

func (s *signer) isWorthIt(postings int) bool {
	f := s.flood.fleet
	wide := len(f.Sites) > f.Bounds.Crowded
	return f.Self == f.Ground && (postings > f.Bounds.Crowded || wide && postings > fewPostings)
}

func (s *signer) start(batch []stamped) {
	f, taken := s.flood, s.taken
	s.batch = batch
	notices, signed := make([]message.Notice, len(batch)), make([][]byte, len(batch))
	for i, one := range batch {
		notices[i] = one.held.Notice
	}
	f.loop.Go(func() {
		f.loop.Each(len(notices), func(i int) { signed[i] = message.Sign(notices[i], f.config.Trust) })
	}, func() {
		if s.taken != taken {
			return
		}
		s.batch = nil
		for i, one := range batch {
			one.held.Signed = signed[i]
		}
		offerAll(f, batch)
		f.outbox.alarm.Within(0)
	})
}

// takeBack has the batch wait for its signatures again, for a caller that cannot wait for the worker.
func (s *signer) takeBack() {
	if s.isBusy() {
		s.flood.outbox.alarm.Within(0) // for those that were left until the worker had done
	}
	for _, one := range s.batch {
		if s.flood.outbox.posted[one.slot] == one.posting {
			s.flood.queuePosting(one.posting, false)
		}
	}
	s.batch = nil
	s.taken++
}

func offerAll(f *Flood, batch []stamped) {
	for _, one := range batch {
		// A charter before it may have retired its addressee, and an urgent version may have passed the worker.
		passed := one.signed != nil && one.signed.Stamp.Compare(one.held.Stamp) > 0
		if f.outbox.posted[one.slot] == one.posting && !passed {
			f.offerSigned(one.posting, one.held)
		}
	}
}
