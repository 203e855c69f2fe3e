package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
)

// claims are what an identity provider says of a person.
type claims map[string]any

func (c claims) text(name string) string {
	text, _ := c[name].(string)
	return text
}

// verify returns the claims of an ID token that was issued to this client alone, and when that was, if it says.
func verify(ctx context.Context, provider *oidc.Provider, clientID, idToken string) (said claims, issued time.Time, err error) {
	verified, err := provider.Verifier(&oidc.Config{ClientID: clientID}).Verify(ctx, idToken)
	if err == nil {
		err = verified.Claims(&said)
	}
	if err != nil {
		return nil, issued, err
	}
	// Any other party to the token could present it here as its holder.
	other := slices.IndexFunc(verified.Audience, func(audience string) bool { return audience != clientID })
	switch party, named := said["azp"]; {
	case other >= 0:
		err = fmt.Errorf("it is also meant for %q; have the provider name only %q as its audience", verified.Audience[other], clientID)
	case named && party != clientID:
		err = fmt.Errorf("it was issued to %q", party)
	case verified.Subject == "":
		err = errors.New("it has no subject")
	}
	return said, verified.IssuedAt, err
}

// complete asks the UserInfo endpoint, if the ID token lacks the groups. OpenID Connect puts them there by default.
func (c claims) complete(ctx context.Context, provider *oidc.Provider, accessToken, groupsClaim string) error {
	if c[groupsClaim] != nil || accessToken == "" || provider.UserInfoEndpoint() == "" || c.leavesOut(groupsClaim) {
		return nil
	}
	var more claims
	info, err := provider.UserInfo(api.ProviderContext(ctx), oauth2.StaticTokenSource(&oauth2.Token{AccessToken: accessToken}))
	if err == nil {
		err = info.Claims(&more)
	}
	if err != nil {
		return err
	} else if info.Subject != c.text("sub") {
		return errors.New("it describes someone else")
	}
	c[groupsClaim] = more[groupsClaim]
	if more.text("email") != "" && !c.isEmailVerified() {
		c["email"], c["email_verified"] = more["email"], more["email_verified"]
	}
	return nil
}

// leavesOut reports whether the provider only says where a claim can be had, as Entra ID does for over 200 groups.
func (c claims) leavesOut(name string) bool {
	elsewhere, _ := c["_claim_names"].(map[string]any)
	return c[name] == nil && (elsewhere[name] != nil || c["has"+name] != nil)
}

// isEmailVerified allows for providers that send that as text.
func (c claims) isEmailVerified() bool {
	return c.text("email") != "" && fmt.Sprint(c["email_verified"]) == "true"
}

// session has the person's names and groups. The prefix keeps those names apart from tokens'.
func (c claims) session(groupsClaim string) ledger.Session {
	session := ledger.Session{Name: ledger.SignOnPrefix + c.text("sub"), Subject: ledger.SignOnPrefix + c.text("sub")}
	alias := cmp.Or(c.text("email"), c.text("preferred_username"), c.text("upn"))
	if c.isEmailVerified() {
		session.Name = ledger.SignOnPrefix + c.text("email")
	} else if alias != "" && api.CheckInput(ledger.SignOnPrefix+alias) == nil {
		session.Alias = ledger.SignOnPrefix + alias
	}
	groups, isList := c[groupsClaim].([]any)
	if !isList {
		groups = []any{c[groupsClaim]}
	}
	for _, group := range groups {
		if name, ok := group.(string); ok {
			session.Groups = append(session.Groups, name)
		}
	}
	return session
}
