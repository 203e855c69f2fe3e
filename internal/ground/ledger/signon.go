package ledger

import (
	"cmp"
	"maps"
	"reflect"
	"slices"

	"lodestar/api"
	"lodestar/internal/content/digest"
)

// sessionLife is how many seconds a sign-on lasts.
const sessionLife = 12 * 3600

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
		u.closeSessions()
	}
	u.signOn = settings
	u.signOn.Revision++
	u.saveSignOn(u.SuspendedClient != "")
	return nil
}

func (u *update) openSession() Result {
	session := *u.Open
	if len(u.Member(session).Grants) == 0 {
		return Result{Refusal: api.Errorf(api.Forbidden, "%s is in no group that has a role", session.Name)}
	}
	if u.Token(session.Hash) != nil || u.sessions[session.Hash] != nil {
		return Result{Refusal: api.Errorf(api.Conflict, "that token is in use")}
	}
	u.endSessions(func(s *Session) bool { return s.Expires < u.Time })
	session.Expires = u.Time + sessionLife
	u.saveSession(session)
	return Result{}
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
