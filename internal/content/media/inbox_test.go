package media

import (
	"bytes"
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lodestar/internal/content/digest"
	"lodestar/internal/content/release"
)

// unclaiming is the depot of a node that wants none of what it is given.
type unclaiming struct {
	release.Source
	manifest *release.Manifest
	lists    atomic.Uint64
	held     atomic.Bool
}

func (u *unclaiming) Manifest(digest.Sum) (*release.Manifest, error) { return u.manifest, nil }
func (u *unclaiming) Retains(digest.Sum) bool                        { return false }
func (u *unclaiming) Lists() uint64                                  { return u.lists.Load() }

func (u *unclaiming) Unload(*Reader) (func(), error) {
	u.held.Store(true)
	return func() { u.held.Store(false) }, nil
}

func TestCarriedReleasesWaitForANodeThatCannotYetSayWhatItWants(t *testing.T) {
	manifest, err := release.New([]release.Entry{{Path: "empty", Mode: 0o644}})
	if err != nil {
		t.Fatal(err)
	}
	depot, data := &unclaiming{manifest: manifest}, t.TempDir()
	var file bytes.Buffer
	if err := Write(t.Context(), &file, Label{Releases: []digest.Sum{manifest.ID()}}, depot); err != nil {
		t.Fatal(err)
	}
	if _, err := Deliver(t.Context(), &file, data, Any); err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		go Inbox{Data: data, Depot: depot, Log: slog.New(slog.DiscardHandler), Inject: func(context.Context, [][]byte) error { return nil }}.Run(t.Context())
		if time.Sleep(claimWithin + time.Minute); !depot.held.Load() {
			t.Fatal("the release was let go by a list from before it came")
		}
		depot.lists.Add(1)
		if time.Sleep(claimWithin + time.Minute); depot.held.Load() {
			t.Fatal("a release that nothing claims is kept for good")
		}
	})
}
