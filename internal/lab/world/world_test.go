package world_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lodestar/internal/lab/world"
	"lodestar/internal/platform/disk"
	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/loop"
)

func TestTimersRunInOrderUnlessStopped(t *testing.T) {
	w := world.New(1)
	random := w.NewRand("test")
	type timer struct {
		at time.Duration
		id int
	}
	var got, want []timer
	var stopped []loop.Timer
	for id := range 5000 {
		at := time.Duration(random.IntN(300))
		handle := w.After(at, func() { got = append(got, timer{w.Now(), id}) })
		if random.IntN(3) == 0 {
			stopped = append(stopped, handle)
		} else {
			want = append(want, timer{at, id})
		}
	}
	for _, handle := range stopped {
		handle.Stop()
	}
	w.Run(time.Second)
	slices.SortStableFunc(want, func(a, b timer) int { return int(a.at - b.at) })
	if !slices.Equal(got, want) {
		t.Fatalf("ran %d timers, want %d in order", len(got), len(want))
	}
}

type listener struct{ heard []string }

func (l *listener) Up(lan.Peer)                  { l.heard = append(l.heard, "up") }
func (l *listener) Down(lan.Peer)                { l.heard = append(l.heard, "down") }
func (l *listener) Receive(_ lan.Peer, m []byte) { l.heard = append(l.heard, string(m)) }

func TestSessionsUnderFaults(t *testing.T) {
	type host = *world.Host
	for _, test := range []struct {
		name         string
		fault, undo  func(host)
		length       time.Duration
		during, then []string
	}{
		{"kill", host.Kill, host.Start, 10 * time.Millisecond, []string{"down"}, []string{"up"}},
		{"short power cut", host.PowerOff, host.Start, time.Second, nil, []string{"down", "up"}},
		{"long power cut", host.PowerOff, host.Start, 2 * time.Second, []string{"down"}, []string{"up"}},
		{"short pause", host.Pause, host.Resume, time.Second, nil, []string{"late"}},
		{"long pause", host.Pause, host.Resume, 2 * time.Second, []string{"down"}, []string{"up"}},
		{"short partition", host.Partition, host.Heal, time.Second, nil, []string{"late"}},
		{"long partition", host.Partition, host.Heal, 2 * time.Second, []string{"down"}, []string{"up"}},
	} {
		t.Run(test.name, func(t *testing.T) {
			w := world.New(1)
			site, l := w.NewSite("s"), &listener{}
			site.Add(lan.Replica(0), func(p *world.Process) { p.Net().Handle(lan.Raft, l) }).Start()
			victim := site.Add(lan.Replica(1), func(*world.Process) {})
			victim.Start()
			expect := func(d time.Duration, want []string) {
				t.Helper()
				w.Run(d)
				if !slices.Equal(l.heard, want) {
					t.Fatalf("heard %q, want %q", l.heard, want)
				}
				l.heard = nil
			}
			expect(time.Second, []string{"up"})
			p := victim.Process()
			p.Post(func() { p.Net().Send(lan.Replica(0), lan.Raft, []byte("late")) })
			test.fault(victim)
			expect(test.length, test.during)
			test.undo(victim)
			expect(time.Second, test.then)
			before := w.Events()
			if w.Run(time.Hour); w.Events() != before {
				t.Error("an idle site had events")
			}
		})
	}
}

func write(kv disk.KV, n int) {
	var b disk.Batch
	b.Set("a", fmt.Append(nil, n))
	b.Set("b", fmt.Append(nil, n))
	kv.Write(&b)
}

func read(kv disk.KV, key string) string {
	value, _ := kv.Get(key)
	return string(value)
}

func TestCrashKeepsSyncedWritesAndAPrefixOfTheRest(t *testing.T) {
	seen := map[string]bool{}
	for seed := range uint64(100) {
		w := world.New(seed)
		h := w.NewHost("h", func(*world.Process) {})
		h.Start()
		kv := h.Process().KV()
		write(kv, 1)
		kv.Sync(func() {})
		write(kv, 2)
		w.Run(time.Second)
		write(kv, 3)
		h.Kill()
		write(kv, 4)
		h.Start()
		kv = h.Process().KV()
		if read(kv, "a") != read(kv, "b") {
			t.Fatal("a batch was torn")
		}
		seen[read(kv, "a")] = true
	}
	if len(seen) != 3 || !seen["1"] || !seen["2"] || !seen["3"] {
		t.Fatalf("survivors %v, want 1, 2 and 3", seen)
	}
}

func TestDiskFaults(t *testing.T) {
	w := world.New(1)
	h := w.NewHost("h", func(*world.Process) {})
	h.Start()
	p := h.Process()
	write(p.KV(), 1)
	if err := p.Blobs().Put("piece", []byte("x")); err != nil {
		t.Fatal(err)
	}
	old := h.Disk().Snapshot()

	h.Disk().SetFull(true)
	write(p.KV(), 2)
	synced := false
	p.KV().Sync(func() { synced = true })
	if w.Run(time.Hour); synced || p.Blobs().Put("more", nil) == nil {
		t.Fatal("a full disk took a write")
	}
	h.Disk().SetFull(false)
	if w.Run(time.Second); !synced {
		t.Fatal("Sync did not finish once there was room")
	}

	h.Disk().DamageBlobs(1)
	if _, ok := p.Blobs().Get("piece"); ok {
		t.Fatal("a damaged blob was read")
	}
	h.Disk().Wipe()
	if h.Start(); read(h.Process().KV(), "a") != "" {
		t.Fatal("a wiped disk kept a key")
	}
	h.Disk().Restore(old)
	h.Start()
	if _, ok := h.Process().Blobs().Get("piece"); !ok || read(h.Process().KV(), "a") != "1" {
		t.Fatal("the old disk did not come back")
	}
}
