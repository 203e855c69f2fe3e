package realloop_test

import (
	"math"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"lodestar/internal/loop/looptest"
	"lodestar/internal/loop/realloop"
)

func TestCallbacksRunInOrderUnlessStopped(t *testing.T) {
	l := looptest.New(t, 36000)
	var got []string
	note := func(s string) func() { return func() { got = append(got, s) } }
	l.After(math.MaxInt64, note("never"))
	l.After(time.Hour, func() {
		if l.Elapsed() < time.Hour {
			t.Errorf("an hour's timer ran after %v", l.Elapsed())
		}
		l.Go(func() {}, note("done"))
	})
	l.Post(note("first"))
	l.Post(func() {
		l.Post(note("third"))
		note("second")()
		l.After(0, note("stopped")).Stop()
	})
	l.Await(func() bool { return len(got) == 4 })
	if want := []string{"first", "second", "third", "done"}; !slices.Equal(got, want) {
		t.Fatalf("got %q, want %q", got, want)
	}
}

func TestPostsAndTimersDoNotStarveEachOther(t *testing.T) {
	l := looptest.New(t, 1)
	var post, tick func()
	posts, ticks := 0, 0
	post = func() { posts++; l.Post(post) }
	tick = func() { ticks++; l.After(0, tick) }
	post()
	tick()
	l.Await(func() bool { return posts > 100 && ticks > 100 })
}

func TestFleetTimeRunsFromTheEpoch(t *testing.T) {
	epoch := time.Now().Add(-time.Hour)
	got := realloop.New(realloop.Config{Epoch: epoch, Speed: 100}).Now().Sub(epoch)
	if got < 100*time.Hour || got > 101*time.Hour {
		t.Fatalf("an hour after the epoch at speed 100 is %v after it", got)
	}
}

func TestSkewMovesNowButNotElapsed(t *testing.T) {
	l, path := looptest.New(t, 1), filepath.Join(t.TempDir(), "skew")
	l.WatchSkew(t.Context(), path)
	if err := os.WriteFile(path, []byte("-24h\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	if err := syscall.Kill(os.Getpid(), realloop.SkewSignal); err != nil {
		t.Fatal(err)
	}
	l.Await(func() bool { return time.Since(l.Now()) > 23*time.Hour })
	if elapsed := l.Elapsed(); elapsed < 0 || elapsed > time.Hour {
		t.Fatalf("elapsed is %v", elapsed)
	}
}
