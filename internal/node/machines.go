package node

import (
	"context"
	"io"
	"net/http"
	"sync"
	"time"

	"lodestar/internal/cluster/agent"
	"lodestar/internal/cluster/order"
	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/loop"
)

// knownPath is where an agent serves its account of an app.
const knownPath = "/known/v1/"

// machinePatience passes over a machine that is out of reach.
const machinePatience = 2 * time.Second

// withKnown adds an agent's values to what it serves its site.
func (p *process) withKnown(a *agent.Agent, content http.Handler) http.Handler {
	routes := http.NewServeMux()
	routes.Handle("/", content)
	routes.HandleFunc("GET "+knownPath+"{app}", func(w http.ResponseWriter, r *http.Request) {
		value, err := loop.Ask(r.Context(), p.loop, func(done func(agent.Account, error)) { done(a.Known(r.PathValue("app")), nil) })
		if err == nil {
			_, _ = w.Write(order.Encode(value)) // the asker has gone
		}
	})
	return routes
}

// askMachines is agent.Config.AskMachines.
func (p *process) askMachines(ctx context.Context) func([]int, string, func([]agent.Account)) {
	client := p.siteClient()
	client.Timeout = machinePatience
	return func(machines []int, app string, done func([]agent.Account)) {
		values := make([]agent.Account, len(machines))
		p.loop.Go(func() {
			var asking sync.WaitGroup
			for i, index := range machines {
				asking.Go(func() { values[i] = fetchKnown(ctx, client, p.contentURL(lan.Machine(index))+knownPath+app) })
			}
			asking.Wait()
		}, func() { done(values) })
	}
}

// fetchKnown gives the empty value for a machine that does not answer, or has no address.
func fetchKnown(ctx context.Context, client *http.Client, url string) agent.Account {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return agent.Account{}
	}
	response, err := client.Do(request)
	if err != nil {
		return agent.Account{}
	}
	defer response.Body.Close()
	data, _ := io.ReadAll(io.LimitReader(response.Body, lan.MaxMessage)) // a part does not decode
	value, err := order.Decode[agent.Account](data)
	if err != nil {
		return agent.Account{}
	}
	return value
}
