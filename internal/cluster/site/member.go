package site

import (
	"lodestar/internal/cluster/keeper"
	"lodestar/internal/cluster/known"
	"lodestar/internal/cluster/order"
	"lodestar/internal/cluster/voters"
	"lodestar/internal/platform/disk"
	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/loop"
	"lodestar/internal/protocol/message"
)

// MemberConfig is what a controller's process has, whether it votes or stands by.
type MemberConfig struct {
	Loop loop.Loop
	KV   disk.KV
	Net  lan.Net
	// Number is this controller's, of Count. Those beyond lan.Places begin as standbys.
	Number, Count int
	// Keys counts the signing keys that this controller holds.
	Keys uint32
	// MostEntries is release.EntriesWithin this controller's memory.
	MostEntries int
	// Life, unless it is empty, stays the same through the restarts that the process makes itself, as for an upgrade.
	Life string
	// Restart starts the process again, which takes or leaves a place among the voters.
	Restart func()
	// OnSite, if set, is told the site's value at the start, and when that may have changed.
	OnSite func(known.Site, known.Seats)
}

// Member is a controller's part in its site. A standby is nothing more than this: a
// keeper that waits to be named a voter.
type Member struct {
	config  MemberConfig
	keeper  *keeper.Keeper
	net     *voters.Net
	place   int
	partner *partner
	// trustsLog is nil on a standby.
	trustsLog  func() bool
	watcher    func(app string)
	restarting bool
	// takeover runs while a standby has no voter in reach.
	takeover *loop.Alarm
}

// Join starts a member. Call it on the loop. It fails on state from a newer version.
func Join(config MemberConfig) (m *Member, err error) {
	m = &Member{config: config}
	m.keeper, err = keeper.New(keeper.Config{
		Loop: config.Loop, KV: config.KV, Net: config.Net, Self: lan.Replica(config.Number), Alone: lan.Places(config.Count) == 1, Keys: config.Keys, Changed: m.changed,
		MostEntries: config.MostEntries, TrustLog: func() bool { return m.trustsLog != nil && m.trustsLog() },
		Gap: func() known.Value {
			return known.Value{Apps: map[string]known.App{message.Rest: known.OweRest(m.keeper.App(message.Rest))}, Declared: m.keeper.Site().Declared}
		},
	})
	if err != nil {
		return nil, err
	}
	m.takeover, m.partner = loop.NewAlarm(config.Loop, m.takeOver), newPartner(m.keeper, config)
	current := m.keeper.Seats()
	m.net, m.place = voters.New(config.Loop, config.Net, config.Number, current), current.Place(config.Number)
	m.changed("")
	return m, nil
}

// Place is the member's index in the Raft group. A standby has none.
func (m *Member) Place() (index int, votes bool) { return m.place, m.place >= 0 }

// Count is how many controllers the cluster has, with its standbys.
func (m *Member) Count() int { return m.config.Count }

// Net names the other controllers by their places.
func (m *Member) Net() lan.Net { return m.net }

// Keeper is the member's own.
func (m *Member) Keeper() *keeper.Keeper { return m.keeper }

// Watch registers the callback for what keeper.Config.Changed is told.
func (m *Member) Watch(changed func(app string)) { m.watcher = changed }

func (m *Member) changed(app string) {
	m.partner.review()
	current := m.keeper.Seats()
	m.net.Set(current)
	if app == "" && m.config.OnSite != nil {
		m.config.OnSite(m.keeper.Site(), current)
	}
	if place := current.Place(m.config.Number); place != m.place && !m.restarting {
		m.restarting = true
		m.config.Loop.Log().Warn("the voters have changed; starting again", "voters", current.All(), "votes", place >= 0)
		m.config.KV.Sync(m.config.Restart)
	}
	if m.keeper.Voterless() && !current.Alone {
		m.takeover.Within(replacePatience(m.config.Loop))
	} else {
		m.takeover.Stop()
	}
	if m.watcher != nil {
		m.watcher(app)
	}
}

// Settled is the version that an app's newest generation has left running, or nil if
// none. ok is false while that is not known.
func (m *Member) Settled(app string) (version *order.Version, generation uint64, ok bool) {
	value := m.keeper.App(app)
	self, _ := m.keeper.Node(lan.Replica(m.config.Number))
	return value.May().Good, value.Begun.Generation, self.Trust == known.Sure && value.AtRest() && value.Begun.Generation >= max(1, value.Floor.Generation)
}
