package gateway

import (
	"context"
	"log/slog"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/link"
	"lodestar/internal/dtn/tcpcl"
	"lodestar/internal/platform/loop/realloop"
)

type ignoredUser struct {
	link.User
	told chan contact.Node
}

func (u ignoredUser) Ignored(peer contact.Node, _ bool) { u.told <- peer }

func TestAGatewayThatCannotBeDialledForLongIsReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lp := realloop.New(realloop.Config{Now: time.Now, Speed: 1, Log: slog.New(slog.DiscardHandler)})
		go lp.Run(t.Context())
		user, began := ignoredUser{told: make(chan contact.Node, 1)}, time.Now()
		failing := &trunk{Links: &Links{loop: lp, user: user}, Gateway: Gateway{Peers: []contact.Node{7}}}
		go failing.persist(t.Context(), func(context.Context) error { return &net.OpError{Op: "dial", Err: syscall.EHOSTUNREACH} })
		select {
		case peer := <-user.told:
			if peer != 7 || time.Since(began) < unreachableAfter {
				t.Errorf("peer %d was reported after %v", peer, time.Since(began))
			}
		case <-time.After(2 * unreachableAfter):
			t.Error("it was not reported")
		}
	})
}

// switchboard is a network whose listener takes the test's calls.
type switchboard struct {
	Network
	net.Listener
	ctx   context.Context
	calls chan net.Conn
}

func (s switchboard) Listen(string) (net.Listener, error) { return s, nil }
func (switchboard) Close() error                          { return nil }

func (s switchboard) Accept() (net.Conn, error) {
	select {
	case conn := <-s.calls:
		return conn, nil
	case <-s.ctx.Done():
		return nil, net.ErrClosed
	}
}

// clockOnly is direct links that carry nothing.
type clockOnly struct{ link.Links }

func (clockOnly) Now() time.Time        { return time.Now() }
func (clockOnly) SetPlan(*contact.Plan) {}
func (clockOnly) Start(link.User)       {}
func (clockOnly) SetActive(bool)        {}

type lastWord struct {
	link.User
	ignored *atomic.Bool
}

func (w lastWord) Ignored(_ contact.Node, ignored bool) { w.ignored.Store(ignored) }

func TestAGatewayThatDoesNotCallDuringAContactIsReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lp := realloop.New(realloop.Config{Now: time.Now, Speed: 1, Log: slog.New(slog.DiscardHandler)})
		go lp.Run(t.Context())
		opens := time.Now().Add(time.Hour)
		plan, err := contact.NewPlan(contact.Schedule{Contacts: []contact.Contact{{From: 7, To: 1, Start: opens, End: opens.Add(24 * time.Hour), Rate: 1000}}})
		if err != nil {
			t.Fatal(err)
		}
		user, network := lastWord{ignored: &atomic.Bool{}}, switchboard{ctx: t.Context(), calls: make(chan net.Conn)}
		lp.Post(func() {
			links := New(lp, clockOnly{}, Config{
				Self: 1, Plan: plan, Network: network, Gateways: []Gateway{{Listen: ":4556", Peers: []contact.Node{7}}},
				Keys: func(contact.Node) ([32]byte, bool) { return [32]byte{1}, true },
			})
			t.Cleanup(func() { links.Close() })
			links.Start(user)
			links.SetActive(true)
		})
		after := func(d time.Duration, when string, want bool) {
			time.Sleep(d)
			if synctest.Wait(); user.ignored.Load() != want {
				t.Errorf("%s, whether it is reported is %v", when, !want)
			}
		}
		after(time.Hour+unreachableAfter/2, "early in the first contact", false)
		after(unreachableAfter, "with no call", true)

		near, far := net.Pipe()
		network.calls <- far
		session, err := tcpcl.Open(near, "ipn:9.0", true)
		if err != nil {
			t.Fatal(err)
		}
		go func() { // it answers keepalives
			for err := error(nil); err == nil; {
				_, err = session.Receive()
			}
		}()
		after(time.Hour, "during a session", false)
		session.Close()
		after(2*unreachableAfter, "once that has ended", true)
	})
}
