package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"
)

const (
	// providerTimeout is for one request.
	providerTimeout = 10 * time.Second
	// A code whose provider names no life is given usualCodeLife. Intervals are in seconds.
	usualCodeLife                  = 15 * time.Minute
	usualInterval, longestInterval = 5, 30
)

// ProviderContext bounds each request that is made of an identity provider under it.
func ProviderContext(ctx context.Context) context.Context {
	return oidc.ClientContext(ctx, &http.Client{Timeout: providerTimeout})
}

// Find asks the provider where its endpoints and keys are.
func (p Provider) Find(ctx context.Context) (*oidc.Provider, error) {
	found, err := oidc.NewProvider(ProviderContext(ctx), p.Issuer)
	if err != nil {
		return nil, fmt.Errorf("reaching the identity provider: %w", err)
	}
	return found, nil
}

// Try begins a sign-on that nobody completes. It fails if the provider does not know the issuer, the client or a scope.
func (p Provider) Try(ctx context.Context) error {
	found, err := p.Find(ctx)
	if err != nil {
		return err
	}
	_, err = p.begin(ProviderContext(ctx), found)
	if isOutage(err) { // that says nothing against the settings
		return nil
	}
	return err
}

// DeviceFlow waits for a person to sign on at the provider (RFC 8628).
func (p Provider) DeviceFlow(ctx context.Context, found *oidc.Provider, prompt func(SignOnStep)) (Identity, error) {
	ctx = ProviderContext(ctx)
	flow, err := p.begin(ctx, found)
	if err != nil {
		return Identity{}, err
	}
	prompt(SignOnStep{URL: flow.device.VerificationURI, Code: flow.device.UserCode})
	granted, err := flow.poll(ctx)
	if err != nil {
		return Identity{}, Errorf(Unauthenticated, "signing on: %v", err)
	}
	idToken, ok := granted.Extra("id_token").(string)
	if !ok {
		return Identity{}, errors.New("the identity provider gave no ID token")
	}
	return Identity{IDToken: idToken, AccessToken: granted.AccessToken}, nil
}

type deviceFlow struct {
	client oauth2.Config
	device *oauth2.DeviceAuthResponse
	// proof has the verifier, if the client needs PKCE.
	proof []oauth2.AuthCodeOption
}

// begin uses PKCE only if it is refused without. That is no part of the flow, but Keycloak
// demands it of a client that needs it elsewhere, and another provider may refuse a verifier.
func (p Provider) begin(ctx context.Context, found *oidc.Provider) (f deviceFlow, err error) {
	f.client = oauth2.Config{ClientID: p.ClientID, Endpoint: found.Endpoint(), Scopes: append([]string{oidc.ScopeOpenID, "email"}, p.Scopes...)}
	f.client.Endpoint.AuthStyle = oauth2.AuthStyleInParams
	if f.client.Endpoint.DeviceAuthURL == "" {
		return f, errors.New("the identity provider does not offer the device flow")
	}
	f.device, err = f.client.DeviceAuth(ctx)
	if refusal, ok := errors.AsType[*oauth2.RetrieveError](err); ok && refusal.ErrorCode == "invalid_request" {
		verifier := oauth2.GenerateVerifier()
		f.proof = []oauth2.AuthCodeOption{oauth2.VerifierOption(verifier)}
		f.device, err = f.client.DeviceAuth(ctx, oauth2.S256ChallengeOption(verifier))
	}
	if err != nil {
		return f, fmt.Errorf("starting the sign-on: %w", err)
	}
	return f, nil
}

// poll goes on, less often, after a request that had no answer of the provider's own.
func (f deviceFlow) poll(ctx context.Context) (*oauth2.Token, error) {
	ctx, cancel := context.WithDeadline(ctx, cmp.Or(f.device.Expiry, time.Now().Add(usualCodeLife)))
	defer cancel()
	var outage error
	for {
		granted, err := f.client.DeviceAccessToken(ctx, f.device, f.proof...)
		switch {
		case errors.Is(ctx.Err(), context.DeadlineExceeded) && err != nil:
			return nil, errors.Join(errors.New("the code has expired"), outage)
		case !isOutage(err) || ctx.Err() != nil:
			return granted, err
		}
		interval := cmp.Or(f.device.Interval, usualInterval)
		outage, f.device.Interval = err, max(interval, min(2*interval, longestInterval))
	}
}

func isOutage(err error) bool {
	if refusal, ok := errors.AsType[*oauth2.RetrieveError](err); ok {
		return refusal.Response.StatusCode >= http.StatusInternalServerError || refusal.Response.StatusCode == http.StatusTooManyRequests
	}
	_, isUnanswered := errors.AsType[*url.Error](err)
	return isUnanswered
}
