package ground

import (
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/platform/loop"
)

// Authenticate finds whom a token stands for. A revocation that was saved
// before the call counts. If a known token is refused, the caller has only its name.
func (g *Ground) Authenticate(token string, done func(api.Caller, error)) {
	g.read(func(err error) {
		if err != nil {
			done(api.Caller{}, err)
			return
		}
		verdict := g.Judge(digest.Of([]byte(token)))
		if verdict.Refusal != nil {
			err = verdict.Refusal
		}
		done(verdict.Caller, err)
	})
}

// Verdict is what one replica's disk, which may be old or empty, says of a token.
type Verdict struct {
	// Epoch and Applied say how new the disk is.
	Epoch   uint64     `json:"epoch"`
	Applied uint64     `json:"applied"`
	Caller  api.Caller `json:"caller"`
	Refusal *api.Error `json:"refusal,omitempty"`
}

// Judge gives this replica's verdict on the token with a hash.
func (g *Ground) Judge(hash digest.Sum) Verdict {
	state := g.group.Status()
	verdict := Verdict{Epoch: state.Epoch, Applied: state.Applied}
	refuse := func(name, format string) Verdict {
		verdict.Caller, verdict.Refusal = api.Caller{Name: name}, api.Errorf(api.Unauthenticated, format, name)
		return verdict
	}
	known, session, now := g.ledger.Token(hash), g.ledger.Session(hash), g.config.Node.Now().Unix()
	switch {
	case hash == digest.Of(nil):
		verdict.Refusal = api.Errorf(api.Unauthenticated, "no token was given: set LODESTAR_TOKEN, or run `lodestar login`")
	case g.ledger.Fleet() == nil && hash == g.config.AdminToken:
		verdict.Caller = api.Administrator(ledger.FirstAdmin)
	case session != nil:
		verdict.Caller = g.ledger.Member(*session)
		if session.Expires < now || session.Closed || len(verdict.Caller.Grants) == 0 {
			return refuse(session.Name, "the session of %s has ended: run `lodestar login --sso`")
		}
	case known == nil:
		verdict.Caller.Name, _ = g.ledger.Revoked(hash)
		verdict.Refusal = api.Errorf(api.Unauthenticated, "the token is not known; it may have been revoked")
	case known.Expiry() != 0 && known.Expiry() < now:
		return refuse(known.Name, "the token of %s has expired")
	case known.Suspended:
		return refuse(known.Name, "the token of %s is suspended, since the ground was restored; ask an admin for `lodestar token resume`")
	default:
		verdict.Caller = known.Caller()
	}
	return verdict
}

var operatorName = regexp.MustCompile(`^[\pL\pN][\pL\pN._@+-]*$`)

const longestLife = 1000 * 365 * 24 * 3600

// CreateToken registers an operator's token.
func (g *Ground) CreateToken(caller api.Caller, input api.NewToken, done func(error)) {
	token := ledger.Token{Name: input.Name, Grants: input.Grants}
	err := checkGrants(input.Grants)
	switch {
	case len(input.Name) > 128 || !operatorName.MatchString(input.Name):
		err = api.Errorf(api.Invalid, "an operator's name has up to 128 letters, digits and . _ @ + -, unlike %q", input.Name)
	case token.Hash.UnmarshalText([]byte(input.Hash)) != nil:
		err = api.Errorf(api.Invalid, "the token's hash must be a SHA-256 in hex")
	case input.LifeSeconds < 0 || input.LifeSeconds > longestLife:
		err = api.Errorf(api.Invalid, "a token's life must be from 0 to 1000 years")
	case input.LifeSeconds > 0:
		token.Expires = g.config.Node.Now().Unix() + input.LifeSeconds
	}
	if err != nil {
		g.loop.Post(func() { done(err) })
		return
	}
	g.operate(caller, ledger.Command{Request: ledger.NewRequest(caller, input.RequestID, input), Issue: &token}, func(_ uint64, err error) { done(err) })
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

// ResumeTokens lets suspended tokens be used again.
func (g *Ground) ResumeTokens(caller api.Caller, input api.Resumption, done func(error)) {
	if input.All == (len(input.Names) > 0) {
		g.loop.Post(func() { done(api.Errorf(api.Invalid, "name the tokens to resume, or ask for all")) })
		return
	}
	g.operate(caller, ledger.Command{Request: ledger.NewRequest(caller, input.RequestID, input), Resume: &input}, func(_ uint64, err error) { done(err) })
}

// SetSignOn replaces the settings of single sign-on.
func (g *Ground) SetSignOn(caller api.Caller, change api.NewSignOn, done func(error)) {
	if err := CheckSignOn(change.SignOn); err != nil {
		g.loop.Post(func() { done(err) })
		return
	}
	g.read(func(err error) {
		if err != nil {
			done(err)
			return
		}
		command := g.ledger.Configuring(change.SignOn)
		command.Caller, command.Request = &caller, ledger.NewRequest(caller, change.RequestID, change)
		g.propose(command, func(_ uint64, err error) { done(err) })
	})
}

// CheckSignOn finds what is wrong with some settings, short of asking their provider.
func CheckSignOn(settings api.SignOn) error {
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

// Vouched is someone whose ID token has been verified.
type Vouched struct {
	Session ledger.Session
	// By are the settings that it was verified by.
	By api.SignOn
	// Age is how long ago it was issued, in wall time. It is nil if the token does not say.
	Age *time.Duration
	// TooManyGroups is set if the provider left them out for that.
	TooManyGroups bool
}

// OpenSession gives that person a token.
func (g *Ground) OpenSession(vouched Vouched, done func(error)) {
	session, by := vouched.Session, vouched.By
	caller := api.Caller{Name: session.Name}
	request := ledger.NewRequest(caller, session.Hash.String(), session)
	if vouched.Age != nil {
		session.Issued = g.config.Node.Now().Add(-loop.Wall(g.loop, *vouched.Age)).Round(time.Second).Unix()
	}
	refuse := func(refusal *api.Error) {
		g.AuditRefusal(caller, Attempt{Action: "sign-on"}, refusal, func(error) { done(refusal) })
	}
	g.read(func(err error) {
		switch {
		case err != nil:
			done(err)
		case g.ledger.SignOnSuspended():
			refuse(api.Errorf(api.Forbidden, "single sign-on is suspended, since the ground was restored; ask an admin for `lodestar token resume --all`"))
		case g.ledger.SignOn().Provider.ClientID != by.Provider.ClientID || g.ledger.SignOn().GroupsClaim != by.GroupsClaim:
			done(api.Errorf(api.Unauthenticated, "single sign-on was changed meanwhile; sign on again"))
		case vouched.TooManyGroups:
			refuse(api.Errorf(api.Forbidden, "%s is in too many groups, so the provider left out the claim %q; have it send only those that are assigned to this client", session.Name, by.GroupsClaim))
		default:
			g.propose(ledger.Command{Caller: &caller, Request: request, Open: &session}, func(_ uint64, err error) { done(err) })
		}
	})
}
