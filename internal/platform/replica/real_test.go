package replica_test

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"strings"
	"testing"
	"time"

	"lodestar/internal/platform/disk/pebblekv"
	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/lan/tlsnet"
	"lodestar/internal/platform/loop/realloop"
	"lodestar/internal/platform/replica"
	"lodestar/internal/protocol/keys"
	"lodestar/internal/protocol/spec"
)

// realMember runs on a real loop, Pebble and TLS over loopback.
type realMember struct {
	loop  *realloop.Loop
	group *replica.Group
	stop  func()
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func startReal(t testing.TB) (members []*realMember) {
	var listeners []net.Listener
	var addresses []string
	for range lan.Replicas {
		listener := must(new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0"))
		listeners, addresses = append(listeners, listener), append(addresses, listener.Addr().String())
	}
	issuer := keys.SeededAuthority(1).Issuer(spec.Site{Node: 1})
	for index, listener := range listeners {
		ctx, cancel := context.WithCancel(context.Background())
		l, self := realloop.New(realloop.Config{Log: slog.New(slog.DiscardHandler)}), lan.Replica(index)
		kv := must(pebblekv.Open(l, t.TempDir(), pebblekv.Options{}))
		network := tlsnet.Start(ctx, l, tlsnet.Config{
			Self: self, Replicas: addresses, Listener: listener,
			TLS: must(issuer.Issue(self).MutualTLS()), Identify: keys.PeerOf,
		})
		replica.Init(kv)
		group := must(replica.New(replica.Config{Loop: l, KV: kv, Net: network, Index: index}))
		group.Register(tag, &registers{applied: func(uint64, []byte) {}})
		group.Start()
		closed := make(chan error)
		go func() {
			l.Run(ctx)
			closed <- kv.Close()
			close(closed)
		}()
		m := &realMember{l, group, func() {
			cancel()
			if err := <-closed; err != nil {
				t.Error(err)
			}
		}}
		t.Cleanup(m.stop)
		members = append(members, m)
	}
	return members
}

// swap retries until the command commits, and returns what it replaced.
func (m *realMember) swap(command string) any {
	result := make(chan any)
	var try func()
	try = func() {
		m.group.Propose(tag, []byte(command), func(old any, err error) {
			if err != nil {
				try()
			} else {
				result <- old
			}
		})
	}
	m.loop.Post(try)
	return <-result
}

func (m *realMember) leader() int {
	for leader := make(chan int); ; m.swap("wait=") {
		m.loop.Post(func() { leader <- m.group.Status().Leader })
		if index := <-leader; index != replica.NoLeader {
			return index
		}
	}
}

func TestRealGroupOutlivesItsLeader(t *testing.T) {
	members := startReal(t)
	for _, m := range members {
		m.swap("k=saved")
	}
	leader := members[0].leader()
	began := time.Now()
	members[leader].stop()
	survivor := members[(leader+1)%3]
	survivor.swap("other=1")
	t.Logf("the next commit came %v after the leader stopped", time.Since(began))
	// A command that is tried again after an election may be applied twice, so this one only appends.
	if got := survivor.swap("k=+").(string); strings.TrimRight(got, "+") != "saved" {
		t.Fatalf("k was %q", got)
	}
}

// BenchmarkCommit has clients that each wait for their last 200-byte command.
func BenchmarkCommit(b *testing.B) {
	for _, clients := range []int{1, 64} {
		b.Run(fmt.Sprint("clients=", clients), func(b *testing.B) {
			members := startReal(b)
			leader, done := members[members[0].leader()], make(chan bool)
			b.ResetTimer()
			for client := range clients {
				go func() {
					for i := client; i < b.N; i += clients {
						leader.swap(fmt.Sprint(i, "=", strings.Repeat("x", 200)))
					}
					done <- true
				}()
			}
			for range clients {
				<-done
			}
			b.StopTimer()
		})
	}
}
