package appdir

import (
	"slices"
	"sync/atomic"
	"testing"

	"lodestar/internal/content/digest"
	"lodestar/internal/platform/loop/looptest"
)

func TestNobodyIsAnsweredByACheckThatBeganBeforeTheyAsked(t *testing.T) {
	var checks atomic.Int32
	l := looptest.New(t, 1)
	s, err := Open(l, t.TempDir(), "", func(digest.Sum, string) error {
		checks.Add(1)
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	var seen []int32
	for range 3 {
		s.Prepare("web", digest.Sum{}, func(error) { seen = append(seen, checks.Load()) })
	}
	if l.Await(func() bool { return len(seen) == 3 }); !slices.Equal(seen[1:], []int32{2, 2}) {
		t.Errorf("they were answered after %v checks", seen)
	}
}
