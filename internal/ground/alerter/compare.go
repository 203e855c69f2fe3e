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

// These are wall time. A deploy may be waiting for the accounts.
const compareEvery, accountPatience = 10 * time.Second, 3 * time.Second

// ServeHTTP answers at AccountPath.
func (a Alerter) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	account, _ := loop.Ask(r.Context(), a.Loop, a.Ground.Account)
	_ = json.NewEncoder(w).Encode(account)
}

// Compare holds this replica's ledger against the others', until the context ends.
// One that does not answer has an alert of its own.
func (a Alerter) Compare(ctx context.Context, client *http.Client, peers func() []string) {
	for wait.For(ctx, compareEvery) {
		for _, account := range Accounts(ctx, client, peers()) {
			a.Loop.Post(func() { a.Ground.HearAccount(account) })
		}
	}
}

// Accounts gives those of the peers that answer.
func Accounts(ctx context.Context, client *http.Client, peers []string) (accounts []api.Replica) {
	for _, peer := range peers {
		if account, err := accountOf(ctx, client, peer); err == nil {
			accounts = append(accounts, account)
		}
	}
	return accounts
}

func accountOf(ctx context.Context, client *http.Client, peer string) (account api.Replica, err error) {
	ctx, cancel := context.WithTimeout(ctx, accountPatience)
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
