package ledger

import (
	"testing"

	"lodestar/internal/protocol/message"
)

func TestAnImageThatAwaitedTheGroundIsKnownThoughItHadHeardOfItsEpoch(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		reported uint64
		request  message.EpochRequest
		wentBack bool
	}{
		{3, message.EpochRequest{Disk: 7, Epoch: 1, Logless: true}, true},
		{3, message.EpochRequest{Disk: 7, Epoch: 2, Logless: true}, true},
		{1, message.EpochRequest{Disk: 7, Epoch: 2, Logless: true}, false},
		{3, message.EpochRequest{Disk: 7, Epoch: 3}, false},
		{3, message.EpochRequest{Disk: 8, Epoch: 2, Logless: true}, false},
	} {
		site := &Site{Issued: 4, Emptied: EmptiedDisk{Disk: 7, Epoch: 2}}
		site.Report.Epoch = test.reported
		if noteDisk(site, test.request) != test.wentBack {
			t.Errorf("%+v: it was taken for the opposite", test)
		}
	}
}
