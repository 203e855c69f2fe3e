package alerter

import (
	"context"
	"encoding/json"
	"net/http"
	"time"

	"lodestar/api"
	"lodestar/internal/platform/loop"
	"lodestar/internal/platform/wait"
)

// AccountPath is where a replica tells the other two the digest of its ledger.
const AccountPath = "/ledger/v1/account"

// compareEvery is wall time.
const compareEvery = 10 * time.Second

// ServeHTTP answers at AccountPath.
func (a Alerter) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	account, _ := loop.Ask(r.Context(), a.Loop, func(done func(api.Replica, error)) { done(a.Ground.Account(), nil) })
	_ = json.NewEncoder(w).Encode(account)
}

// Compare holds this replica's ledger against the others', until the context ends.
// One that does not answer has an alert of its own.
func (a Alerter) Compare(ctx context.Context, client *http.Client, peers []string) {
	for wait.For(ctx, compareEvery) {
		for _, peer := range peers {
			if account, err := accountOf(ctx, client, peer); err == nil {
				a.Loop.Post(func() { a.Ground.HearAccount(account) })
			}
		}
	}
}

func accountOf(ctx context.Context, client *http.Client, peer string) (account api.Replica, err error) {
	ctx, cancel := context.WithTimeout(ctx, compareEvery)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, peer+AccountPath, nil)
	if err != nil {
		return account, err
	}
	response, err := client.Do(request)
	if err != nil {
		return account, err
	}
	defer response.Body.Close()
	return account, json.NewDecoder(response.Body).Decode(&account)
}
