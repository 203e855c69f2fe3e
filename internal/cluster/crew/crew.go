// Package crew lets the people at a site see and steer its cluster over the
// LAN, with no link to the ground.
package crew

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"

	"lodestar/internal/cluster"
	"lodestar/internal/cluster/site"
	"lodestar/internal/platform/loop"
	"lodestar/internal/protocol/keys"
	"lodestar/internal/protocol/message"
)

// Prefix is where a controller serves the crew, under the site's mutual TLS.
const Prefix = "/crew/v1/"

// patience bounds a command's wait for the log.
const patience = 15 * time.Second

// Verb is what a command does.
type Verb string

// The verbs.
const (
	Look     Verb = "status"
	Hold     Verb = "hold"
	Release  Verb = "release"
	Revert   Verb = "revert"
	Drain    Verb = "drain"
	Retire   Verb = "retire"
	Enlist   Verb = "enlist"
	Override Verb = "override"
	Adopt    Verb = "adopt"
	Discard  Verb = "discard"
)

// Command is one thing that the crew asks. The answer to each is the Status.
type Command struct {
	// ID stays the same while the command is repeated, so that it takes effect once.
	ID uint64 `json:"id,omitempty"`

	Verb    Verb   `json:"verb"`
	App     string `json:"app,omitempty"`
	Machine int    `json:"machine,omitempty"`
	Reason  string `json:"reason,omitempty"`
	// Generation is the one to revert, or 0 for whichever is current.
	Generation uint64 `json:"generation,omitempty"`
	// Replica is the one that adopts a machine's data, or nil if only one can be meant.
	Replica *int `json:"replica,omitempty"`
	// StartAnyway has an override start apps though the site may be behind.
	StartAnyway bool `json:"startAnyway"`
	// SwitchedOff says so of the machine that is retired.
	SwitchedOff bool `json:"switchedOff"`
}

// Handler serves a controller's crew commands.
func Handler(l loop.Loop, controller *cluster.Controller) http.Handler {
	return serve(l, func(command Command, done func(Status, error)) {
		obey(controller, command, func(err error) {
			if err != nil {
				done(Status{}, err)
			} else {
				done(statusOf(controller))
			}
		})
	})
}

// Standby serves the crew on a controller that stands by, which sends them on.
func Standby(l loop.Loop, member *site.Member) http.Handler {
	return serve(l, func(command Command, done func(Status, error)) {
		if command.Verb == Override {
			member.TakePlace(func(err error) { done(Status{}, err) })
		} else {
			done(Status{}, cluster.ErrNotLeader)
		}
	})
}

// serve calls act on the loop.
func serve(l loop.Loop, act func(Command, func(Status, error))) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		const longest = 4 << 10
		command, hint, err := readCommand(http.MaxBytesReader(w, r.Body, longest))
		if err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		if peer, err := keys.PeerOf(*r.TLS); err != nil || peer.Machine && command.Verb != Look {
			http.Error(w, "that needs a controller's configuration, not a machine's", http.StatusForbidden)
			return
		}
		var status Status
		finished := make(chan error, 1)
		l.Post(func() {
			if command.Verb != Look {
				l.Log().Info("the crew's command", "verb", command.Verb, "app", command.App, "machine", command.Machine, "reason", command.Reason)
			}
			act(command, func(after Status, err error) {
				status = after
				finished <- err
			})
		})
		select {
		case err := <-finished:
			respond(w, hint.status(status), hint.refusal(err))
		case <-time.After(patience):
			http.Error(w, "no outcome in time; see the status before you repeat it", http.StatusGatewayTimeout)
		}
	})
}

func obey(controller *cluster.Controller, command Command, done func(error)) {
	actions := map[Verb]message.Action{Drain: message.Drain, Retire: message.Retire, Enlist: message.Enlist, Adopt: message.Adopt, Discard: message.Discard}
	crew := cluster.CrewOf(controller, command.ID)
	switch command.Verb {
	case Look:
		done(nil)
	case Hold:
		crew.Hold(command.App, command.Reason, done)
	case Release:
		crew.Hold(command.App, "", done)
	case Override:
		if command.StartAnyway {
			controller.StartAnyway(command.Reason, done)
		} else {
			controller.Override(command.Reason, done)
		}
	case Revert:
		crew.Revert(command.App, command.Generation, command.Reason, done)
	case Drain, Retire, Enlist:
		if command.Verb == Retire && !command.SwitchedOff {
			crew.Retire(command.Machine, done)
		} else {
			crew.Assign(command.Machine, actions[command.Verb], done)
		}
	case Adopt, Discard:
		crew.Decide(message.Request{Action: actions[command.Verb], App: command.App, Machine: command.Machine, Replica: command.Replica}, done)
	default:
		done(fmt.Errorf("this controller's version does not know %q", command.Verb))
	}
}

func respond(w http.ResponseWriter, status Status, err error) {
	switch {
	case errors.Is(err, cluster.ErrNotLeader):
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	case err != nil:
		http.Error(w, err.Error(), http.StatusConflict)
	default:
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(status) // the asker has gone
	}
}
