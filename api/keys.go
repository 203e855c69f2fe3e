package api

import (
	"cmp"
	"context"
	"crypto/rand"
	"net/http"
	"net/url"
	"time"

	"lodestar/internal/protocol/spec"
)

// Keys says who may sign, and what needs a signature.
type Keys struct {
	// Signers begin with the root.
	Signers []Signer `json:"signers"`
	// Signed are the kinds of app that run only with a signature.
	Signed []spec.Class `json:"signed"`
	// Retired sites can be added again. Revoked has the node numbers of those that cannot.
	Retired []string `json:"retired"`
	Revoked []uint32 `json:"revoked"`
	// Suspended is set while a restored ground seals no secret, and takes no signature but the root's.
	Suspended bool `json:"suspended,omitempty"`
	// Tickets is set once the ground is at the level at which sites join by ticket, and their keys change over the link.
	Tickets bool `json:"tickets,omitempty"`
	// Statements are the root's, in CBOR.
	Statements []byte `json:"statements,omitempty"`
	// Node is the number of the site that was asked about, if it is in the fleet or Retired.
	Node uint32 `json:"node,omitempty"`
}

// Signer is a key that the root has granted.
type Signer struct {
	Name string `json:"name"`
	// Key is in the wire form of SSH, and Fingerprint is as `ssh-keygen -l` shows it.
	Key         []byte `json:"key"`
	Fingerprint string `json:"fingerprint"`
	Revoked     bool   `json:"revoked,omitempty"`
}

// KeyChange brings the ground what a signer or the root has stated.
type KeyChange struct {
	// Statement is what `lodestar keys grant` or `keys revoke` signed.
	Statement []byte `json:"statement,omitempty"`
	// Further statements take effect with it, all or none.
	Further [][]byte `json:"further,omitempty"`
	// Resume, with no Statement, is the admin's word that a restored ground lacks no revocation.
	Resume    bool   `json:"resume,omitempty"`
	DryRun    bool   `json:"dryRun,omitempty"`
	RequestID string `json:"requestId,omitempty"`
}

// Keys lists the signers. site may be empty.
func (c *Client) Keys(ctx context.Context, site string) (Keys, error) {
	return get[Keys](ctx, c, "/v1/keys", url.Values{"site": {site}})
}

// ChangeKeys has the ground take up a statement, and pass it on.
func (c *Client) ChangeKeys(ctx context.Context, change KeyChange) (Amendment, error) {
	change.RequestID = cmp.Or(change.RequestID, rand.Text())
	return call[Amendment](ctx, c, http.MethodPost, "/v1/keys", change)
}

// The states of a Key.
const (
	KeyGood = "good"
	// KeyPending is that of one whose granter is no longer good. A signer may approve it.
	KeyPending = "pending"
	KeyRevoked = "revoked"
)

// Key is one of a ticket's, or of a node's.
type Key struct {
	Site string `json:"site"`
	Name string `json:"name"`
	// Kind is ticket, crew-ticket, member, machine, or derived for the site's key that init wrote.
	Kind string `json:"kind"`
	Key  string `json:"key"`
	// Follows is the node's first key, if this is a later one.
	Follows string `json:"follows,omitempty"`
	State   string `json:"state"`
	// Since is when the ground learned of it, and Heard the last report in which its node was up. That is null if the node is down.
	Since *time.Time `json:"since"`
	Heard *time.Time `json:"heard"`
}

// SiteKeys are one site's.
type SiteKeys struct {
	Site string `json:"site"`
	Keys []Key  `json:"keys"`
	// InUse is the key that its members sign with. It is empty while there is none that is good.
	InUse string `json:"inUse"`
	// Drawn is set once that is no longer the one that the site began with.
	Drawn bool `json:"drawn"`
	// Heard is when it made its last report.
	Heard *time.Time `json:"heard"`
	// Upgraded names the sites, of this one and those that rely on its key, whose installed packages may be older than their programs.
	Upgraded []string `json:"upgraded,omitempty"`
	// Restored is set if the ground has ever been vouched for, and so may have forgotten the site's ticket or its reports.
	Restored bool `json:"restored,omitempty"`
	// Entry is the charter's, Statements are all about the site's keys, and Kit is for a ticket. Each is CBOR.
	Entry      []byte `json:"entry"`
	Statements []byte `json:"statements"`
	Kit        []byte `json:"kit,omitempty"`
}

// KeyQuery picks sites in one of three ways.
type KeyQuery struct {
	Sites []string `json:"sites,omitempty"`
	// Labels picks the clusters that have them all.
	Labels map[string]string `json:"labels,omitempty"`
	// SignedBy is a signer's fingerprint, and picks the sites whose keys it has granted or revoked.
	SignedBy string `json:"signedBy,omitempty"`
	// Kits asks for what tickets need.
	Kits bool `json:"kits,omitempty"`
}

// OpenKeys is what waits for a signer, in the whole fleet.
type OpenKeys struct {
	// Ticketless are the sites that no node can join yet.
	Ticketless []string `json:"ticketless"`
	Pending    []Key    `json:"pending"`
}

// SiteKeys lists those of some sites. It needs an admin.
func (c *Client) SiteKeys(ctx context.Context, query KeyQuery) ([]SiteKeys, error) {
	return call[[]SiteKeys](ctx, c, http.MethodPost, "/v1/keys/sites", query)
}

// OpenKeys lists what waits for a signer, among the sites that the caller may see.
func (c *Client) OpenKeys(ctx context.Context) (OpenKeys, error) {
	return get[OpenKeys](ctx, c, "/v1/keys/open", nil)
}
