package ledger

import (
	"cmp"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"

	"lodestar/api"
	"lodestar/internal/content/digest"
)

// sessionLife is how many seconds a sign-on lasts, from when the provider vouched for it.
const sessionLife = 12 * 3600

// SignOnPrefix begins the name of everyone who signs on.
const SignOnPrefix = "sso:"

// Session is a token that a sign-on made. It holds groups and not grants, so
// a change to a group's roles counts at once.
type Session struct {
	Hash    digest.Sum `cbor:"1,keyasint"`
	Name    string     `cbor:"2,keyasint"`
	Groups  []string   `cbor:"3,keyasint"`
	Issuer  string     `cbor:"4,keyasint"`
	Expires int64      `cbor:"5,keyasint,omitempty"`
	// Closed is set once it may no longer be used, whatever the settings become.
	Closed bool `cbor:"46,keyasint,omitempty"`
	// Alias is the name that an unverified address would give it, by which it can be revoked too. It needs level 3.
	Alias string `cbor:"480,keyasint,omitempty"`
	// Issued is when its ID token was, or zero if that is not known, and Subject the one name that the provider never changes. Release 3.1 has neither.
	Issued  int64  `cbor:"860,keyasint,omitempty"`
	Subject string `cbor:"861,keyasint,omitempty"`
	// Ahead is how many seconds, at least, the provider's clock was ahead of the ground's when it was opened.
	Ahead int64 `cbor:"1000,keyasint,omitempty"`
}

// names are all by which it can be revoked.
func (s Session) names() []string {
	return slices.DeleteFunc([]string{s.Name, s.Alias, s.Subject}, func(name string) bool { return name == "" })
}

// describe is for the audit log, where it says who an opaque name is.
func (s Session) describe(grants []api.Grant) string {
	if s.Alias == "" {
		return api.GrantText(grants)
	}
	return fmt.Sprintf("as %s, unverified: %s", s.Alias, api.GrantText(grants))
}

// signOnRecord is the settings as they are stored. While they are suspended, the provider's
// client id is set aside, and without that an older replica verifies no ID token.
type signOnRecord struct {
	api.SignOn
	SuspendedClient string `cbor:"46,keyasint,omitempty"`
}

func (l *Ledger) loadSignOn() {
	record, _ := get[signOnRecord](l.state, signOnKey)
	l.signOn, l.signOnSuspended = record.SignOn, record.SuspendedClient != ""
	l.signOn.Provider.ClientID = cmp.Or(record.SuspendedClient, record.Provider.ClientID)
}

func (u *update) saveSignOn(suspended bool) {
	record := signOnRecord{SignOn: u.signOn}
	u.signOnSuspended = suspended
	if suspended {
		record.SuspendedClient, record.Provider.ClientID = record.Provider.ClientID, ""
	}
	u.put(signOnKey, record)
}

// SignOn is the settings of single sign-on.
func (l *Ledger) SignOn() api.SignOn { return l.signOn }

// SignOnSuspended reports whether those settings may be older than an admin's last change.
func (l *Ledger) SignOnSuspended() bool { return l.signOnSuspended }

// Session finds one by its token's hash, or returns nil.
func (l *Ledger) Session(hash digest.Sum) *Session { return l.sessions[hash] }

// Member is whom a session stands for now. It may have no grants.
func (l *Ledger) Member(session Session) api.Caller {
	caller := api.Caller{Name: session.Name}
	if session.Issuer == l.signOn.Provider.Issuer {
		for _, group := range session.Groups {
			caller.Grants = append(caller.Grants, l.signOn.Groups[group]...)
		}
	}
	return caller
}

// Configuring is the command that saves some settings. A change of roles leaves sign-on
// suspended, since more may be left to revoke. The command then has the client's id set
// aside, so that an older replica stores the same record.
func (l *Ledger) Configuring(settings api.SignOn) Command {
	command := Command{Configure: &settings}
	sameRoles := maps.EqualFunc(l.signOn.Groups, settings.Groups, func(a, b []api.Grant) bool { return reflect.DeepEqual(a, b) })
	if l.signOnSuspended && !sameRoles {
		command.SuspendedClient, settings.Provider.ClientID = settings.Provider.ClientID, ""
	}
	return command
}

func (u *update) setSignOn() *api.Error {
	if u.Configure.Revision != u.signOn.Revision {
		return api.Errorf(api.Conflict, "someone else changed single sign-on meanwhile; repeat the change")
	}
	settings := *u.Configure
	settings.Provider.ClientID = cmp.Or(u.SuspendedClient, settings.Provider.ClientID)
	if was, is := u.signOn.Provider, settings.Provider; was.Issuer != is.Issuer || was.ClientID != is.ClientID || u.signOn.GroupsClaim != settings.GroupsClaim {
		// Only a sign-on can show that a claim is right, and by then it would be too late. Whoever has a token can go back.
		if is.Issuer != "" && strings.HasPrefix(u.Caller.Name, SignOnPrefix) {
			return api.Errorf(api.Conflict, "that ends every session, yours too, and a mistake would let nobody back in; do it with an admin's token, which `lodestar token create` makes")
		}
		u.closeSessions()
	}
	u.signOn = settings
	u.signOn.Revision++
	u.saveSignOn(u.SuspendedClient != "")
	return nil
}

func (u *update) openSession() Result {
	session := *u.Open
	session.Expires, session.Ahead = min(cmp.Or(session.Issued, u.Time), u.Time)+sessionLife, max(0, session.Issued-u.Time)
	isRevoked := slices.ContainsFunc(session.names(), func(name string) bool {
		until, revoked := get[int64](u.state, signOffPrefix+name)
		return revoked && session.Issued <= until
	})
	switch {
	case isRevoked && session.Issued == 0:
		return Result{Refusal: api.Errorf(api.Unauthenticated, "%s was revoked, and that ID token has no claim iat to show that it is newer", session.Name)}
	case isRevoked:
		return Result{Refusal: api.Errorf(api.Unauthenticated, "%s was revoked after that ID token was issued; sign on again", session.Name)}
	case session.Expires <= u.Time:
		return Result{Refusal: api.Errorf(api.Unauthenticated, "the ID token is older than a session lasts; sign on again, or check the clocks of the ground and the provider")}
	case len(session.Groups) == 0:
		return Result{Refusal: api.Errorf(api.Forbidden, "the provider names no group of %s in the claim %q; check `sso enable --scope` and `--groups-claim`", session.Name, u.signOn.GroupsClaim)}
	case len(u.Member(session).Grants) == 0:
		return Result{Refusal: api.Errorf(api.Forbidden, "%s is in no group that has a role", session.Name)}
	case u.Token(session.Hash) != nil || u.sessions[session.Hash] != nil:
		return Result{Refusal: api.Errorf(api.Conflict, "that token is in use")}
	}
	u.endSessions(func(s *Session) bool { return s.Expires < u.Time })
	u.saveSession(session)
	return Result{}
}

// signOff ends the sessions of whoever has a name, under any other too. No ID token that was issued until now opens another.
func signOff(u *update, name string) *api.Error {
	names, until := map[string]bool{name: true}, u.Time
	for _, session := range u.sessions {
		if session.Expires >= u.Time { // an ID token is dated by the provider's clock, which anyone's sign-on shows
			until = max(until, u.Time+session.Ahead)
		}
		if slices.Contains(session.names(), name) {
			names[cmp.Or(session.Subject, session.Name)] = true
		}
	}
	ended := u.endSessions(func(s *Session) bool {
		isTheirs := slices.ContainsFunc(s.names(), func(name string) bool { return names[name] })
		if isTheirs {
			until = max(until, s.Issued) // the provider's clock may be ahead
		}
		return isTheirs
	})
	for _, name := range slices.Sorted(maps.Keys(names)) {
		earlier, _ := get[int64](u.state, signOffPrefix+name)
		u.put(signOffPrefix+name, max(until, earlier))
	}
	for _, hash := range ended {
		u.put(revokedPrefix+hash.String(), name)
	}
	if len(ended) == 0 {
		return api.Errorf(api.NotFound, "%s has no session; no ID token that has been issued to that name opens one", name)
	}
	return nil
}

func (u *update) saveSession(session Session) {
	u.sessions[session.Hash] = &session
	u.put(sessionPrefix+session.Hash.String(), session)
}

func (u *update) endSessions(over func(*Session) bool) (ended []digest.Sum) {
	for _, hash := range slices.SortedFunc(maps.Keys(u.sessions), digest.Sum.Compare) {
		if over(u.sessions[hash]) {
			ended = append(ended, hash)
			delete(u.sessions, hash)
			u.delete(sessionPrefix + hash.String())
		}
	}
	return ended
}

func (u *update) closeSessions() {
	for _, session := range u.sessions {
		session.Closed = true
		u.saveSession(*session)
	}
}
