package ground

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"lodestar/api"
	"lodestar/internal/ground/amend"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/seating"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// The group knows a replica by its place, from 0 to 2. Operators know it by its
// computer's number, as in ground/3. They differ once the standby has taken a place.

func (g *Ground) computers() seating.View {
	if g.config.Seating == nil {
		return seating.Unchanged(g.config.Addresses)
	}
	return g.config.Seating.View()
}

// number is this computer's.
func (g *Ground) number() int {
	if g.config.Seating == nil {
		return g.config.Index
	}
	return g.config.Seating.Number()
}

func (g *Ground) followSeating() {
	member := g.config.Seating
	if member == nil {
		return
	}
	member.Govern(g.group, g.ledger.Converted)
	last := member.View()
	member.Watch(func(view seating.View) {
		g.retention.computers = view
		if view.Stamp == last.Stamp {
			return
		}
		for number := range g.peers {
			if view.Place(number) != last.Place(number) || view.Addresses[number] != last.Addresses[number] {
				clear(g.peers[number : number+1])
			}
		}
		last = view
		if g.leading != (message.Stamp{}) {
			g.loop.Post(g.catchUp)
		}
	})
}

// listed is what a charter should have for the ground's addresses. It has none if radios carry everything.
func listed(view seating.View, charter message.Charter) []string {
	addresses := slices.Clone(charter.Ground().Addresses)
	located := view.Locate(addresses)
	for number, address := range addresses {
		addresses[number] = cmp.Or(located[number], address)
	}
	if last := seating.Computers - 1; len(addresses) == last && view.Place(last) >= 0 {
		addresses = append(addresses, view.Addresses[last])
	}
	return addresses
}

// mislisted reports whether the sites would call a computer that has been replaced.
func (g *Ground) mislisted() bool {
	charter := g.ledger.Fleet().Charter
	return !g.maybeDrill() && !slices.Equal(listed(g.computers(), charter), charter.Ground().Addresses)
}

// relist tells the sites, with no admin's help.
func (g *Ground) relist() {
	g.amend(api.Administrator(spec.GroundName), ledger.Request{}, false, func(api.Amendment, error) {}, func() drafter {
		view := g.computers()
		return func(fleet spec.Fleet, charter message.Charter) (amend.Draft, error) {
			return amend.GroundAt(fleet, charter, listed(view, charter)), nil
		}
	})
}

func (g *Ground) zoneOf(number int) string {
	if fleet := g.ledger.Fleet(); fleet != nil && number < len(fleet.Spec.Ground.Zones) {
		return fleet.Spec.Ground.Zones[number]
	}
	return ""
}

func (g *Ground) listComputers() (computers []api.Computer) {
	view := g.computers()
	if plain := view.Stamp == (seating.Stamp{}) && !view.HasStandby() && g.zoneOf(0) == ""; plain || g.config.URL == nil {
		return nil
	}
	for number, address := range view.Addresses {
		if standby := number == view.Standby(); address != "" {
			computers = append(computers, api.Computer{
				Index: number, Address: address, URL: g.config.URL(address), Zone: g.zoneOf(number), Standby: standby, Ready: standby && view.StandbyReady,
			})
		}
	}
	return computers
}

func (g *Ground) seatingAlerts(now time.Time) (alerts []api.Alert) {
	view := g.computers()
	if text := g.standbyTrouble(view); text != "" {
		alerts = append(alerts, api.Alert{Kind: api.StandbyDown, Subject: fmt.Sprint("ground/", view.Standby()), Since: now, Message: text})
	}
	inZone := map[string][]string{}
	shared := ""
	for place := range lan.Replicas {
		zone := g.zoneOf(view.Holder(place))
		inZone[zone] = append(inZone[zone], fmt.Sprint("ground/", view.Holder(place)))
		if len(inZone[zone]) > 1 {
			shared = zone
		}
	}
	if shared != "" {
		text := fmt.Sprintf("%s are in zone %s, whose loss could lose what was saved; `lodestar replicas replace` moves one", strings.Join(inZone[shared], " and "), shared)
		alerts = append(alerts, api.Alert{Kind: api.ZoneShared, Subject: spec.GroundName, Since: now, Message: text})
	}
	return alerts
}

func (g *Ground) standbyTrouble(view seating.View) string {
	number := view.Standby()
	if view.HasStandby() && !view.StandbyReady {
		return fmt.Sprintf("the standby at %s is out of reach, or its disk takes no writes, so a dead replica would not be replaced", view.Addresses[number])
	}
	if fleet := g.ledger.Fleet(); fleet != nil && !view.HasStandby() && !g.maybeDrill() {
		if listed := fleet.Charter.Ground().Addresses; number < len(listed) && !view.HasLeft(number, listed[number]) {
			return fmt.Sprintf("the replicas have not been told of the fleet's standby; run `lodestar replicas standby %s`", listed[number])
		}
	}
	return ""
}
