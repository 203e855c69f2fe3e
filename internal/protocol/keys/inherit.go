package keys

import (
	"slices"

	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/signing"
)

// Inheriting adds the site's keys that a node held before it joined again, since apps' secrets were sealed to those. latest is
// its ticket's charter, and kept any that it had. Its earlier own keys and inbox are left behind: revoking the node would not end them.
func (p Private) Inheriting(before Private, own Own, latest message.Charter, kept ...message.Charter) Private {
	site, _ := latest.Member(p.Node)
	for _, charter := range append(slices.Clip(kept), latest) {
		ring := OpenRing(before, charter, Keeping{Own: own})
		known := ring.known.Load()
		for _, key := range slices.Backward(known.held.all) {
			if !ring.isUnused(known, key) && !slices.Contains(p.Former, key.secret) && !slices.Contains(p.Signing, [32]byte(key.secret)) {
				p.Former = append(slices.Clip(p.Former), key.secret)
			}
		}
		if exchange := known.held.exchange; [32]byte(exchange.PublicKey().Bytes()) == site.Keys.Exchange {
			p.Exchange = [32]byte(exchange.Bytes())
		}
	}
	return p
}

// HandBack seals the ground's keys that the root was given to some members. Once the derived key is revoked, those
// keys are otherwise only in the replicas' own files, which no backup has. It is false if the root holds none.
func (a Authority) HandBack(ground signing.Roll, to []signing.Key) (_ signing.SiteKey, holds bool) {
	root := held{all: []heldKey{holding(a.derive("authority"))}}
	keys := held{}.opening(ground.SiteKeys(), root, message.PublicKeys{}).all
	if len(keys) == 0 {
		return signing.SiteKey{}, false
	}
	return sealKeys(signing.SiteKey{Fleet: ground.Fleet, Site: ground.Site}, keys, nil, to), true
}
