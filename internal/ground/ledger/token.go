package ledger

import (
	"slices"

	"lodestar/internal/api"
	"lodestar/internal/digest"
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
}

// Caller is who the token stands for.
func (t *Token) Caller() api.Caller { return api.Caller{Name: t.Name, Grants: t.Grants} }

// Tokens lists them in order of name.
func (l *Ledger) Tokens() []*Token { return sorted(l.tokens) }

// Token finds one by its hash, or returns nil.
func (l *Ledger) Token(hash digest.Sum) *Token {
	for _, token := range l.tokens {
		if token.Hash == hash {
			return token
		}
	}
	return nil
}

func (u *update) issue() *api.Error {
	if u.tokens[u.Issue.Name] != nil || u.Token(u.Issue.Hash) != nil {
		return api.Errorf(api.Conflict, "%s already has a token; revoke it first", u.Issue.Name)
	}
	u.saveToken(*u.Issue)
	return nil
}

func (u *update) saveToken(token Token) {
	token.Created = u.Time
	u.tokens[token.Name] = &token
	u.put(tokenPrefix+token.Name, token)
}

func (u *update) revoke() *api.Error {
	name := *u.Revoke
	if u.endSessions(func(s *Session) bool { return s.Name == name }) {
		return nil
	}
	if u.tokens[name] == nil {
		return api.Errorf(api.NotFound, "there is no token named %s", name)
	}
	if !slices.ContainsFunc(u.Tokens(), func(t *Token) bool { return t.Name != name && t.Expires == 0 && t.Caller().CheckAdmin() == nil }) {
		return api.Errorf(api.Conflict, "%s is the last admin's token that never expires; create another first", name)
	}
	delete(u.tokens, name)
	u.tx.Delete(tokenPrefix + name)
	return nil
}
