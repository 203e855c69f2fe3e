package upgrade

import (
	"log/slog"
	"path/filepath"
	"testing"
	"time"

	"lodestar/internal/content/digest"
	"lodestar/internal/lab/world"
	"lodestar/internal/protocol/spec"
)

func TestAReplicaStaysUpIfAnotherBeginsATrialWhileItUnpacks(t *testing.T) {
	w, dir, unpacked := world.New(1), Dir(t.TempDir()), false
	group := &Group{Ask: func(index int) (Status, error) { return Status{Ready: true, Settled: index != 1 || !unpacked}, nil }}
	u := &Upgrader{disk: dir, log: slog.New(slog.DiscardHandler)}
	w.NewHost("replica", func(p *world.Process) {
		u.Node = Node{
			Loop: p,
			Install: func(release digest.Sum) error {
				script(t, filepath.Join(dir.Release(release), "program"), "")
				unpacked = true
				return nil
			},
			Stop: func(error) { t.Error("two replicas are down at once") },
		}
		u.Follow(0, group, func() (Want, bool) {
			return Want{Release: digest.Of(nil), Generation: 1, Spec: spec.App{Command: []string{"program"}}}, true
		})
	}).Start()
	if w.Run(time.Minute); !unpacked || !u.Running().Settled {
		t.Error("it never began, or still claims the turn")
	}
}
