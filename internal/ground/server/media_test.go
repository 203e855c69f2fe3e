package server

import (
	"testing"

	"lodestar/api"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/wire"
)

type signer struct{ message.Trust }

func (signer) Encrypt(contact.Node, []byte, []byte) ([]byte, error) { return []byte("unreadable"), nil }
func (signer) Sign([]byte) []byte                                   { return []byte("signature") }

func TestAnExportShowsNoSpecOfAnAppThatItsCallerMayNotSee(t *testing.T) {
	epoch := func(public bool) message.Notice {
		return message.Notice{
			Slot: message.Slot{Kind: message.KindEpoch, From: 1, To: 2},
			Body: wire.Encode(message.Epoch{Public: public, Floors: []message.Floor{{App: "payroll", Good: &message.Intent{App: "payroll"}}}}),
		}
	}
	ofOne := api.Grant{Role: api.Deployer, Apps: []string{"nav"}}
	for name, test := range map[string]struct {
		grants            []api.Grant
		encrypts, carried bool
	}{
		"in the clear":                    {[]api.Grant{ofOne}, false, false},
		"encrypted":                       {[]api.Grant{ofOne}, true, true},
		"for a viewer of all":             {[]api.Grant{ofOne, {Role: api.Viewer}}, false, true},
		"for a viewer of another cluster": {[]api.Grant{ofOne, {Role: api.Viewer, Clusters: []string{"moon"}}}, false, false},
	} {
		if got := mayCarry(api.Caller{Grants: test.grants}, "mars", message.Sign(epoch(!test.encrypts), signer{})); got != test.carried {
			t.Errorf("%s: carried is %v", name, got)
		}
	}
}
