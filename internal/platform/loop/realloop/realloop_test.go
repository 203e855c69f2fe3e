package realloop_test

import (
	"cmp"
	"math"
	"slices"
	"testing"
	"time"

	"lodestar/internal/platform/loop/looptest"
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

func TestAPostWaitsForOneSliceOfBulkWork(t *testing.T) {
	l := looptest.New(t, 1)
	var got []string
	note := func(s string) func() { return func() { got = append(got, s) } }
	l.Spare(func() {
		l.Post(note("post"))
		note("first slice")()
		time.Sleep(5 * time.Millisecond)
	})
	l.Spare(note("stopped")).Stop()
	l.Spare(note("second slice"))
	l.Await(func() bool { return len(got) == 3 })
	if want := []string{"first slice", "post", "second slice"}; !slices.Equal(got, want) {
		t.Fatalf("got %q, want %q", got, want)
	}
}

func TestPostsDoNotStarveBulkWork(t *testing.T) {
	l := looptest.New(t, 1)
	var post, slice func()
	sliced := 0
	post = func() { l.Post(post) }
	slice = func() { sliced++; l.Spare(slice) }
	post()
	slice()
	l.Await(func() bool { return sliced > 100 })
}

func TestEachNumberIsWorkedOnOnce(t *testing.T) {
	l := looptest.New(t, 1)
	for _, count := range []int{0, 1, 7, 1000} {
		calls := make([]int, count)
		if l.Each(count, func(i int) { calls[i]++ }); !slices.Equal(calls, slices.Repeat([]int{1}, count)) {
			t.Errorf("the calls for %d numbers were %v", count, calls)
		}
	}
}

func TestALongRoundOfPostsLetsBulkWorkIn(t *testing.T) {
	l := looptest.New(t, 1)
	const posts = 5
	ran, ranBySlice := 0, 0
	l.Spare(func() { ranBySlice = ran })
	for range posts {
		l.Post(func() {
			time.Sleep(5 * time.Millisecond)
			ran++
		})
	}
	l.Await(func() bool { return ran == posts })
	if ranBySlice != 1 {
		t.Errorf("the slice waited for %d long posts", ranBySlice)
	}
}

func TestAPostPassesALongRoundOfTimers(t *testing.T) {
	l := looptest.New(t, 1)
	const timers = 5
	rang, rangByPost := 0, 0
	for range timers {
		l.After(0, func() {
			time.Sleep(5 * time.Millisecond)
			rang++
			l.Post(func() { rangByPost = cmp.Or(rangByPost, rang) })
		})
	}
	l.Await(func() bool { return rang == timers && rangByPost > 0 })
	if rangByPost != 1 {
		t.Errorf("the post waited for %d long timers", rangByPost)
	}
}
