package api

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"net/http"
	"slices"
	"strconv"
	"sync"
)

// DirectHeader asks a standby to turn a request away. It would otherwise pass it on, perhaps to another region.
const DirectHeader = "Lodestar-Direct"

const standbyPhase = "standby"

// Computer is one of the ground's three replicas, or its standby.
type Computer struct {
	// Index is its number in the fleet file's list, as in ground/3.
	Index   int    `json:"index"`
	Address string `json:"address"`
	// URL is where it serves operators.
	URL     string `json:"url"`
	Zone    string `json:"zone,omitempty"`
	Standby bool   `json:"standby,omitempty"`
	// Ready is set for a standby that could take a place.
	Ready bool `json:"ready,omitempty"`
}

// Replacement gives a replica's place to the computer at an address.
type Replacement struct {
	RequestID string `json:"requestId,omitempty"`
	Replica   int    `json:"replica" minimum:"0" maximum:"3"`
	Address   string `json:"address" doc:"That of the standby, or of a new computer with the replica's or the standby's number"`
}

// NewStandby says where the standby is.
type NewStandby struct {
	RequestID string `json:"requestId,omitempty"`
	Address   string `json:"address" doc:"Empty for none"`
}

// ReplaceReplica returns once the replacement is sure to happen. The new replica then catches up.
func (c *Client) ReplaceReplica(ctx context.Context, replacement Replacement) (Amendment, error) {
	replacement.RequestID = cmp.Or(replacement.RequestID, rand.Text())
	return c.reseat(ctx, "/v1/replicas/replace", replacement)
}

// SetStandby adds, moves or removes the standby.
func (c *Client) SetStandby(ctx context.Context, standby NewStandby) (Amendment, error) {
	standby.RequestID = cmp.Or(standby.RequestID, rand.Text())
	return c.reseat(ctx, "/v1/replicas/standby", standby)
}

// reseat asks for a change of computers. Each replica judges that by whom it reaches, so
// one's refusal is final only once every other that was asked has answered too.
func (c *Client) reseat(ctx context.Context, path string, change any) (Amendment, error) {
	data, err := json.Marshal(change)
	if err != nil {
		return Amendment{}, err
	}
	var mu sync.Mutex
	var refusal error
	unanswered := 0
	return hedge(ctx, c, func(ctx context.Context, to route) (Amendment, error) {
		mu.Lock()
		defer mu.Unlock()
		if refusal == nil {
			unanswered++
			mu.Unlock()
			told, err := exchange[Amendment](ctx, c, to.unpinned(), http.MethodPost, path, data)
			mu.Lock()
			unanswered--
			if KindOf(err) != Conflict {
				return told, err
			}
			refusal = err
		}
		if unanswered > 0 {
			return Amendment{}, Errorf(Unavailable, "a silent replica may yet make the change, though another says: %v", refusal)
		}
		return Amendment{}, refusal
	})
}

// ComputersOf gives the ground's, as the replica that has come furthest knows them.
func ComputersOf(replicas []Replica) []Computer { return furthest(replicas).Computers }

func furthest(replicas []Replica) Replica {
	return slices.MaxFunc(replicas, func(a, b Replica) int {
		return cmp.Or(cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(a.Applied, b.Applied))
	})
}

// withComputers adds the standby, and any replica whose address the client was not given. It asks those through another.
func (c *Client) withComputers(ctx context.Context, replicas []Replica) []Replica {
	guide, pinned := furthest(replicas), c.routes[0].replica != ""
	for _, computer := range guide.Computers {
		listed := func(r Replica) bool {
			return r.Index == computer.Index || r.Index < 0 && r.URL == computer.URL && !pinned
		}
		switch {
		case computer.Standby:
			replicas = append(slices.DeleteFunc(replicas, listed), Replica{URL: computer.URL, Index: computer.Index, Phase: standbyPhase, Leader: -1, Healthy: computer.Ready})
		case !pinned && !slices.ContainsFunc(replicas, listed):
			replica, err := c.replica(ctx, route{url: guide.URL, replica: strconv.Itoa(computer.Index)})
			if err != nil {
				replica.URL = computer.URL
			}
			replicas = append(replicas, replica)
		}
	}
	for i, replica := range replicas {
		if own := slices.IndexFunc(replica.Computers, func(c Computer) bool { return c.Index == replica.Index }); own >= 0 && !pinned {
			replicas[i].via, replicas[i].URL = replica.URL, replica.Computers[own].URL
		}
	}
	return replicas
}
