package ondisk

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"lodestar/internal/content/digest"
	"lodestar/internal/content/media"
	"lodestar/internal/content/release"
	"lodestar/internal/platform/disk/files/filestest"
	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/nettest"
)

func TestAgentsPassALargeReleaseOnToEachOther(t *testing.T) {
	site, s := newSite(t, 8), newSample(t, noise(1, swarmFrom))
	for _, controller := range site[:lan.Replicas] {
		controller.plant(t, s)
	}
	var fetches sync.WaitGroup
	for _, agent := range site[lan.Replicas:] {
		fetches.Go(func() {
			if err := agent.get(s.ID()); err != nil || !agent.Has(s.ID()) {
				t.Error(err)
			}
		})
	}
	fetches.Wait()
	for i, m := range site {
		if copies := m.sent.Load() / s.Size(); copies > 2 {
			t.Errorf("member %d sent %d copies", i, copies)
		}
	}
}

func TestAnAgentWhoseElderIsGoneAsksTheControllers(t *testing.T) {
	site, s := newSite(t, 7), newSample(t, noise(1, swarmFrom))
	site[0].plant(t, s)
	for machine := range 6 {
		site[int(s.ID()[0])%lan.Replicas].swarms.join(s.ID(), machine)
		site[lan.Replicas+machine].server.Close()
	}
	ok(t, site[len(site)-1].get(s.ID()))
}

func TestOnlyTheNextInLinePassesOverAFrozenMachine(t *testing.T) {
	t.Parallel()
	nettest.Test(t, func(t *testing.T) {
		const machines = 16
		site, s := newSiteThatMayFreeze(t, machines), newSample(t, noise(1, swarmFrom))
		for _, controller := range site[:lan.Replicas] {
			controller.plant(t, s)
		}
		for machine := range machines {
			site[int(s.ID()[0])%lan.Replicas].swarms.join(s.ID(), machine)
		}
		// The first chain is machines 0, 3, 6 and so on. Its first two freeze, so the
		// rest hear nothing for longer than it takes to give one up.
		site[lan.Replicas].frozen.Store(true)
		site[lan.Replicas+3].plant(t, s)
		site[lan.Replicas+3].freezesOnSending.Store(true)
		var fetches sync.WaitGroup
		for machine := 6; machine < machines; machine += 3 {
			agent := site[lan.Replicas+machine]
			fetches.Go(func() {
				if err := agent.get(s.ID()); err != nil {
					t.Error(err)
				}
			})
			eventually(t, "it is fetching", func() bool { return agent.fetches.current(s.ID()) != nil })
		}
		fetches.Wait()
		for _, i := range []int{0, lan.Replicas + 6, lan.Replicas + 9, lan.Replicas + 12} {
			if copies := site[i].sent.Load() / s.Size(); copies != 1 {
				t.Errorf("member %d sent %d copies", i, copies)
			}
		}
	})
}

func TestWipedControllersRecoverFromAgents(t *testing.T) {
	site, s := newSite(t, 2), newSample(t, noise(1, 300_000))
	site[4].plant(t, s)
	ok(t, site[0].get(s.ID()))
}

func TestDamageIsMendedFromPeersThatAreEachDamaged(t *testing.T) {
	site, s := newSite(t, 1), newSample(t, noise(0, 1000), noise(1, 1000), noise(2, 1000))
	for i, controller := range site[:lan.Replicas] {
		controller.plant(t, s)
		filestest.Damage(t, controller.config.Dir, noise(byte(i), 64))
	}
	ok(t, site[3].get(s.ID()))
	for _, controller := range site[:lan.Replicas] {
		eventually(t, "the controller is mended", func() bool { return controller.whole(s) })
	}
}

func TestOnlyWhatIsNotRetainedIsCollected(t *testing.T) {
	site := newSite(t, 1)
	agent := site[3]
	old, rollback, fresh := newSample(t, noise(1, 900_000)), newSample(t, noise(2, 100_000)), newSample(t, noise(3, 100_000))
	agent.plant(t, old)
	agent.plant(t, rollback)
	site[0].plant(t, fresh)
	if agent.collectGarbage(); len(agent.Releases()) != 2 {
		t.Fatal("something was collected before the first Retain")
	}
	changed := make(chan struct{}, 100)
	agent.Watch(func() { changed <- struct{}{} })
	agent.Retain([]digest.Sum{rollback.ID()})
	<-changed
	ok(t, agent.get(fresh.ID()))
	eventually(t, "the space is free", func() bool {
		agent.collectGarbage()
		return filestest.Allocated(agent.config.Dir) < 300_000
	})
	if agent.Has(old.ID()) || !agent.whole(rollback) || !agent.whole(fresh) {
		t.Fatalf("the agent has %v", agent.Releases())
	}
}

func TestInstallRestoresWhateverWasChanged(t *testing.T) {
	site, s := newSite(t, 1), newSample(t, noise(1, 300_000), []byte("text"))
	entries := slices.Clone(s.Entries())
	entries[1].Mode = 0o4750
	s.Manifest, _ = release.New(entries)
	agent, dir := site[3], filepath.Join(t.TempDir(), "release")
	site[0].plant(t, s)
	ok(t, agent.get(s.ID()))
	for name, harm := range map[string]func() error{
		"a stray file": func() error { return os.WriteFile(dir+"/stray", nil, 0o600) },
		"a lost file":  func() error { return os.Remove(dir + "/file1") },
		"both copies": func() error {
			filestest.Damage(t, agent.config.Dir, noise(1, 64))
			filestest.Damage(t, dir, noise(1, 64))
			return nil
		},
	} {
		ok(t, agent.Install(s.ID(), dir, -1, -1))
		ok(t, harm())
		ok(t, agent.Install(s.ID(), dir, os.Getuid(), os.Getgid()))
		m, err := release.Read(t.Context(), dir, release.Discard)
		ok(t, err)
		if !slices.Equal(m.Chunks(), s.Chunks()) || len(m.Entries()) != 2 || m.Entries()[1].Mode != 0o750 {
			t.Fatalf("after %s: %+v", name, m.Entries())
		}
	}
}

func TestInstallFailsRatherThanWriteDamage(t *testing.T) {
	agent, s, dir := newSite(t, 1)[3], newSample(t, noise(1, 1000)), filepath.Join(t.TempDir(), "release")
	agent.plant(t, s)
	filestest.Damage(t, agent.config.Dir, noise(1, 64))
	err := agent.Install(s.ID(), dir, -1, -1)
	if left, _ := os.ReadDir(filepath.Dir(dir)); !errors.Is(err, release.ErrMissing) || len(left) > 0 || len(agent.Damaged()) != 1 {
		t.Fatalf("%v, leaving %v", err, left)
	}
}

func TestCarriedReleasesAreKeptUntilAnIntentClaimsThem(t *testing.T) {
	ground, controller, s := newSite(t, 0), newSite(t, 1)[0], newSample(t, noise(1, 400_000))
	ground[1].upload(t, s)
	var file bytes.Buffer
	ok(t, ground[0].ground.Load(t.Context(), &file, media.Label{To: 7, Notices: [][]byte{{1}}, Releases: []digest.Sum{s.ID()}}))
	data := t.TempDir()
	_, err := media.Deliver(t.Context(), &file, data, media.Any)
	ok(t, err)

	controller.Retain(nil)
	wholeAtInjection := make(chan bool, 1)
	go media.Inbox{Data: data, Depot: controller, Log: slog.New(slog.DiscardHandler), Inject: func(context.Context, [][]byte) error {
		wholeAtInjection <- controller.whole(s)
		return nil
	}}.Run(t.Context())
	if !<-wholeAtInjection {
		t.Fatal("the notices came before their release")
	}
	if controller.collectGarbage(); !controller.whole(s) || filestest.Allocated(data) == 0 {
		t.Fatal("the release or its file went before it was claimed")
	}
	controller.Retain([]digest.Sum{s.ID()})
	eventually(t, "the inbox is empty", func() bool { return filestest.Allocated(data) == 0 })
}
