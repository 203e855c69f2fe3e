package api

import (
	"cmp"
	"context"
	"crypto/rand"
	"net/http"
	"slices"
)

// Provider is an OpenID Connect provider that operators sign on with.
type Provider struct {
	// Issuer is empty if single sign-on is off.
	Issuer   string `json:"issuer" cbor:"1,keyasint,omitempty"`
	ClientID string `json:"clientId" cbor:"2,keyasint,omitempty"`
	// Scopes are asked for besides openid and email.
	Scopes []string `json:"scopes,omitempty" cbor:"3,keyasint,omitempty"`
}

// Equal reports whether both ask the same of one provider.
func (p Provider) Equal(other Provider) bool {
	return p.Issuer == other.Issuer && p.ClientID == other.ClientID && slices.Equal(p.Scopes, other.Scopes)
}

// SignOn is the provider, and what the members of its groups may do.
type SignOn struct {
	Provider Provider `json:"provider" cbor:"1,keyasint,omitzero"`
	// GroupsClaim names the list of groups, in the ID token or at the UserInfo endpoint.
	GroupsClaim string             `json:"groupsClaim,omitempty" cbor:"2,keyasint,omitempty"`
	Groups      map[string][]Grant `json:"groups,omitempty" cbor:"3,keyasint,omitempty"`
	// Revision counts the changes. A change names the one that it was made to.
	Revision uint64 `json:"revision" cbor:"4,keyasint,omitempty"`
}

// NewSignOn replaces the settings of single sign-on.
type NewSignOn struct {
	SignOn    SignOn `json:"signOn"`
	RequestID string `json:"requestId,omitempty"`
}

// Identity is what a provider gives to someone who has signed on.
type Identity struct {
	IDToken string `json:"idToken"`
	// AccessToken lets the ground ask for the groups, if the ID token lacks them. It is not kept.
	AccessToken string `json:"accessToken,omitempty"`
}

// NewSession trades an identity for a token that its caller drew.
type NewSession struct {
	Identity
	// Hash is the new token's SHA-256, in hex.
	Hash string `json:"hash"`
}

// NewDeviceSession has the ground run the device flow, for a caller that cannot
// reach the provider itself.
type NewDeviceSession struct {
	// Hash is the new token's SHA-256, in hex.
	Hash string `json:"hash"`
}

// SignOnStep is one event of a device flow: what to ask of the person, and then how it ended.
type SignOnStep struct {
	URL   string `json:"url,omitempty"`
	Code  string `json:"code,omitempty"`
	Done  bool   `json:"done,omitempty"`
	Error string `json:"error,omitempty"`
}

// Provider needs no token.
func (c *Client) Provider(ctx context.Context) (Provider, error) {
	return get[Provider](ctx, c, "/v1/sessions/provider", nil)
}

// OpenSession returns a token for whoever an identity names. It needs no other.
func (c *Client) OpenSession(ctx context.Context, identity Identity) (secret string, err error) {
	secret, hash := drawSecret()
	_, err = call[struct{}](ctx, c, http.MethodPost, "/v1/sessions", NewSession{Identity: identity, Hash: hash})
	return secret, err
}

// SignOn reads the settings of single sign-on.
func (c *Client) SignOn(ctx context.Context) (SignOn, error) {
	return get[SignOn](ctx, c, "/v1/sign-on", nil)
}

// SetSignOn replaces them, unless someone else has since they were read.
func (c *Client) SetSignOn(ctx context.Context, change NewSignOn) error {
	change.RequestID = cmp.Or(change.RequestID, rand.Text())
	_, err := call[struct{}](ctx, c, http.MethodPut, "/v1/sign-on", change)
	return err
}
