package agent

import (
	"errors"
	"syscall"
	"testing"
	"time"

	"lodestar/internal/lab/world"
	"lodestar/internal/platform/lan"
)

type unreadableTags struct{ DataTags }

func (unreadableTags) All() (map[string]uint64, error) { return nil, syscall.EIO }

func TestAnAgentDoesNotStartWithoutKnowingWhoseItsDataIs(t *testing.T) {
	b := &bench{World: world.New(1)}
	var err error
	b.NewSite("site").Add(lan.Machine(0), func(p *world.Process) {
		_, err = New(Config{Loop: p, KV: p.KV(), Known: p.KV(), Tags: unreadableTags{b}, Net: p.Net(), Depot: b, Freezes: func() int { return 0 }})
	}).Start()
	if b.Run(time.Second); !errors.Is(err, syscall.EIO) {
		t.Errorf("it gave %v", err)
	}
}
