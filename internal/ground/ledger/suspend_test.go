package ledger_test

import (
	"testing"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/wire"
)

func TestWhatIsSuspendedIsRefusedWithoutItsRemarksAndResumesAsItWas(t *testing.T) {
	t.Parallel()
	d := lt.New()
	expires, viewer := d.Now.Unix()+1000, []api.Grant{{Role: api.Viewer}}
	settings := api.SignOn{Provider: api.Provider{Issuer: "https://id.example", ClientID: "lodestar"}, Groups: map[string][]api.Grant{"ops": viewer}}
	token, session := digest.Sum{1}, digest.Sum{2}
	for _, command := range []ledger.Command{
		{Issue: &ledger.Token{Name: "eve", Hash: token, Grants: viewer, Expires: expires}},
		{Issue: &ledger.Token{Name: "bob", Hash: digest.Sum{3}, Grants: viewer}},
		{Configure: &settings},
		{Open: &ledger.Session{Hash: session, Name: "sso:eve", Groups: []string{"ops"}, Issuer: settings.Provider.Issuer}},
	} {
		command.Caller = &lt.Admin
		equal(t, "a refusal", d.Do(command).Refusal, nil)
	}
	for epoch := range uint64(2) {
		d.NewEpoch(d.State, 2+epoch, wire.Encode(ledger.Vouching{By: "sso:ada", Suspend: true}))
		d.Load(d.State)
	}
	storedClient := func() string {
		stored, err := wire.Decode[api.SignOn](d.State["sign-on"])
		equal(t, "reading the settings", err, nil)
		return stored.Provider.ClientID
	}
	equal(t, "the token has expired", d.Token(token).Expires < 0, true)
	equal(t, "the session has ended", d.Session(session).Expires < 0, true)
	equal(t, "the client that an older replica reads", storedClient(), "")
	equal(t, "sign-on is suspended", d.SignOnSuspended(), true)
	equal(t, "the client that is shown", d.SignOn().Provider.ClientID, "lodestar")
	equal(t, "revoking while the last admin is suspended", d.Do(ledger.Command{Caller: &lt.Admin, Revoke: new("bob")}).Refusal, nil)

	d.Do(ledger.Command{Caller: &lt.Admin, Resume: &api.Resumption{All: true}})
	d.Load(d.State)
	equal(t, "the token's expiry", d.Token(token).Expires, expires)
	equal(t, "the admin's expiry", d.Token(digest.Of([]byte("first"))).Expires, 0)
	equal(t, "the client", storedClient(), "lodestar")
	equal(t, "sign-on is suspended", d.SignOnSuspended(), false)
}

func TestAnOlderReplicaCanApplyOnlyAVouchingThatSuspendsNothing(t *testing.T) {
	t.Parallel()
	type released struct {
		By   string `cbor:"1,keyasint"`
		Time int64  `cbor:"2,keyasint"`
	}
	for _, suspend := range []bool{false, true} {
		_, err := wire.Decode[released](wire.Encode(ledger.Vouching{By: "ada", Time: 1, Suspend: suspend}))
		equal(t, "whether it stops", err != nil, suspend)
	}
}

func TestTheOnlyAdminWhoCanResumeTheOthersIsNotRevoked(t *testing.T) {
	t.Parallel()
	d := lt.New()
	do := func(command ledger.Command) ledger.Result {
		command.Caller = &lt.Admin
		return d.Do(command)
	}
	do(ledger.Command{Issue: &ledger.Token{Name: "ada", Hash: digest.Sum{1}, Grants: lt.Admin.Grants}})
	d.NewEpoch(d.State, 2, wire.Encode(ledger.Vouching{By: ledger.FirstAdmin, Suspend: true}))
	refused(t, do(ledger.Command{Revoke: new(ledger.FirstAdmin)}), api.Conflict, "resume")
	do(ledger.Command{Issue: &ledger.Token{Name: "temp", Hash: digest.Sum{2}, Grants: lt.Admin.Grants, Expires: d.Now.Unix() + 3}})
	refused(t, do(ledger.Command{Revoke: new(ledger.FirstAdmin)}), api.Conflict, "resume")
	do(ledger.Command{Resume: &api.Resumption{All: true}})
	equal(t, "revoking it afterwards", do(ledger.Command{Revoke: new(ledger.FirstAdmin)}).Refusal, nil)
}

func TestAnAdminsTokenThatExpiresIsRevokedWhileAnotherWorks(t *testing.T) {
	t.Parallel()
	d := lt.New()
	for n, name := range []string{"ada", "bob"} {
		d.Do(ledger.Command{Caller: &lt.Admin, Issue: &ledger.Token{Name: name, Hash: digest.Sum{byte(n + 1)}, Grants: lt.Admin.Grants, Expires: d.Now.Unix() + 1000}})
	}
	d.NewEpoch(d.State, 2, wire.Encode(ledger.Vouching{By: "ada", Suspend: true}))
	refused(t, d.Do(ledger.Command{Caller: &lt.Admin, Revoke: new("ada")}), api.Conflict, "resume")
	d.Do(ledger.Command{Caller: &lt.Admin, Issue: &ledger.Token{Name: "cy", Hash: digest.Sum{3}, Grants: lt.Admin.Grants, Expires: d.Now.Unix() + 1000}})
	equal(t, "revoking the second", d.Do(ledger.Command{Caller: &lt.Admin, Revoke: new("cy")}).Refusal, nil)
}

func TestAChangeOfRolesLeavesSignOnSuspended(t *testing.T) {
	t.Parallel()
	d, viewer := lt.New(), []api.Grant{{Role: api.Viewer}}
	provider := api.Provider{Issuer: "https://id.example", ClientID: "lodestar"}
	configure := func(groups ...string) ledger.Command {
		settings := api.SignOn{Provider: provider, Revision: d.SignOn().Revision, Groups: map[string][]api.Grant{}}
		for _, group := range groups {
			settings.Groups[group] = viewer
		}
		command := d.Configuring(settings)
		command.Caller = &lt.Admin
		equal(t, "a refusal", d.Do(command).Refusal, nil)
		d.Load(d.State)
		equal(t, "the client that is shown", d.SignOn().Provider.ClientID, "lodestar")
		equal(t, "the number of groups", len(d.SignOn().Groups), len(groups))
		return command
	}
	configure("interns", "contractors", "ops")
	d.NewEpoch(d.State, 2, wire.Encode(ledger.Vouching{By: ledger.FirstAdmin, Suspend: true}))
	for _, groups := range [][]string{{"contractors", "ops"}, {"ops"}, {"ops", "crew"}} {
		equal(t, "the client that an older replica stores", configure(groups...).Configure.Provider.ClientID, "")
		equal(t, "sign-on is suspended", d.SignOnSuspended(), true)
	}
	configure("ops", "crew")
	equal(t, "it is suspended once it is enabled again", d.SignOnSuspended(), false)
	configure("ops")
	equal(t, "a later change suspends it", d.SignOnSuspended(), false)
}
