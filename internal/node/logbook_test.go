package node

import (
	"errors"
	"io"
	"log/slog"
	"slices"
	"testing"
	"time"

	"lodestar/internal/lab/world"
	"lodestar/internal/logbook"
)

func TestWarningsReachTheLogbookOnceInAWhile(t *testing.T) {
	t.Parallel()
	w := world.New(1)
	var copied warnings
	w.NewHost("relay", func(p *world.Process) { copied.loop = p }).Start()
	log := slog.New(warningHandler{newLogger(io.Discard, false, slog.LevelInfo, time.Now).Handler(), &copied})
	var noted []string
	log.Error("damaged", "error", errors.New("bad sum"))
	copied.into("relay", func(e logbook.Event) { noted = append(noted, e.Source+" "+e.App+" "+e.Text) })
	log.Info("started")
	for range 11 {
		log.With("part", 1).Warn("no room", "app", "api")
		w.Run(time.Minute)
	}
	if want := []string{"relay  damaged error=bad sum", "relay api no room", "relay api no room (and 9 times since the last)"}; !slices.Equal(noted, want) {
		t.Errorf("got %q", noted)
	}
}
