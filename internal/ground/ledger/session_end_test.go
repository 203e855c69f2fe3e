package ledger_test

import (
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
)

func TestASessionEndsWithItsGroupsClaimAndIsKnownOnceRevoked(t *testing.T) {
	t.Parallel()
	d := lt.New()
	settings := api.SignOn{GroupsClaim: "teams", Groups: map[string][]api.Grant{"ops": {{Role: api.Admin}}}}
	session := ledger.Session{Hash: digest.Of([]byte("session")), Name: "sso:operator", Alias: "sso:operator@example.org", Groups: []string{"ops"}}
	do := func(command ledger.Command) {
		t.Helper()
		command.Caller = &lt.Admin
		if refusal := d.Do(command).Refusal; refusal != nil {
			t.Fatal(refusal)
		}
	}
	do(ledger.Command{Configure: &settings})
	do(ledger.Command{Open: &session})
	settings.GroupsClaim, settings.Revision = "groups", 1
	do(ledger.Command{Configure: &settings})
	equal(t, "whether it is closed", d.Session(session.Hash).Closed, true)
	do(ledger.Command{Revoke: &session.Alias})
	name, _ := d.Revoked(session.Hash)
	equal(t, "whose it was", name, session.Alias)
}

func TestOnlyAnIDTokenFromAfterARevocationOpensASession(t *testing.T) {
	t.Parallel()
	const subject, address = "sso:u-1", "sso:ada@example.org"
	for _, c := range []struct {
		what, revoked string
		// first and second are how long after the revocation each ID token says that it was issued. With no first, she has no session.
		first, second time.Duration
		// unnamed is set if the second has no address.
		unnamed, opens bool
	}{
		{"the same one", address, -time.Hour, -time.Hour, false, false},
		{"one that she has not used", address, -time.Hour, -time.Second, false, false},
		{"one without her address", address, -time.Hour, -time.Second, true, false},
		{"one after a revocation by her subject", subject, -time.Hour, -time.Second, false, false},
		{"the same one, by a clock that is ahead", address, time.Minute, time.Minute, false, false},
		{"one that she has not used, by a clock that is ahead", address, time.Minute, time.Minute + 9*time.Second, false, false},
		{"a later one, by that clock", address, time.Minute, 2 * time.Minute, false, true},
		{"her first", address, 0, -time.Second, false, false},
		{"one as old as a session lasts", "sso:other", 0, -12 * time.Hour, false, false},
		{"an earlier one, if another is revoked", "sso:other", -time.Hour, -time.Hour, false, true},
		{"a later one", address, -time.Hour, time.Second, false, true},
	} {
		d := lt.New()
		revocation := d.Now
		open := func(secret, name string, issued time.Duration) bool {
			session := ledger.Session{Hash: digest.Of([]byte(secret)), Name: name, Subject: subject, Groups: []string{"ops"}, Issued: revocation.Add(issued).Unix()}
			return d.Do(ledger.Command{Caller: &api.Caller{Name: name}, Open: &session}).Refusal == nil
		}
		d.Do(ledger.Command{Caller: &lt.Admin, Configure: &api.SignOn{Groups: map[string][]api.Grant{"ops": {{Role: api.Admin}}}}})
		d.Now = revocation.Add(-10 * time.Second)
		if c.first != 0 && !open("earlier", address, c.first) {
			t.Fatalf("%s: the first session is refused", c.what)
		}
		d.Now = revocation
		d.Do(ledger.Command{Caller: &lt.Admin, Revoke: &c.revoked})
		d.Now = revocation.Add(time.Minute)
		name := address
		if c.unnamed {
			name = subject
		}
		equal(t, "whether a session opens by "+c.what, open("later", name, c.second), c.opens)
		undated := ledger.Session{Hash: digest.Of([]byte("undated")), Name: address, Subject: subject, Groups: []string{"ops"}}
		equal(t, "whether one with no time opens too", d.Do(ledger.Command{Caller: &api.Caller{Name: name}, Open: &undated}).Refusal == nil, c.revoked == "sso:other")
	}
}
