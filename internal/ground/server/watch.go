package server

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/sse"

	"lodestar/api"
	"lodestar/internal/ground"
	"lodestar/internal/ground/board"
	"lodestar/internal/ground/status"
	"lodestar/internal/platform/wait"
)

// A watcher that gives no cursor may not work out ages by itself. So it is sent everything
// again after wholeEvery, for each rowsPerWhole rows or part of that.
const wholeEvery, rowsPerWhole = 30 * time.Second, 1000

// pulseGap is the least time between two pulses.
const pulseGap = 250 * time.Millisecond

// A large fleet's whole status is one event, which a slow line cannot carry in huma's five seconds.
func init() { sse.WriteTimeout = stallLimit }

type watched struct {
	Selection
	Since string `header:"Lodestar-Since" doc:"The cursor to go on from, or start"`
	Once  bool   `header:"Lodestar-Once" doc:"End after the first event"`
}

func (s *Server) addWatch() {
	events(s, "/v1/watch", "watch", "The status, and then each change", api.Update{}, s.watch)
	events(s, "/v1/pulse", "pulse", "Word that the replica is current, and whether any status has changed", api.Pulse{}, s.pulse)
}

// events registers a stream. It ends when the client goes, its token is revoked, or this
// replica can no longer prove itself current. The client then finds another.
func events[In any](s *Server, path, id, summary string, event any, run func(context.Context, *In, sse.Sender) error) {
	operation := huma.Operation{OperationID: id, Method: http.MethodGet, Path: path, Summary: summary}
	sse.Register(s.api, operation, map[string]any{"message": event, "error": api.Error{}}, func(ctx context.Context, in *In, send sse.Sender) {
		defer s.news.join()()
		if err := run(ctx, in, send); err != nil {
			_ = send.Data(api.Errorf(api.KindOf(err), "%v", err))
		}
	})
}

func (s *Server) watch(ctx context.Context, in *watched, send sse.Sender) error {
	watch := board.Watch{Query: in.query(), Since: board.ParseCursor(in.Since), Brief: in.Since != ""}
	caller, sent, err := watchWhileUrgent(ctx, s, in, send)
	if err != nil || sent && in.Once {
		return err
	} else if sent {
		watch.Since = board.Cursor{}
	}
	var wholeDue time.Time
	for {
		if !watch.Brief && time.Now().After(wholeDue) {
			watch.Since = board.Cursor{}
		}
		began := time.Now()
		update, err := sendChanges(ctx, s, caller, &watch, fewRows, send)
		if errors.Is(err, board.ErrMany) {
			update, err = sendInTurn(ctx, s, &watch, send)
		}
		if err != nil || in.Once {
			return err
		}
		if update.whole {
			wholeDue = time.Now().Add(wholeEvery * time.Duration(1+max(0, update.rows-1)/rowsPerWhole))
		}
		// A replica that is busy answers slowly, and so is asked less often.
		if caller, err = s.await(ctx, max(updateEvery, 2*time.Since(began)), func() bool { return s.board.HasNews(watch.Query, watch.Since) }); err != nil {
			return err
		}
	}
}

// sent is what a watch keeps of an update.
type sent struct {
	whole bool
	rows  int
}

// sendChanges moves the watch on. Unless most is zero, it sends no more rows than that.
func sendChanges(ctx context.Context, s *Server, caller api.Caller, watch *board.Watch, most int, send sse.Sender) (sent, error) {
	type answer struct {
		update api.Update
		next   board.Cursor
	}
	asked := *watch
	asked.Most = most
	got, err := ask(ctx, s, caller, func(view status.View) (got answer, err error) {
		got.update, got.next, err = s.board.Changes(view, asked)
		return got, err
	})
	if err != nil {
		return sent{}, err
	}
	watch.Since = got.next
	if watch.Brief {
		got.update.Cursor = got.next.String()
	}
	return sent{got.update.Whole, len(got.update.Rows)}, send.Data(got.update)
}

func sendInTurn(ctx context.Context, s *Server, watch *board.Watch, send sse.Sender) (sent, error) {
	end, err := s.turns.take(ctx, func() error { return send.Comment("waiting") })
	if err != nil {
		return sent{}, err
	}
	defer end()
	// The token may have been revoked meanwhile.
	caller, err := s.authenticate(ctx, ctx.Value(credentialKey{}).(credential).token)
	if err != nil {
		return sent{}, err
	}
	return sendChanges(ctx, s, caller, watch, 0, send)
}

func (s *Server) pulse(ctx context.Context, _ *nothing, send sse.Sender) error {
	for told := s.board.Changed(); ; {
		// After a release to all, questions wait for longer than a client bears silence.
		now, err := onLoop(ctx, s, func(done func(time.Time, error)) { ground.Current(s.ground, done) })
		s.ledgerChanged() // so that the board sees what time has changed
		changed := s.board.Changed()
		if err != nil || send.Data(api.Pulse{Now: now, Changed: changed != told}) != nil {
			return err
		}
		told = changed
		if _, err = s.await(ctx, max(pulseGap, s.news.crowd()), func() bool { return s.board.Changed() != told }); err != nil {
			return err
		}
	}
}

// await pauses, and then waits for news or for the next pulse. It gives whom the stream's token stands for by then.
func (s *Server) await(ctx context.Context, pause time.Duration, hasNews func() bool) (api.Caller, error) {
	pulse, cancel := context.WithTimeout(ctx, api.WatchPulse)
	defer cancel()
	for waiting := wait.For(pulse, pause); waiting; {
		advanced := s.news.advanced()
		if hasNews() {
			break
		}
		select {
		case <-advanced:
		case <-pulse.Done():
			waiting = false
		}
	}
	return s.authenticate(ctx, ctx.Value(credentialKey{}).(credential).token)
}
