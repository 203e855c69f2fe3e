package seating

import (
	"errors"
	"fmt"
	"time"

	"lodestar/internal/platform/disk"
	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/loop"
	"lodestar/internal/platform/replica"
	"lodestar/internal/protocol/wire"
)

const (
	// Patience is the fleet time for which a replica may be silent before the standby takes its place.
	Patience = 5 * time.Minute
	// leastPatience, a wall time, outlasts a restart however fast a rehearsal's clock runs.
	leastPatience = 10 * time.Second
	// retryAfter is the wall time before a leader repeats a step that the group failed.
	retryAfter = time.Second
	// joinsWithin is the wall time that a computer gets to become the standby.
	joinsWithin = 5 * time.Second

	decidedKey = "decided"
)

const tag replica.Tag = "seating"

// ErrBusy means that a change may be possible in a moment.
var ErrBusy = errors.New("the ground's computers cannot be changed just now")

// governing is a replica's part in changes.
type governing struct {
	group   *replica.Group
	allowed func() bool
	state   disk.Reader
	review  *loop.Alarm
	// silent marks the places that have no session, and silentSince has the loop's Elapsed when each lost it.
	silent      [lan.Replicas]bool
	silentSince [lan.Replicas]time.Duration
	proposing   bool
}

// decision is a command in the log. The last that took effect is the machine's state.
type decision struct {
	// Epoch is the log's. One from an earlier epoch may have come in a backup, from another ground.
	Epoch uint64  `cbor:"1,keyasint"`
	From  Stamp   `cbor:"2,keyasint,omitzero"`
	Next  Seating `cbor:"3,keyasint"`
}

// machine is the Member as the log sees it.
type machine Member

func (m *machine) Load(disk.Reader)                    { (*Member)(m).reviewSoon() }
func (m *machine) NewEpoch(replica.Tx, uint64, []byte) {}

// Apply reports whether the decision follows the last one.
func (m *machine) Apply(tx replica.Tx, _ uint64, command []byte) any {
	d, err := wire.DecodeOwn[decision](command)
	last := (*Member)(m).decided()
	if stale := last.Epoch == d.Epoch && last.Next.Stamp != d.From; stale || err != nil || d.Epoch != m.group.Status().Epoch {
		return false
	}
	tx.Set(decidedKey, command)
	(*Member)(m).reviewSoon()
	return true
}

func (m *Member) decided() (d decision) {
	if data, ok := m.state.Get(decidedKey); ok {
		d, _ = wire.DecodeOwn[decision](data) // Apply has read it
	}
	return d
}

// Govern lets the group on this Member's Net decide changes. Call it before the group's Start.
// allowed must be false while any replica's program may lack this package.
func (m *Member) Govern(group *replica.Group, allowed func() bool) {
	m.group, m.allowed, m.review = group, allowed, loop.NewAlarm(m.config.Loop, m.advance)
	m.state = group.Register(tag, (*machine)(m))
	group.Watch(func(replica.Status) { m.reviewSoon() })
	m.update()
}

func (m *Member) reviewSoon() {
	if len(m.config.Addresses) > 0 {
		m.review.Within(0)
	}
}

// retire stops the log of a replica that is giving up its place.
func (m *Member) retire() {
	if m.group == nil {
		return
	}
	if s := m.record.Seating; s.Handover != nil && s.Handover.Place == m.place {
		m.group.Retire(s.Stamp.Epoch)
	} else if m.place >= 0 {
		m.group.Retire(0)
	}
}

func (m *Member) noteSilence() {
	if m.group == nil {
		return
	}
	for place, was := range m.silent {
		m.silent[place] = place != m.place && m.placeOf(m.record.Seating.Holder(place)) < 0
		if m.silent[place] && !was {
			m.silentSince[place] = m.config.Loop.Elapsed()
		}
	}
	m.reviewSoon()
}

// advance takes up what the log has decided, and on the leader proposes the next step.
func (m *Member) advance() {
	status := m.group.Status()
	if d := m.decided(); status.Phase == replica.Running && d.Epoch == status.HighestEpoch {
		m.adopt(d.Next)
	}
	if !status.Leading || m.proposing || m.place < 0 {
		return
	}
	view, again := m.View(), func(error) { m.review.Within(loop.Wall(m.config.Loop, retryAfter)) }
	switch s := view.Seating; {
	case s.Stamp.Epoch < status.Epoch && status.Epoch > replica.FirstEpoch && m.mayHaveChanged(view):
		// Those who were vouched for hold the places, whatever one that was away has heard.
		m.propose(s.next(status.Epoch), again)
	case s.Handover != nil:
		m.propose(s.handedOver(view.Addresses[s.Holder(s.Handover.Place)]), again)
	case view.StandbyReady:
		m.replaceSilent(view, again)
	}
}

func (m *Member) mayHaveChanged(view View) bool {
	return view.Stamp != Stamp{} || view.HasStandby() && m.allowed()
}

// replaceSilent gives the standby the place of a replica that neither of the others reaches.
func (m *Member) replaceSilent(view View, done func(error)) {
	l := m.config.Loop
	for place, silent := range m.silent {
		if !silent {
			continue
		}
		witness := m.heard[view.Holder(third(m.place, place))]
		if left := m.silentSince[place] + max(Patience, loop.Wall(l, leastPatience)) - l.Elapsed(); left > 0 {
			m.review.Within(left)
		} else if witness != nil && !witness.Reaches[view.Holder(place)] {
			m.Replace(place, view.Standby(), view.Addresses[view.Standby()], done)
		}
	}
}

// MayRun reports whether a place's holder may only be slow: it has a session with another replica, or had one with this a moment ago.
func (m *Member) MayRun(place int) bool {
	l, s := m.config.Loop, m.record.Seating
	return !m.silent[place] || l.Elapsed() < m.silentSince[place]+loop.Wall(l, leastPatience) || m.reaches(s.Holder(third(m.place, place)), s.Holder(place))
}

// third is the place that is neither of two.
func third(one, other int) int { return lan.Replicas - one - other }

// CheckReplace says why a place cannot now be given to a computer: the standby, or another with its holder's number.
// A survivor's trouble is ErrBusy: it may only have paused, with the same request in hand, and then carry that out.
func (m *Member) CheckReplace(place, number int, address string) error {
	view := m.View()
	if err := m.CheckIdle(); err != nil {
		return err
	}
	if number != view.Standby() && number != view.Holder(place) {
		return fmt.Errorf("ground/%d is a replica already", number)
	}
	for survivor := range lan.Replicas {
		if survivor == place {
			continue
		}
		holder, other := view.Holder(survivor), view.Holder(third(place, survivor))
		if trouble := m.group.TroubleOf(survivor); !trouble.Votes() {
			return fmt.Errorf("%w: the ground would stop without ground/%d, since ground/%d is not sound: %v", ErrBusy, view.Holder(place), holder, trouble)
		}
		if !m.reaches(holder, other) {
			return fmt.Errorf("%w: the ground would stop without ground/%d, since ground/%d does not reach ground/%d", ErrBusy, view.Holder(place), holder, other)
		}
		// Nobody has had a reason to dial a new address yet.
		if m.IsAt(number, address) && (!view.StandbyReady || !m.reaches(holder, number)) {
			return m.standbyUnready(view, holder, address)
		}
	}
	return nil
}

// standbyUnready is ErrBusy too while the standby may only be joining, since each replica dials it in its own time.
func (m *Member) standbyUnready(view View, holder int, address string) error {
	l, standby := m.config.Loop, view.Standby()
	err := fmt.Errorf("ground/%d does not reach the standby at %s, or the standby's disk takes no writes", holder, address)
	for place := range lan.Replicas {
		if m.reaches(view.Holder(place), standby) || l.Elapsed() < m.adoptedAt+loop.Wall(l, joinsWithin) {
			return fmt.Errorf("%w: %w", ErrBusy, err)
		}
	}
	return err
}

// CheckIdle says why no change can begin now.
func (m *Member) CheckIdle() error {
	switch {
	case m.place < 0, m.proposing, m.record.Seating.Handover != nil, !m.group.Status().Led():
		return ErrBusy
	case !m.allowed():
		return errors.New("the ground's computers can be changed only from level 3; see `lodestar levels`")
	}
	return nil
}

func (m *Member) reaches(from, to int) bool {
	if from == m.config.Number {
		return m.admits(to)
	}
	return m.admits(from) && m.heard[from].Reaches[to]
}

// Replace calls done once the log has the first step. Whoever leads takes the second.
func (m *Member) Replace(place, number int, address string, done func(error)) {
	if err := m.CheckReplace(place, number, address); err != nil {
		m.config.Loop.Post(func() { done(err) })
		return
	}
	next := m.record.Seating.next(m.group.Status().Epoch)
	next.Handover = &handover{Place: place, To: number, Home: m.moved(number, address)}
	m.propose(next, done)
}

// SetStandby says where the standby is, or with no address that there is none.
func (m *Member) SetStandby(address string, done func(error)) {
	if err := m.CheckIdle(); err != nil {
		m.config.Loop.Post(func() { done(err) })
		return
	}
	next := m.record.Seating.next(m.group.Status().Epoch)
	next.Homes[next.Standby()] = m.moved(next.Standby(), address)
	m.propose(next, done)
}

// IsAt reports whether a computer is at an address, by this one's configuration or by its own word. They differ where a proxy lies between.
func (m *Member) IsAt(number int, address string) bool {
	return address == m.View().Addresses[number] || address != "" && m.admits(number) && address == m.heard[number].Face.Address
}

func (m *Member) moved(number int, address string) home {
	if m.IsAt(number, address) {
		return m.record.Seating.Homes[number]
	}
	return m.record.Seating.Homes[number].movedTo(address, m.View().Addresses[number], m.record.Met[number].Address)
}

func (m *Member) propose(next Seating, done func(error)) {
	m.proposing = true
	command := wire.Encode(decision{Epoch: m.group.Status().Epoch, From: m.record.Seating.Stamp, Next: next})
	m.group.Propose(tag, command, func(follows any, err error) {
		m.proposing = false
		if follows == false {
			err = ErrBusy
		}
		m.review.Within(loop.Wall(m.config.Loop, retryAfter))
		done(err)
	})
}
