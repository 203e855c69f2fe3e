package api

import (
	"cmp"
	"context"
	"crypto/rand"
	"net/http"
	"net/url"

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
