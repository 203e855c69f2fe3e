package ledger_test

import (
	"testing"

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
