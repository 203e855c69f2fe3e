package api

import (
	"cmp"
	"context"
	"crypto/rand"
	"math"
	"net/http"
	"net/url"
	"time"

	"lodestar/internal/content/digest"
)

// Token is an operator's credential, without its secret.
type Token struct {
	Name    string     `json:"name"`
	Grants  []Grant    `json:"grants"`
	Created time.Time  `json:"created"`
	Expires *time.Time `json:"expires"`
	// Suspended is set after a restore, until an admin resumes it.
	Suspended bool `json:"suspended,omitempty"`
}

// NewToken registers a secret that its caller drew. The ground sees only its hash.
type NewToken struct {
	Name string `json:"name"`
	// Hash is the secret's SHA-256, in hex.
	Hash   string  `json:"hash"`
	Grants []Grant `json:"grants"`
	// LifeSeconds is zero for a token that never expires.
	LifeSeconds int64  `json:"lifeSeconds,omitempty"`
	RequestID   string `json:"requestId,omitempty"`
}

// Resumption lets suspended tokens be used again.
type Resumption struct {
	Names []string `json:"names,omitempty" cbor:"1,keyasint,omitempty"`
	// All resumes every token, and single sign-on.
	All       bool   `json:"all,omitempty" cbor:"2,keyasint,omitempty"`
	RequestID string `json:"requestId,omitempty" cbor:"-"`
}

// Tokens lists the operators' tokens.
func (c *Client) Tokens(ctx context.Context) ([]Token, error) {
	return get[[]Token](ctx, c, "/v1/tokens", nil)
}

// CreateToken draws a secret, and registers it. life is zero for no expiry, and is
// rounded up to a second, since rounding down could make it zero.
func (c *Client) CreateToken(ctx context.Context, name string, grants []Grant, life time.Duration) (secret string, err error) {
	secret, hash := drawSecret()
	token := NewToken{Name: name, Hash: hash, Grants: grants, LifeSeconds: int64(math.Ceil(life.Seconds())), RequestID: rand.Text()}
	_, err = call[struct{}](ctx, c, http.MethodPost, "/v1/tokens", token)
	return secret, err
}

// RevokeToken ends a token at once.
func (c *Client) RevokeToken(ctx context.Context, name string) error {
	_, err := call[struct{}](ctx, c, http.MethodDelete, "/v1/tokens?"+url.Values{"name": {name}, "requestId": {rand.Text()}}.Encode(), nil)
	return err
}

// ResumeTokens lets suspended tokens be used again.
func (c *Client) ResumeTokens(ctx context.Context, change Resumption) error {
	change.RequestID = cmp.Or(change.RequestID, rand.Text())
	_, err := call[struct{}](ctx, c, http.MethodPost, "/v1/resumptions", change)
	return err
}

func drawSecret() (secret, hash string) {
	secret = "lodestar_" + rand.Text()
	return secret, digest.Of([]byte(secret)).String()
}
