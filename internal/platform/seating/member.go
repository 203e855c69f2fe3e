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

// recordKey is outside the replicated state, and so outside any backup.
const recordKey = "seating"

// appealFor is the wall time for which an evicted computer listens at each start, in case it has been given its number again.
const appealFor = 3 * time.Second

// record is what a computer stores.
type record struct {
	Seating Seating `cbor:"1,keyasint"`
	// Tenure is the Since of the seat in which its log was written.
	Tenure Stamp `cbor:"2,keyasint,omitzero"`
	// Met is each computer as it was last admitted, this one included.
	Met [Computers]face `cbor:"3,keyasint"`
}

// face tells two computers with one number apart. One stays itself through a change of either field.
type face struct {
	Address string `cbor:"1,keyasint,omitempty"`
	// Disk is drawn for each empty disk.
	Disk uint64 `cbor:"2,keyasint,omitempty"`
}

// Config is what one of the ground's computers runs on.
type Config struct {
	Loop loop.Loop
	// KV is the one that its replica uses. A sync of the log then makes every earlier Seating durable.
	KV disk.KV
	// Net names the computers by number.
	Net    lan.Net
	Number int
	// Addresses are the computers', as this one's configuration has them.
	Addresses []string
	// Restart is called once the computer has gained or lost a place. Its process must start again.
	Restart func()
	// Evicted is called in a process with no place, if the computer at another address, or none, has this one's number.
	// It must end the sessions of Net for good, since a peer has only one for each number.
	Evicted func()
}

// Member is one computer's part.
type Member struct {
	config Config
	record record
	// stored is the Stamp of the last Seating that was synced.
	stored Stamp
	// adoptedAt is the loop's Elapsed at the last change.
	adoptedAt time.Duration
	// place is the one that this process began with, and negative from when it has none.
	place int
	// tenure is the Since of that seat.
	tenure Stamp
	// writes is set once a standby's disk has synced, and ending once the process has been told to end.
	writes, ending bool

	sessions
	governing
	watchers []func(View)
}

// Join reads a computer's disk. It comes before replica.New, since it discards a log from an earlier tenure.
func Join(config Config) (*Member, error) {
	m := &Member{config: config}
	if data, ok := config.KV.Get(recordKey); ok {
		var err error
		if m.record, err = wire.Decode[record](data); err != nil {
			return nil, fmt.Errorf("reading which computers are the ground's replicas: %w", err)
		}
	}
	s, own := m.record.Seating, &m.record.Met[config.Number]
	if len(config.Addresses) > 0 && own.Address != config.Addresses[config.Number] {
		own.Address = config.Addresses[config.Number]
		if own.Disk == 0 {
			own.Disk = config.Loop.Rand().Uint64()
		}
		m.write()
	}
	m.stored = s.Stamp
	m.place, m.tenure = m.seatIn(s)
	if m.place < 0 {
		m.write()
		config.KV.Sync(func() {
			m.writes = true
			m.update()
		})
	} else if m.record.Tenure != m.tenure {
		replica.Forget(config.KV)
		m.record.Tenure = m.tenure
		m.write()
	}
	if m.Evicted() {
		config.Loop.After(loop.Wall(config.Loop, appealFor), m.leaveIfEvicted)
	}
	config.Net.Handle(lan.Voters, (*greeter)(m))
	return m, nil
}

// seatIn is this computer's place in a Seating, and since when it has held that.
func (m *Member) seatIn(s Seating) (place int, since Stamp) {
	place = s.Place(m.config.Number)
	if place < 0 || m.evictedIn(s) {
		return -1, Stamp{}
	}
	return place, s.Seats[place].Since
}

func (m *Member) evictedIn(s Seating) bool {
	return s.HasLeft(m.config.Number, m.record.Met[m.config.Number].Address)
}

// Evicted reports whether this computer has lost its number.
func (m *Member) Evicted() bool { return m.evictedIn(m.record.Seating) }

// Number is the computer's.
func (m *Member) Number() int { return m.config.Number }

// Place is the one whose replica this process is to run.
func (m *Member) Place() (place int, holds bool) { return m.place, m.place >= 0 }

// View is what it knows now.
func (m *Member) View() View {
	s := m.record.Seating
	standby := m.heard[s.Standby()]
	view := View{Seating: s, Addresses: s.Locate(m.config.Addresses), StandbyReady: m.admits(s.Standby()) && standby.Writes}
	for number := range view.Reaches {
		view.Reaches[number] = m.admits(number)
	}
	return view
}

// Watch calls watcher at once, and whenever the View may have changed.
func (m *Member) Watch(watcher func(View)) {
	m.watchers = append(m.watchers, watcher)
	watcher(m.View())
}

func (m *Member) write() {
	var b disk.Batch
	b.Set(recordKey, wire.Encode(m.record))
	m.config.KV.Write(&b)
}

// adopt takes up a Seating if it is later. It counts at once, before it is durable.
func (m *Member) adopt(s Seating) {
	if !s.Stamp.After(m.record.Seating.Stamp) {
		return
	}
	m.record.Seating, m.adoptedAt = s, m.config.Loop.Elapsed()
	for number, met := range m.record.Met {
		if number != m.config.Number && s.HasLeft(number, met.Address) {
			m.record.Met[number] = face{Address: s.Homes[number].At}
		}
	}
	m.write()
	view := m.View()
	m.config.Loop.Log().Info("the ground's computers", "revision", s.Stamp.Revision, "replicas", view.Held(), "standby", view.Addresses[s.Standby()], "handingOver", s.Handover != nil)
	place, tenure := m.seatIn(s)
	restarts := !m.ending && (place != m.place || tenure != m.tenure)
	if restarts {
		m.place, m.ending = -1, true
	}
	m.config.KV.Sync(func() {
		m.stored = s.Stamp
		if restarts {
			m.config.Restart()
		}
		m.update()
	})
	m.leaveIfEvicted()
	m.update()
}

// HearOfEviction takes a Seating that came outside any session. A computer that was replaced while it was
// away gets no session, since its successor has them. Any other Seating must come by rule 2.
// So one that has been given its number again, having ended its sessions, must start again.
func (m *Member) HearOfEviction(s Seating) {
	switch {
	case m.evictedIn(s):
		m.adopt(s)
	case m.Evicted() && m.ending && s.Stamp.After(m.record.Seating.Stamp):
		m.config.Restart()
	}
}

func (m *Member) leaveIfEvicted() {
	if m.Evicted() && !m.ending {
		m.ending = true
		m.config.Evicted()
	}
}

// update draws all the consequences of an event.
func (m *Member) update() {
	m.retire()
	m.announce()
	for _, c := range m.channels {
		c.update()
	}
	m.noteSilence()
	for _, watcher := range m.watchers {
		watcher(m.View())
	}
}

// CheckReform refuses a reform that the standby shows to be a mistake. Two replicas fence the
// old group only if they are two of its latest three, which an empty one cannot know.
func (m *Member) CheckReform(group replica.Status) error {
	view := m.View()
	switch standby := m.heard[view.Standby()]; {
	case !view.HasStandby():
	case group.Blank && standby != nil && standby.HasLog:
		return fmt.Errorf("the replicas are empty, but the standby at %s is not; empty all four computers, and restore a backup on the first", view.Addresses[view.Standby()])
	case group.Holders < 2 && group.Connected == 1 && !view.StandbyReady:
		return errors.New("the two computers that are out of reach may be going on as the ground; start a third, with an empty data directory if need be")
	}
	return nil
}
