package gateway

import (
	"context"
	"log/slog"
	"net"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/link"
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
