package ondisk

import (
	"io"
	"log/slog"
	"net/http"
	"sync/atomic"
	"testing"

	"lodestar/internal/content/depot"
	"lodestar/internal/content/digest"
	"lodestar/internal/content/lend"
	"lodestar/internal/content/patch/patchtest"
	"lodestar/internal/platform/nettest"
	"lodestar/internal/protocol/message"
)

func TestAMachineThatAnswersWronglyCostsNoPatch(t *testing.T) {
	ground, next := newSite(t, 0)[0], newSample(t, patchtest.Text(1, 200_000))
	ground.upload(t, next)
	patch := ground.build(t, depot.Order{Target: next.ID()})
	var pieces [][]byte
	for index := range message.PieceCount(patch.Size) {
		piece, _ := ground.ground.Piece(patch.ID, index)
		pieces = append(pieces, piece.Data)
	}
	nettest.Test(t, func(t *testing.T) {
		var asked atomic.Int32
		liar := nettest.NewServer(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.Method != http.MethodPost {
				lend.NewLender(nil).ServeHTTP(w, r)
				return
			}
			asked.Add(1)
			_, _ = io.Copy(io.Discard, r.Body)
			_, _ = w.Write(append([]byte{1}, noise(1, 200_000)...))
		}))
		liar.Start()
		t.Cleanup(liar.Close)
		member := newSiteThatMayFreeze(t, 1)[0]
		controller := ForController(member.Depot)
		// With no cores of its own, it lends all that it can.
		controller.lenders = lend.NewPool(lend.Config{Client: nettest.ClientOf(liar), URL: func(int) string { return liar.URL }, Log: slog.New(slog.DiscardHandler)})
		ok(t, await(func(done func(error)) {
			controller.Borrow(depot.Terms{Machines: []int{0}, Needs: map[digest.Short]map[string]string{patch.Target: nil}})
			controller.Apply(patch, func(index int) ([]byte, bool) { return pieces[index], true }, done)
		}))
		if asked.Load() != 1 || !member.whole(next) {
			t.Errorf("the machine was asked %d times, and the release is whole: %v", asked.Load(), member.whole(next))
		}
	})
}
