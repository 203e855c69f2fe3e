package custody

import (
	"errors"
	"slices"
	"testing"

	"lodestar/internal/dtn/share"
	"lodestar/internal/platform/knownbug"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// installedEarly wipes cluster 10, installs it from a changed fleet file, and has it and the ground write to each other.
func installedEarly(t *testing.T, at level.Level, change func(*spec.Fleet)) error {
	net := newNetworkAt(t, at, ample, twoBranches(100))
	net.runUntil(20)
	ahead := net.fleet
	ahead.Clusters = slices.Clone(ahead.Clusters)
	change(&ahead)
	charter := net.authority.Charter(ahead, net.installed[ground].Plan)
	for i := range charter.Members {
		charter.Members[i].Level = at
	}
	net.installed[10] = share.NewAtlas(charter, net.nodes[ground].Plan()).Installed(10)
	net.wipe(10)
	net.nodes[10].Post(message.KindReport, ground, "", []byte("report"))
	net.nodes[ground].Post(message.KindIntent, 10, "", []byte("intent"))
	if net.runUntil(80); net.got(ground) == "" || net.got(10) == "" {
		return errors.New("the cluster and the ground are out of touch")
	}
	return nil
}

func TestKnownBugANodeIsInstalledWithAKeyThatItCannotBeToldIsEarly(t *testing.T) {
	t.Parallel()
	for at, change := range map[level.Level]func(*spec.Fleet){
		level.Top:    func(f *spec.Fleet) { f.Ground.KeyVersion++ },
		level.Second: func(f *spec.Fleet) { f.Clusters[0].KeyVersion++ },
	} {
		if err := installedEarly(t, at, func(*spec.Fleet) {}); err != nil {
			t.Fatalf("at level %v, with no key changed: %v", at, err)
		}
		knownbug.Shows(t, func() error { return installedEarly(t, at, change) })
	}
}
