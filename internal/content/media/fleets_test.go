package media

import (
	"errors"
	"testing"

	"lodestar/internal/protocol/keys"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/protocol/wire"
)

func TestOnlyTheOwnFleetsMediaAreAccepted(t *testing.T) {
	ours, theirs, cluster := keys.SeededAuthority(1), keys.SeededAuthority(2), spec.Site{Name: "mars", Node: 7}
	fleet := spec.Fleet{Ground: spec.Site{Node: 1}, Clusters: []spec.Cluster{{Site: cluster}}}
	accept := For(ours.Private(cluster), keys.Own{}, ours.Charter(fleet, nil))
	for _, authority := range []keys.Authority{ours, theirs} {
		for _, rotated := range []bool{false, true} {
			later := fleet
			if rotated {
				later.Ground.KeyVersion = 1
			}
			charter := authority.Charter(later, nil)
			ring := keys.NewRing(authority.Private(later.Ground), charter)
			notices := [][]byte{message.Sign(message.Notice{Slot: message.Slot{Kind: message.KindReceipt, From: 1, To: 7}}, ring)}
			if rotated {
				notices = append(notices, message.Sign(message.Notice{Slot: message.Slot{Kind: message.KindCharter, From: 1}, Body: wire.Encode(charter)}, ring))
			}
			err := accept(&Reader{Label: Label{To: 7, Notices: notices}})
			if own := authority.Public() == ours.Public(); own && err != nil || !own && !errors.Is(err, ErrWrongSite) {
				t.Errorf("of this fleet %v, with a new key %v: %v", own, rotated, err)
			}
		}
	}
}

func TestACharterDoesNotVouchForIntentsUnderAReplacedKey(t *testing.T) {
	authority, cluster := keys.SeededAuthority(1), spec.Site{Name: "mars", Node: 7}
	under := func(version uint32) (message.Charter, *keys.Ring) {
		fleet := spec.Fleet{Ground: spec.Site{Node: 1, KeyVersion: version}, Clusters: []spec.Cluster{{Site: cluster}}}
		charter := authority.Charter(fleet, nil)
		return charter, keys.NewRing(authority.Private(fleet.Ground), charter)
	}
	for versions := range uint32(8) {
		known, chartered, signed := versions&1, versions>>1&1, versions>>2
		installed, _ := under(known)
		charter, charterRing := under(chartered)
		_, ring := under(signed)
		notices := [][]byte{
			message.Sign(message.Notice{Slot: message.Slot{Kind: message.KindCharter, From: 1}, Body: wire.Encode(charter)}, charterRing),
			message.Sign(message.Notice{Slot: message.Slot{Kind: message.KindIntent, From: 1, To: 7, Key: "nav"}}, ring),
		}
		err := For(authority.Private(cluster), keys.Own{}, installed)(&Reader{Label: Label{To: 7, Notices: notices}})
		if (err == nil) != (signed == max(known, chartered)) {
			t.Errorf("with key %d known, %d in the file's charter and %d on its intent: %v", known, chartered, signed, err)
		}
	}
}
