package server

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/danielgtaylor/huma/v2/sse"

	"lodestar/api"
	"lodestar/internal/ground/board"
	"lodestar/internal/protocol/keys"
)

func TestAWatchOfUrgentRowsNeedsNoBoardUntilTheyAreRoutine(t *testing.T) {
	r := newRigOf(t, -1)
	r.deploy(api.Urgent)
	synctest.Test(t, func(t *testing.T) {
		s := New(Config{Loop: r.loop(), Ground: r.ground, CheckPass: func(string, time.Time) error { return nil }})
		s.board = nil
		ctx := context.WithValue(t.Context(), credentialKey{}, credential{keys.PassPrefix, admin})
		var seen []string
		began := time.Now()
		in := &watched{Selection: Selection{App: r.app, Clusters: []string{moon.Name}, NoForecast: true}, Since: "start"}
		_, sent, err := watchWhileUrgent(ctx, s, in, func(message sse.Message) error {
			update, generations := message.Data.(api.Update), []uint64{}
			if update.Cursor == "" || board.ParseCursor(update.Cursor) != (board.Cursor{}) {
				t.Errorf("an event has the cursor %q", update.Cursor)
			}
			for _, row := range update.Rows {
				generations = append(generations, row.Desired.Generation)
			}
			seen = append(seen, fmt.Sprint(update.Whole, generations, time.Since(began).Truncate(time.Second)))
			switch len(seen) {
			case 1:
				r.deploy(api.Urgent)
			case 3:
				r.deploy(api.Routine)
			}
			return nil
		})
		if want := []string{"true [1] 0s", "true [2] 0s", "false [] 2s"}; err != nil || !sent || !slices.Equal(seen, want) {
			t.Errorf("it sent %s, and ended with %v", strings.Join(seen, "; "), err)
		}
	})
}
