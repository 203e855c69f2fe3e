package api

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"
)

// Provider is an OpenID Connect provider that operators sign on with.
type Provider struct {
	// Issuer is empty if single sign-on is off.
	Issuer   string `json:"issuer" cbor:"1,keyasint,omitempty"`
	ClientID string `json:"clientId" cbor:"2,keyasint,omitempty"`
	// Scopes are asked for besides openid and email.
	Scopes []string `json:"scopes,omitempty" cbor:"3,keyasint,omitempty"`
}

// SignOn is the provider, and what the members of its groups may do.
type SignOn struct {
	Provider Provider `json:"provider" cbor:"1,keyasint,omitzero"`
	// GroupsClaim names the ID token's list of groups.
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

// NewSession trades an ID token for a token that its caller drew.
type NewSession struct {
	IDToken string `json:"idToken"`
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

// DeviceFlow waits for a person to sign on at the provider (RFC 8628).
func (p Provider) DeviceFlow(ctx context.Context, found *oidc.Provider, prompt func(SignOnStep)) (idToken string, err error) {
	flow := oauth2.Config{ClientID: p.ClientID, Endpoint: found.Endpoint(), Scopes: append([]string{oidc.ScopeOpenID, "email"}, p.Scopes...)}
	flow.Endpoint.AuthStyle = oauth2.AuthStyleInParams
	device, err := flow.DeviceAuth(ctx)
	if err != nil {
		return "", fmt.Errorf("starting the sign-on: %w", err)
	}
	prompt(SignOnStep{URL: device.VerificationURI, Code: device.UserCode})
	granted, err := flow.DeviceAccessToken(ctx, device)
	if err != nil {
		return "", Errorf(Unauthenticated, "signing on: %v", err)
	}
	idToken, ok := granted.Extra("id_token").(string)
	if !ok {
		return "", errors.New("the identity provider gave no ID token")
	}
	return idToken, nil
}

// Provider needs no token.
func (c *Client) Provider(ctx context.Context) (Provider, error) {
	return get[Provider](ctx, c, "/v1/sessions/provider", nil)
}

// OpenSession returns a token for whoever an ID token names. It needs no other.
func (c *Client) OpenSession(ctx context.Context, idToken string) (secret string, err error) {
	secret, hash := drawSecret()
	_, err = call[struct{}](ctx, c, http.MethodPost, "/v1/sessions", NewSession{IDToken: idToken, Hash: hash})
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
