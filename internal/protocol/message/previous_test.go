package message

import (
	"bytes"
	"cmp"
	"reflect"
	"testing"

	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/wire"
)

// unwrapped says how many wrappings the program of each level undoes.
var unwrapped = map[level.Level]int{level.Third: 0, level.Fourth: 1}

func TestAProgramBelowItsSitesLevelReadsOnlyRequestsAboutMachines(t *testing.T) {
	type olderRequest Request // without its UnmarshalCBOR
	for _, request := range []Request{{ID: 1, Action: Restart, App: "web"}, {ID: 2, Action: Retire, Machine: 1}} {
		for _, site := range []level.Level{level.Fourth, level.Fifth} {
			sent := wire.Encode(request.For(site))
			if read, err := wire.Decode[Request](sent); err != nil || !reflect.DeepEqual(read, request) {
				t.Errorf("at level %v, %+v is read as %+v: %v", site, request, read, err)
			}
			for program, times := range unwrapped {
				_, err := wire.Decode[olderRequest](bytes.TrimPrefix(sent, bytes.Repeat([]byte{0x81}, times)))
				if (err != nil) != (program < site && request.App != "") {
					t.Errorf("at level %v, a program of level %v reads %+v with %v", site, program, request, err)
				}
			}
		}
	}
}

func TestAProgramBelowItsSitesLevelFindsNothingInWhatIsSealed(t *testing.T) {
	for _, site := range []level.Level{level.Fourth, level.Fifth} {
		for program, times := range unwrapped {
			intent, answer := Intent{App: "web"}.Seal(site), Epoch{Nonce: 1}.Seal(site)
			if intent.Unseal().App != "web" || answer.Unseal().Nonce != 1 {
				t.Errorf("at level %v, this program reads %+v and %+v", site, intent.Unseal(), answer.Unseal())
			}
			for range times {
				intent, answer = *cmp.Or(intent.Sealed, &intent), *cmp.Or(answer.Sealed, &answer)
			}
			if hidden := program < site; (intent.App == "") != hidden || (answer.Nonce == 0) != hidden {
				t.Errorf("at level %v, a program of level %v reads %+v and %+v", site, program, intent, answer)
			}
		}
	}
}
