package api

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// OneOff asks clusters to do something once. It travels like an intent, and no
// later one replaces it.
type OneOff struct {
	Action  string  `json:"action" enum:"logs,restart,drain,retire,enlist,fetch,adopt,discard" cbor:"1,keyasint"`
	Targets Targets `json:"targets" cbor:"2,keyasint"`
	// App is for all but drain, retire and enlist.
	App string `json:"app,omitempty" cbor:"3,keyasint,omitempty"`
	// Machine is for drain, retire, enlist, adopt and discard. It may narrow logs and fetch.
	Machine *int `json:"machine,omitempty" cbor:"4,keyasint,omitzero"`
	// Budget bounds each cluster's logs, in bytes. Hook asks for the latest hook's.
	Budget    int    `json:"budget,omitempty" cbor:"5,keyasint,omitempty"`
	Hook      bool   `json:"hook,omitempty" cbor:"6,keyasint,omitempty"`
	RequestID string `json:"requestId,omitempty" cbor:"7,keyasint,omitempty"`
	// Path is for fetch, and is relative to the app's data directory.
	Path string `json:"path,omitempty" cbor:"95,keyasint,omitempty"`
	// Replica is for adopt, where it is not clear whose data the machine has.
	Replica *int `json:"replica,omitempty" cbor:"141,keyasint,omitzero"`
	// BreakFreeze is for restart, and is as in Submission.
	BreakFreeze bool `json:"breakFreeze,omitempty" cbor:"430,keyasint,omitempty"`
	// SwitchedOff is for retire. Without it, the stateful replicas of a machine that is out of reach do not move.
	SwitchedOff bool `json:"switchedOff,omitempty" cbor:"620,keyasint,omitempty"`
	// Match, SinceSeconds and UntilSeconds choose among the lines of logs, from level 4. The times count back from when it is saved.
	Match        string `json:"match,omitempty" cbor:"625,keyasint,omitempty" doc:"A regular expression, in RE2's syntax"`
	SinceSeconds int64  `json:"sinceSeconds,omitempty" cbor:"626,keyasint,omitempty" minimum:"0" maximum:"315360000"`
	UntilSeconds int64  `json:"untilSeconds,omitempty" cbor:"627,keyasint,omitempty" minimum:"0" maximum:"315360000"`
}

// Searches reports whether it chooses among the lines of logs.
func (o OneOff) Searches() bool { return o.Match != "" || o.SinceSeconds != 0 || o.UntilSeconds != 0 }

var oneOffActions = []message.Action{message.ReadLogs, message.Restart, message.Drain, message.Retire, message.Enlist, message.Fetch, message.Adopt, message.Discard}

// maxPath is Linux's.
const maxPath = 4096

// Message is what the clusters are sent, but for its ID.
func (o OneOff) Message() (message.Request, *Error) {
	at := slices.IndexFunc(oneOffActions, func(a message.Action) bool { return a.String() == o.Action })
	if at < 0 {
		return message.Request{}, Errorf(Invalid, "the action must be logs, restart, drain, retire, enlist, fetch, adopt or discard")
	}
	request := message.Request{Action: oneOffActions[at], App: o.App, Budget: o.Budget, Hook: o.Hook, Path: o.Path, Replica: o.Replica, BreaksFreeze: o.BreakFreeze}
	fetch, restart := request.Action == message.Fetch, request.Action == message.Restart
	reads := fetch || request.Action == message.ReadLogs
	decides := request.Action == message.Adopt || request.Action == message.Discard
	if o.Machine != nil {
		request.Machine = *o.Machine
	} else if reads {
		request.Machine = message.AnyMachine
	}
	switch {
	case o.Targets.IsZero():
		return request, ErrNoTargets
	case (o.App != "") != (reads || restart || decides):
		return request, Errorf(Invalid, "logs, restart, fetch, adopt and discard name an app, and no other action does")
	case !reads && (o.Machine == nil) != restart, o.Machine != nil && *o.Machine < 0:
		return request, Errorf(Invalid, "drain, retire, enlist, adopt and discard need a machine's number, and restart takes none")
	case decides && (len(o.Targets.Clusters) != 1 || len(o.Targets.Labels) > 0):
		return request, Errorf(Invalid, "adopt and discard name one cluster")
	case o.Replica != nil && (request.Action != message.Adopt || *o.Replica < 0):
		return request, Errorf(Invalid, "only adopt takes a replica's number, which counts from 0")
	case o.BreakFreeze && !restart:
		return request, Errorf(Invalid, "no request but a restart waits for a freeze, so no other breaks one")
	case (o.Path != "") != fetch:
		return request, Errorf(Invalid, "fetch names a path, and no other action does")
	case fetch && (!filepath.IsLocal(strings.TrimPrefix(o.Path, "/")) || len(o.Path) > maxPath):
		return request, Errorf(Invalid, "the path must lie within the app's data directory, and be relative to it, such as dump.sql, or be in a container's volume, such as /data/flows.json")
	case o.Budget < 0 || o.Budget > message.MaxLogBudget:
		return request, Errorf(Invalid, "a cluster sends at most %d bytes of logs for one request", message.MaxLogBudget)
	case o.Searches() && request.Action != message.ReadLogs:
		return request, Errorf(Invalid, "only logs takes a pattern or a time")
	case o.SinceSeconds != 0 && o.SinceSeconds <= o.UntilSeconds:
		return request, Errorf(Invalid, "the span must begin longer ago than it ends")
	}
	if _, err := spec.ParsePattern(o.Match); err != nil {
		return request, Errorf(Invalid, "%v", err)
	}
	return request, nil
}

// Request is a saved one-off, and its answers.
type Request struct {
	ID       uint64    `json:"id"`
	Action   string    `json:"action"`
	App      string    `json:"app,omitempty"`
	Path     string    `json:"path,omitempty"`
	Machine  *int      `json:"machine,omitempty"`
	By       string    `json:"by"`
	Time     time.Time `json:"time"`
	Clusters []Answer  `json:"clusters"`
}

// Answered reports whether every cluster has answered.
func (r Request) Answered() bool {
	return !slices.ContainsFunc(r.Clusters, func(a Answer) bool { return a.Time == nil })
}

// Answer is one cluster's.
type Answer struct {
	Name string `json:"name"`
	// Time is when the cluster acted. Until the answer is here it is null, and
	// Due is when the plan brings it.
	Time *time.Time `json:"time"`
	Due  *time.Time `json:"due,omitempty"`
	// Problem says why the request was not carried out, or not in full.
	Problem string `json:"problem,omitempty"`
	// Note says what it has left, as it was meant to, such as a drained machine's stateful replicas.
	// Until the answer is here, it names the data that a drain or a retirement concerns.
	Note string `json:"note,omitempty"`
	Logs []Log  `json:"logs,omitempty"`
	// File is a fetch's, once it is whole. Until then Percent says how much has come, in place of Due.
	File    *File `json:"file,omitempty"`
	Percent int   `json:"percent,omitempty"`
}

// Ask saves a one-off.
func (c *Client) Ask(ctx context.Context, oneOff OneOff) (Request, error) {
	oneOff.RequestID = cmp.Or(oneOff.RequestID, rand.Text())
	return call[Request](ctx, c, http.MethodPost, "/v1/requests", oneOff)
}

// Requests lists the latest one-offs, newest first. An empty app matches all.
func (c *Client) Requests(ctx context.Context, app string, page Page) ([]Request, error) {
	values := page.values()
	values.Set("app", app)
	return get[[]Request](ctx, c, "/v1/requests", values)
}

// Request reads one one-off. With wait, it returns once every cluster has
// answered; the latest seen comes with any error.
func (c *Client) Request(ctx context.Context, id uint64, wait bool) (request Request, err error) {
	read := func(Update) error {
		found, err := c.Requests(ctx, "", Page{From: id, Limit: 1})
		if err != nil {
			return err
		}
		if len(found) == 0 || found[0].ID != id {
			return Errorf(NotFound, "there is no request %d", id)
		}
		request = found[0]
		if !wait || request.Answered() {
			return ErrStop
		}
		return nil
	}
	err = read(Update{})
	for err == nil {
		at := slices.IndexFunc(request.Clusters, func(a Answer) bool { return a.Time == nil })
		watched := c.Watch(ctx, Query{App: request.App, Targets: Targets{Clusters: []string{request.Clusters[at].Name}}, NoForecast: true}, read)
		if KindOf(watched) != NotFound {
			return request, watched
		}
		// The cluster may have been retired, which answers for it.
		if err = read(Update{}); err == nil && request.Clusters[at].Time == nil {
			err = watched
		}
	}
	if errors.Is(err, ErrStop) {
		err = nil
	}
	return request, err
}
