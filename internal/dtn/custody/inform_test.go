package custody

import (
	"errors"
	"testing"
	"time"

	"lodestar/internal/dtn/link"
	"lodestar/internal/lab/world"
	"lodestar/internal/protocol/message"
)

// informed is a group that keeps the last of what it is told.
type informed struct {
	heard, ignoredBy uint64
	stored           error
}

func (i *informed) NoteHeard(neighbour uint64, _ time.Duration) { i.heard = neighbour }
func (*informed) JudgeBehind(func(uint64, func()))              {}
func (*informed) NoteKeys(_, _ uint32)                          {}
func (i *informed) NoteStored(err error)                        { i.stored = err }

func (i *informed) NoteIgnored(neighbour uint64, ignored bool) {
	if i.ignoredBy = 0; ignored {
		i.ignoredBy = neighbour
	}
}

func TestAGroupIsToldOfItsReplicasLinksAndOfPiecesThatItCannotStore(t *testing.T) {
	t.Parallel()
	net, group := newNetwork(t, ample, chain()), &informed{}
	net.runUntil(1)
	net.nodes[10].Inform(group)
	net.hosts[10].Disk().SetFull(true)
	net.ship(10, net.job("a", message.Routine, net.patch(mb)))
	net.runUntil(200)
	watcher, ok := net.radios[10].user.(link.Watcher)
	if !ok {
		t.Fatal("its links cannot say who does not hear it")
	}
	watcher.Ignored(2, true)
	if group.heard != 2 || group.ignoredBy != 2 || !errors.Is(group.stored, world.ErrFull) {
		t.Errorf("it was told %+v", *group)
	}
}
