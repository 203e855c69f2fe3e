package message

import (
	"reflect"
	"testing"

	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/wire"
)

func TestAnOlderProgramAtARaisedSiteReadsOnlyRequestsAboutMachines(t *testing.T) {
	type olderRequest Request // without its UnmarshalCBOR
	for _, request := range []Request{{ID: 1, Action: Restart, App: "web"}, {ID: 2, Action: Retire, Machine: 1}} {
		for _, site := range []level.Level{level.Previous, level.Top} {
			sent := wire.Encode(request.For(site))
			if read, err := wire.Decode[Request](sent); err != nil || !reflect.DeepEqual(read, request) {
				t.Errorf("at level %v, %+v is read as %+v: %v", site, request, read, err)
			}
			if _, err := wire.Decode[olderRequest](sent); (err != nil) != (site == level.Top && request.App != "") {
				t.Errorf("at level %v, an older program's reading of %+v ends with %v", site, request, err)
			}
		}
	}
}
