package ground

import (
	"maps"
	"regexp"
	"slices"
	"strings"

	"lodestar/internal/api"
	"lodestar/internal/digest"
	"lodestar/internal/ground/ledger"
)

// Authenticate finds whom a token stands for. A revocation that was saved
// before the call counts.
func (g *Ground) Authenticate(token string, done func(api.Caller, error)) {
	g.read(func(err error) {
		if err != nil {
			done(api.Caller{}, err)
			return
		}
		done(g.Recognise(token))
	})
}

// Recognise is Authenticate by this replica's disk alone, which may be old or
// empty. It serves only what must work while the group is down.
func (g *Ground) Recognise(token string) (api.Caller, error) {
	hash := digest.Of([]byte(token))
	known, session, now := g.ledger.Token(hash), g.ledger.Session(hash), g.config.Node.Now().Unix()
	switch {
	case token == "":
		return api.Caller{}, api.Errorf(api.Unauthenticated, "no token was given: set LODESTAR_TOKEN, or run `lodestar login`")
	case g.ledger.Fleet() == nil && hash == g.config.AdminToken:
		return api.Administrator(ledger.FirstAdmin), nil
	case session != nil:
		if member := g.ledger.Member(*session); session.Expires >= now && len(member.Grants) > 0 {
			return member, nil
		}
		return api.Caller{}, api.Errorf(api.Unauthenticated, "the session of %s has ended: run `lodestar login --sso`", session.Name)
	case known == nil:
		return api.Caller{}, api.Errorf(api.Unauthenticated, "the token is not known; it may have been revoked")
	case known.Expires != 0 && known.Expires < now:
		return api.Caller{}, api.Errorf(api.Unauthenticated, "the token of %s has expired", known.Name)
	}
	return known.Caller(), nil
}

var operatorName = regexp.MustCompile(`^[\pL\pN][\pL\pN._@+-]*$`)

// CreateToken registers an operator's token.
func (g *Ground) CreateToken(caller api.Caller, wish api.NewToken, done func(error)) {
	token := ledger.Token{Name: wish.Name, Grants: wish.Grants}
	err := checkGrants(wish.Grants)
	switch {
	case len(wish.Name) > 128 || !operatorName.MatchString(wish.Name):
		err = api.Errorf(api.Invalid, "an operator's name has up to 128 letters, digits and . _ @ + -, unlike %q", wish.Name)
	case token.Hash.UnmarshalText([]byte(wish.Hash)) != nil:
		err = api.Errorf(api.Invalid, "the token's hash must be a SHA-256 in hex")
	case wish.LifeSeconds < 0:
		err = api.Errorf(api.Invalid, "a token's life cannot be negative")
	case wish.LifeSeconds > 0:
		token.Expires = g.config.Node.Now().Unix() + wish.LifeSeconds
	}
	if err != nil {
		g.loop.Post(func() { done(err) })
		return
	}
	g.operate(caller, ledger.Command{Request: ledger.NewRequest(caller, wish.RequestID, wish), Issue: &token}, func(_ uint64, err error) { done(err) })
}

func checkGrants(grants []api.Grant) error {
	if len(grants) == 0 {
		return api.Errorf(api.Invalid, "at least one role is needed")
	}
	for _, grant := range grants {
		if err := grant.Validate(); err != nil {
			return err
		}
	}
	return nil
}

// RevokeToken ends an operator's token.
func (g *Ground) RevokeToken(caller api.Caller, name, requestID string, done func(error)) {
	g.operate(caller, ledger.Command{Request: ledger.NewRequest(caller, requestID, name), Revoke: &name}, func(_ uint64, err error) { done(err) })
}

// SetSignOn replaces the settings of single sign-on.
func (g *Ground) SetSignOn(caller api.Caller, change api.NewSignOn, done func(error)) {
	if err := checkSignOn(change.SignOn); err != nil {
		g.loop.Post(func() { done(err) })
		return
	}
	g.operate(caller, ledger.Command{Request: ledger.NewRequest(caller, change.RequestID, change), Configure: &change.SignOn}, func(_ uint64, err error) { done(err) })
}

func checkSignOn(settings api.SignOn) error {
	for _, group := range slices.Sorted(maps.Keys(settings.Groups)) {
		if err := checkGrants(settings.Groups[group]); err != nil {
			return err
		}
	}
	provider := settings.Provider
	if provider.Issuer != "" && (!strings.HasPrefix(provider.Issuer, "https://") || provider.ClientID == "" || settings.GroupsClaim == "") {
		return api.Errorf(api.Invalid, "single sign-on needs an https issuer, a client id and the name of the groups claim")
	}
	return nil
}

// OpenSession gives a token to someone whose ID token has been verified.
func (g *Ground) OpenSession(session ledger.Session, done func(error)) {
	caller := api.Caller{Name: session.Name}
	g.operate(caller, ledger.Command{Request: ledger.NewRequest(caller, session.Hash.String(), session), Open: &session}, func(_ uint64, err error) { done(err) })
}
