package ground

import (
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
)

func TestNoSessionOpensBySettingsThatHaveSinceChanged(t *testing.T) {
	s := newTrio(t, 3)
	g, now := s.leader().ground, api.SignOn{GroupsClaim: "groups", Groups: map[string][]api.Grant{"ops": {{Role: api.Admin}}}}
	now.Provider.Issuer, now.Provider.ClientID = "https://provider.example", "present"
	g.SetSignOn(lt.Admin, api.NewSignOn{SignOn: now}, func(error) {})
	s.Run(time.Minute)
	for _, client := range []string{"present", "former"} {
		by, opened := now, false
		by.Provider.ClientID = client
		session := ledger.Session{Hash: digest.Of([]byte(client)), Name: "sso:operator", Groups: []string{"ops"}, Issuer: by.Provider.Issuer}
		g.OpenSession(Vouched{Session: session, By: by}, func(err error) { opened = err == nil })
		if s.Run(time.Minute); opened != (client == "present") {
			t.Errorf("by the %s client, whether it opened is %v", client, opened)
		}
	}
}
