package status

import (
	"slices"
	"time"

	"lodestar/api"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/replica"
	"lodestar/internal/protocol/keys"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/signing"
	"lodestar/internal/protocol/spec"
)

// OpenKeys lists what waits for a signer.
func OpenKeys(v View) (api.OpenKeys, error) {
	open, fleet := api.OpenKeys{Ticketless: []string{}, Pending: []api.Key{}}, v.Ledger.Fleet()
	for _, site := range fleet.Charter.Members {
		if keys.AwaitsTicket(site) && v.sees("", site.Name) {
			open.Ticketless = append(open.Ticketless, site.Name)
		}
	}
	for roll := range ledger.Rolls(v.Ledger) {
		for _, key := range roll.Keys {
			if name := fleet.Name(roll.Node); !key.Good && !key.Revoked && name != "" && v.sees("", name) {
				open.Pending = append(open.Pending, listedKey(name, key))
			}
		}
	}
	return open, nil
}

// keyAlerts are for a cluster whose keys need a signer.
func keyAlerts(v View, site *ledger.Site) (alerts []api.Alert) {
	roll := ledger.RollOf(v.Ledger, v.Ledger.Fleet().Node(site.Name))
	alert := api.Alert{Subject: site.Name, Cluster: site.Name, Since: v.now}
	alerts = pendingAlerts(roll, alert)
	if roll.Fragile {
		alert.Kind, alert.Message = api.TicketNeeded, "no good ticket opens all its secrets, so the loss of its controllers would lose them; make one with `lodestar ticket`, and let the site hear of it"
		alerts = append(alerts, alert)
	}
	return alerts
}

// relayAndGroundKeyAlerts leave out TicketNeeded, since those sites keep no app's secrets.
func relayAndGroundKeyAlerts(v View) []api.Alert {
	fleet := v.Ledger.Fleet().Spec
	alerts := pendingAlerts(ledger.RollOf(v.Ledger, fleet.Ground.Node), api.Alert{Subject: spec.GroundName, Since: v.now})
	for _, relay := range fleet.Relays {
		alerts = append(alerts, pendingAlerts(ledger.RollOf(v.Ledger, relay.Node), api.Alert{Subject: relay.Name, Relay: relay.Name, Since: v.now})...)
	}
	return alerts
}

func pendingAlerts(roll ledger.Roll, alert api.Alert) []api.Alert {
	at := slices.IndexFunc(roll.Keys, func(key ledger.RollKey) bool { return !key.Good && !key.Revoked })
	if at < 0 {
		return nil
	}
	alert.Kind, alert.Message = api.KeyWaits, roll.Keys[at].Grant.Describe()+", is not believed; run `lodestar keys approve` if you know it, and otherwise `keys revoke`"
	return []api.Alert{alert}
}

func listedKey(site string, key ledger.RollKey) api.Key {
	row := api.Key{Site: site, Name: key.Grant.Name, Kind: key.Grant.Kind.String(), Key: key.Grant.Key.String(), State: api.KeyPending}
	switch {
	case key.Revoked:
		row.State = api.KeyRevoked
	case key.Good:
		row.State = api.KeyGood
	}
	if key.Grant.First != (signing.Key{}) {
		row.Follows = key.Grant.First.String()
	}
	if key.Grant.Kind == signing.Derived {
		row.Name = "init"
	} else {
		row.Since = new(api.Unix(key.Since))
	}
	return row
}

// KeysOf lists a site's, and says when it was last heard.
func KeysOf(v View, site message.Member, roll ledger.Roll) (rows []api.Key, heard *time.Time) {
	heard, isUp := presence(v, site)
	rows = []api.Key{}
	for _, key := range roll.Keys {
		row := listedKey(site.Name, key)
		// A report speaks of places, and the node that came to one last is taken to have it.
		displaced := slices.ContainsFunc(roll.Keys, func(other ledger.RollKey) bool {
			return other.Good && other.Grant.Places == key.Grant.Places && other.Grant.First == signing.Key{} && other.Grant.Holder() != key.Grant.Holder() &&
				other.Since > key.Since
		})
		if peer, err := keys.PeerNamed(key.Grant.Place()); err == nil && key.Good && !displaced && isUp(peer) {
			row.Heard = heard
		}
		rows = append(rows, row)
	}
	return rows, heard
}

// presence is when a site last reported, and who was up then.
func presence(v View, site message.Member) (*time.Time, func(lan.Peer) bool) {
	nobody := func(lan.Peer) bool { return false }
	if v.Ledger.Fleet().Name(site.Node) == "" { // it is retired
		return nil, nobody
	}
	switch site.Role {
	case message.Ground:
		return new(v.now.UTC()), func(peer lan.Peer) bool {
			for place := range lan.Replicas {
				if v.Holder(place) == peer.Index {
					return v.Group.TroubleOf(place) == replica.Sound
				}
			}
			return false
		}
	case message.Relay:
		return relayHeard(v, site.Node), func(lan.Peer) bool { return true }
	case message.Cluster:
	}
	report, moment := v.Ledger.Site(site.Name).Latest()
	if moment == nil {
		return nil, nobody
	}
	return new(taken(*moment)), func(peer lan.Peer) bool {
		if peer.Machine {
			return peer.Index < report.Machines && !report.Down.Has(peer.Index)
		}
		return !report.ControllersDown.Has(peer.Index)
	}
}

func relayHeard(v View, node contact.Node) *time.Time {
	for _, use := range v.Network.Relays() {
		if use.Node == node {
			return optional(use.AsOf, true)
		}
	}
	return nil
}
