package ledger

import (
	"slices"
	"strings"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/platform/sorted"
)

// FirstAdmin names the token that init makes.
const FirstAdmin = "admin"

// Token is an operator's credential. The ground keeps only its hash.
type Token struct {
	Name    string      `cbor:"1,keyasint"`
	Hash    digest.Sum  `cbor:"2,keyasint"`
	Grants  []api.Grant `cbor:"3,keyasint"`
	Created int64       `cbor:"4,keyasint,omitempty"`
	// Expires is in Unix seconds, or zero for never.
	Expires int64 `cbor:"5,keyasint,omitempty"`
	// Suspended is set once the ledger may have forgotten its revocation. An older replica reads
	// no remark, so Expires is then long past, and WouldExpire keeps what it was.
	Suspended   bool  `cbor:"46,keyasint,omitempty"`
	WouldExpire int64 `cbor:"47,keyasint,omitempty"`
	// BackedUp is about when it last finished a backup, if it has that role.
	BackedUp int64 `cbor:"310,keyasint,omitempty"`
}

// longPast is a Unix time that every clock has passed.
const longPast = -1

// Expiry is Expires as it is while the token is not suspended.
func (t *Token) Expiry() int64 {
	if t.Suspended {
		return t.WouldExpire
	}
	return t.Expires
}

// Caller is who the token stands for.
func (t *Token) Caller() api.Caller { return api.Caller{Name: t.Name, Grants: t.Grants} }

// Tokens lists them in order of name.
func (l *Ledger) Tokens() []*Token { return sorted.Values(l.tokens) }

// Token finds one by its hash, or returns nil.
func (l *Ledger) Token(hash digest.Sum) *Token {
	for _, token := range l.tokens {
		if token.Hash == hash {
			return token
		}
	}
	return nil
}

// TokenNamed returns nil if there is none.
func (l *Ledger) TokenNamed(name string) *Token { return l.tokens[name] }

func (u *update) noteBackup() {
	if token := u.tokens[u.BackedUp]; token != nil {
		noted := *token
		noted.BackedUp = u.Time
		u.saveToken(noted)
	}
}

// Revoked gives the name of a token or a session that was revoked, so that its use can be audited.
func (l *Ledger) Revoked(hash digest.Sum) (name string, ok bool) {
	return get[string](l.state, revokedPrefix+hash.String())
}

func (u *update) issue() *api.Error {
	if u.tokens[u.Issue.Name] != nil || u.Token(u.Issue.Hash) != nil {
		return api.Errorf(api.Conflict, "%s already has a token; revoke it first", u.Issue.Name)
	}
	u.addToken(*u.Issue)
	return nil
}

func (u *update) addToken(token Token) {
	token.Created = u.Time
	u.saveToken(token)
}

func (u *update) saveToken(token Token) {
	u.tokens[token.Name] = &token
	u.put(tokenPrefix+token.Name, token)
}

func (u *update) revoke() *api.Error {
	name := *u.Revoke
	if strings.HasPrefix(name, SignOnPrefix) {
		return signOff(u, name)
	}
	if u.tokens[name] == nil {
		return api.Errorf(api.NotFound, "there is no token named %s", name)
	}
	lasts := func(t *Token) bool { return t.Expires == 0 || t.Expiry() == 0 }
	if !slices.ContainsFunc(u.Tokens(), func(t *Token) bool { return t.Name != name && lasts(t) && t.Caller().CheckAdmin() == nil }) {
		return api.Errorf(api.Conflict, "%s is the last admin's token that never expires; create another first", name)
	}
	revoked := u.tokens[name]
	resumes := func(t *Token) bool {
		return t.Name != name && !t.Suspended && (t.Expires == 0 || revoked.Expires != 0 && t.Expires > u.Time) && t.Caller().CheckAdmin() == nil
	}
	if !revoked.Suspended && revoked.Caller().CheckAdmin() == nil && !slices.ContainsFunc(u.Tokens(), resumes) {
		return api.Errorf(api.Conflict, "besides %s, every admin's token is suspended or expires; resume one that never expires first", name)
	}
	u.put(revokedPrefix+revoked.Hash.String(), name)
	delete(u.tokens, name)
	u.delete(tokenPrefix + name)
	return nil
}

// suspend stops every token and session but one operator's, and single sign-on. It stores
// each in a form that an older replica, which joins later and copies the records, refuses too.
func (u *update) suspend(spared string) {
	for _, token := range u.Tokens() {
		if token.Name != spared {
			token.Suspended, token.Expires, token.WouldExpire = true, longPast, token.Expiry()
			u.saveToken(*token)
		}
	}
	for _, session := range u.sessions {
		if session.Name != spared {
			session.Expires = longPast
			u.saveSession(*session)
		}
	}
	if u.signOn.Provider.Issuer != "" {
		u.saveSignOn(true)
	}
}

func (u *update) resume() *api.Error {
	names := u.Resume.Names
	if at := slices.IndexFunc(names, func(name string) bool { return u.tokens[name] == nil }); at >= 0 {
		return api.Errorf(api.NotFound, "there is no token named %s", names[at])
	}
	for _, token := range u.Tokens() {
		if u.Resume.All || slices.Contains(names, token.Name) {
			token.Suspended, token.Expires, token.WouldExpire = false, token.Expiry(), 0
			u.saveToken(*token)
		}
	}
	if u.signOnSuspended && u.Resume.All {
		u.saveSignOn(false)
	}
	return nil
}
