package ledger

import (
	"slices"

	"lodestar/internal/api"
	"lodestar/internal/message"
	"lodestar/internal/replica"
	"lodestar/internal/wire"
)

// Offer is a new epoch for a cluster. Made is in Unix seconds.
type Offer struct {
	Epoch message.Epoch `cbor:"1,keyasint"`
	Made  int64         `cbor:"2,keyasint"`
}

// Pleading is the newest copy heard of a plea, which its controller repeats.
type Pleading struct {
	Nonce uint64        `cbor:"1,keyasint"`
	Stamp message.Stamp `cbor:"2,keyasint"`
}

const (
	// Pleas can come out of order and from any controller, so several stand.
	mostOffers = 6
	// A cluster that is still reporting in its old epoch after this many
	// seconds has recovered by itself.
	offerLife = 7 * 24 * 3600
)

// Adrift is what a controller sees while its group cannot run. It is fresh on
// machines and health, but its generations may be old, so it settles nothing.
type Adrift struct {
	Report message.Report `cbor:"1,keyasint"`
	Moment Moment         `cbor:"2,keyasint"`
}

// StatusOf is empty for an app that the controller does not know.
func (a *Adrift) StatusOf(app string) message.AppStatus { return statusOf(a.Report, app) }

// Latest is the cluster's last word on its machines. The moment is nil if there is none.
func (s *Site) Latest() (message.Report, *Moment) {
	if s.Adrift != nil {
		return s.Adrift.Report, &s.Adrift.Moment
	}
	return s.Report, s.Moment
}

// replayed reports whether a plea is no newer than a copy of it that was heard.
func (s *Site) replayed(heard *Heard[message.Plea]) bool {
	return slices.ContainsFunc(s.Copies, func(p Pleading) bool { return p.Nonce == heard.Body.Nonce && heard.Stamp.Compare(p.Stamp) <= 0 })
}

func (s *Site) offers(nonce uint64) bool {
	return slices.ContainsFunc(s.Offers, func(offer Offer) bool { return offer.Epoch.Nonce == nonce })
}

// PleaCommand is the command for a plea. An offer may be dropped before it
// arrives, so a repeat is answered again unless one stands.
func (l *Ledger) PleaCommand(heard *Heard[message.Plea]) Command {
	site, nonce := l.sites[heard.Cluster], heard.Body.Nonce
	return Command{Plea: heard, Again: site != nil && slices.Contains(site.Pleas, nonce) && !site.offers(nonce) && !site.replayed(heard)}
}

// Epoch is an offer as it is sent. Its floors were stored counting superseded
// steps as settled, but those left nothing running that machines could remember.
func (l *Ledger) Epoch(site *Site, offer Offer) message.Epoch {
	epoch := offer.Epoch
	epoch.Floors = slices.Clone(epoch.Floors)
	for i, floor := range epoch.Floors {
		pair := site.pairs[floor.App]
		if pair == nil {
			continue
		}
		epoch.Floors[i].Settled = 0
		for step := range l.past(pair) {
			if step.Generation <= floor.Settled && step.Settled() && step.Outcome.State != message.Superseded {
				epoch.Floors[i].Settled = step.Generation
				break
			}
		}
	}
	return epoch
}

// plea answers a cluster that cannot trust its own log with a new epoch.
func (u *update) plea() {
	site, plea := u.sites[u.Plea.Cluster], u.Plea.Body
	if site == nil {
		return
	}
	// A plea has no place in any log, so only its clock can say that it is news.
	if _, last := site.Latest(); last == nil || plea.Report.Time > last.Observed {
		site.Adrift = &Adrift{Report: tidied(plea.Report), Moment: Moment{Observed: plea.Report.Time, Received: u.Time}}
		u.saveSite(site)
	}
	if !site.replayed(u.Plea) {
		others := slices.DeleteFunc(site.Copies, func(p Pleading) bool { return p.Nonce == plea.Nonce })
		site.Copies = lastOf(append(others, Pleading{plea.Nonce, u.Plea.Stamp}), rememberedPleas)
		u.saveSite(site)
	}
	if !slices.Contains(site.Pleas, plea.Nonce) {
		site.Pleas = lastOf(append(site.Pleas, plea.Nonce), rememberedPleas)
	} else if !u.Again || site.offers(plea.Nonce) {
		return
	}
	site.Issued = max(site.Issued, plea.Epoch, site.Report.Epoch, replica.FirstEpoch, u.meta.Reformed) + 1
	epoch := message.Epoch{Nonce: plea.Nonce, Epoch: site.Issued, Request: max(u.meta.Errands, u.meta.Floor)}
	room := roomForGood
	for _, pair := range site.Pairs() {
		floor := message.Floor{App: pair.App, Generation: pair.Newest().Generation}
		if pair.Shown != nil {
			floor.Reported = pair.Shown.Status.Generation
		}
		for _, step := range pair.Steps {
			if step.Settled() && step.Generation <= floor.Reported {
				floor.Settled = step.Generation
			}
		}
		if good := u.lastGood(pair); good != nil {
			if size := len(wire.Encode(good)); size <= room {
				floor.Good, room = good, room-size
			}
		}
		epoch.Floors = append(epoch.Floors, floor)
	}
	site.Offers = lastOf(append(site.Offers, Offer{epoch, u.Time}), mostOffers)
	u.saveSite(site)
	u.audit(api.AuditEntry{By: site.Name, Action: "new-epoch", Clusters: []string{site.Name}, Detail: "its controllers could not trust their log"})
}

// roomForGood bounds the bytes of last good intents in one answer to a plea.
const roomForGood = 32 << 10

// lastGood is the newest intent that was reported running, unless a removal may
// have followed it.
func (l *Ledger) lastGood(pair *Pair) *message.Intent {
	for _, step := range slices.Backward(pair.Steps) {
		if step.Removes() {
			break
		}
		if step.Outcome.State == message.Running && !step.Release.IsZero() {
			intent := l.Intent(pair, step)
			return &message.Intent{Generation: intent.Generation, Release: intent.Release, Spec: intent.Spec}
		}
	}
	return nil
}

// generationJump is more generations than any app makes between two backups.
const generationJump = 1_000_000

// Vouching is the note of a new epoch of the ground.
type Vouching struct {
	By   string `cbor:"1,keyasint"`
	Time int64  `cbor:"2,keyasint"`
}

// NewEpoch implements replica.Machine. Generations and reports may be missing,
// so counters jump past any that a cluster may have seen, and status is unknown.
func (l *Ledger) NewEpoch(tx replica.Tx, epoch uint64, note []byte) {
	vouching := must(wire.Decode[Vouching](note))
	u := &update{Ledger: l, tx: tx, Command: Command{Time: vouching.Time}}
	highest := max(u.meta.Floor, u.meta.Errands)
	for _, app := range u.apps {
		highest = max(highest, app.Newest, app.Seen)
	}
	// Epochs follow the clock, which keeps two restores of one backup apart.
	u.meta.Reformed, u.meta.Floor = epoch, max(highest+generationJump, epoch)
	for _, site := range u.Sites() {
		site.Moment, site.Report, site.Stamp, site.Offers, site.Adrift = nil, message.Report{}, message.Stamp{}, nil, nil
		site.Pleas = nil // their answers are gone, so they must be answered again
		u.saveSite(site)
		for _, pair := range site.Pairs() {
			if pair.Shown != nil {
				pair.Shown, pair.ShownBefore = nil, pair.Shown.Status.Generation
			}
			u.savePair(pair)
		}
	}
	u.audit(api.AuditEntry{By: vouching.By, Action: "vouch"})
}
