package upgrade

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"time"

	"lodestar/internal/lan"
	"lodestar/internal/wait"
)

// StatusPath is where a replica serves its Status to its site.
const StatusPath = "/program"

const pollGap = time.Second

// ServeHTTP answers with the node's Status.
func (k *Keeper) ServeHTTP(w http.ResponseWriter, _ *http.Request) {
	status := k.running()
	status.Ready = k.Ready()
	_ = json.NewEncoder(w).Encode(status) // the asker has gone
}

// Group reaches a site's three replicas.
type Group struct {
	Client *http.Client
	URL    func(lan.Peer) string
	// Noun is what operators call one.
	Noun string
}

func (g *Group) name(index int) string { return fmt.Sprint(g.Noun, " ", index) }

func (g *Group) ask(ctx context.Context, index int) (status Status, err error) {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, g.URL(lan.Replica(index))+StatusPath, nil)
	if err != nil {
		return status, err
	}
	response, err := g.Client.Do(request)
	if err != nil {
		return status, fmt.Errorf("%s is out of reach", g.name(index))
	}
	defer response.Body.Close()
	if json.NewDecoder(response.Body).Decode(&status) != nil {
		return status, fmt.Errorf("%s does not say which program it runs", g.name(index))
	}
	return status, nil
}

// Members asks all three.
func (g *Group) Members(ctx context.Context) []Member {
	members := make([]Member, lan.Replicas)
	for index := range members {
		members[index].Name = g.name(index)
		members[index].Status, members[index].Err = g.ask(ctx, index)
	}
	return members
}

// Check fails unless all three answer.
func (g *Group) Check(ctx context.Context) (err error) {
	for _, member := range g.Members(ctx) {
		err = cmp.Or(err, member.Err)
	}
	return err
}

// Follow keeps a node on the program that wanted names, until ctx ends. wanted
// is false while it knows of none. A relay has no others.
func (k *Keeper) Follow(ctx context.Context, index int, others *Group, wanted func() (Want, bool)) {
	k.sweep()
	for wait.For(ctx, pollGap) {
		want, ok := wanted()
		status := k.running()
		if !ok || want.Release == status.Release || status.Failure.bars(want.Release, want.Generation) || k.passed(want.Generation) {
			continue
		}
		mayStop := func() bool { return others == nil || others.allow(ctx, index, want) }
		if k.guard != nil {
			mayStop = func() bool { return others == nil || !k.Ready() || !others.Needs(ctx, index) }
		}
		if mayStop() {
			k.sweep(want.Release)
			if err := k.begin(want, mayStop); err != nil {
				k.log.Warn("cannot begin an upgrade yet", "error", err)
			}
		}
	}
}

// allow reports whether it is one replica's turn. They go in order, and each
// only while the others are well, since it cannot start again without them.
func (g *Group) allow(ctx context.Context, index int, want Want) bool {
	for other, member := range g.Members(ctx) {
		if status := member.Status; member.Err != nil || !status.Ready || (other != index && !status.Settled) || (other < index && status.Release != want.Release) {
			return false
		}
	}
	return true
}

// Needs reports whether one replica is half of all that is left of the group.
// If it restarted, the group would wait for the third.
func (g *Group) Needs(ctx context.Context, index int) bool {
	ready := 0
	for other := range lan.Replicas {
		if other == index {
			continue
		}
		if status, err := g.ask(ctx, other); err == nil && status.Ready {
			ready++
		}
	}
	return ready == 1
}

// progress says what the controllers have yet to do before they all run a
// program, or why they never will. One that is out of reach may be excused.
func (g *Group) progress(ctx context.Context, want Want, excused int) (failure *Failure, waiting error) {
	for index := range lan.Replicas {
		status, err := g.ask(ctx, index)
		switch {
		case err != nil && excused > 0:
			excused--
		case err != nil:
			waiting = err
		case status.Settled && status.Release == want.Release:
		case status.Failure.bars(want.Release, want.Generation):
			status.Failure.Problem = fmt.Sprintf("controller %d went back: %s", index, status.Failure.Problem)
			return status.Failure, nil
		case waiting == nil:
			waiting = fmt.Errorf("controller %d has not yet proved the new program", index)
		}
	}
	return nil, waiting
}
