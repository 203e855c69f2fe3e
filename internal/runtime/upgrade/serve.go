package upgrade

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"time"

	"lodestar/internal/platform/lan"
)

// StatusPath is where a replica serves its Status to its site.
const StatusPath = "/program"

// Why a Group's Ask fails.
var (
	ErrOutOfReach = errors.New("is out of reach")
	errNoStatus   = errors.New("does not say which program it runs")
)

// ServeHTTP answers with the node's Status.
func (u *Upgrader) ServeHTTP(w http.ResponseWriter, _ *http.Request) {
	_ = json.NewEncoder(w).Encode(u.Status()) // the asker has gone
}

// AskOverHTTP is a Group's Ask on a real LAN.
func AskOverHTTP(ctx context.Context, client *http.Client, url func(lan.Peer) string) func(int) (Status, error) {
	return func(index int) (status Status, err error) {
		ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
		defer cancel()
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, url(lan.Replica(index))+StatusPath, nil)
		if err != nil {
			return status, ErrOutOfReach
		}
		response, err := client.Do(request)
		if err != nil {
			return status, ErrOutOfReach
		}
		defer response.Body.Close()
		if json.NewDecoder(response.Body).Decode(&status) != nil {
			return status, errNoStatus
		}
		return status, nil
	}
}
