package keys

import (
	"crypto/sha256"
	"sync"

	"filippo.io/edwards25519"

	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/signing"
)

// NoKeys are what the charter has for a site that awaits its first ticket. The signing key is a point
// that comes from a hash, so nobody has its secret. Zeros would not do: anyone can sign for those.
var NoKeys = sync.OnceValue(func() message.PublicKeys {
	for sum := sha256.Sum256([]byte("lodestar: no key yet")); ; sum = sha256.Sum256(sum[:]) {
		if point, err := new(edwards25519.Point).SetBytes(sum[:]); err == nil {
			return message.PublicKeys{Signing: [32]byte(point.MultByCofactor(point).Bytes()), Ticketed: true}
		}
	}
})

// AwaitsTicket reports whether a site has NoKeys.
func AwaitsTicket(site message.Member) bool {
	return site.Keys.Ticketed && site.Keys.Signing == NoKeys().Signing && site.Keys.Exchange == [32]byte{} && site.Keys.Version == 0
}

// SiteKeys are what the charter has for a site whose first ticket this is.
func (t Ticket) SiteKeys() (message.PublicKeys, error) {
	return TicketKeys(signing.Grant{Origin: t.Inbox.origin().Public()})
}
