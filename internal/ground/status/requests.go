package status

import (
	"lodestar/internal/api"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/message"
)

// Requests lists the latest one-offs, newest first. An empty app matches all.
func (v View) Requests(app string, page api.Page) ([]api.Request, error) {
	from, limit := bounds(page)
	requests, searched := []api.Request{}, 0
	for errand := range v.Ledger.Errands(from) {
		if searched++; searched > mostSearched || len(requests) == limit {
			break
		}
		if app != "" && errand.Request.App != app {
			continue
		}
		// The logs of many requests could run to gigabytes.
		if request := v.request(errand, limit == 1); len(request.Clusters) > 0 {
			requests = append(requests, request)
		}
	}
	return requests, nil
}

// Request describes a one-off that is in the ledger.
func (v View) Request(id uint64) api.Request {
	for errand := range v.Ledger.Errands(id) {
		return v.request(errand, true)
	}
	return api.Request{}
}

func (v View) request(errand ledger.Errand, withLogs bool) api.Request {
	sent := errand.Request
	request := api.Request{ID: sent.ID, Action: sent.Action.String(), App: sent.App, By: errand.By, Time: api.Unix(errand.Saved)}
	if sent.Action != message.Restart && sent.Machine != message.AnyMachine {
		request.Machine = &sent.Machine
	}
	for _, cluster := range errand.Clusters {
		if !v.sees(sent.App, cluster) {
			continue
		}
		answer := api.Answer{Name: cluster}
		if reply, ok := v.Ledger.Reply(sent.ID, cluster); ok {
			answer.Time, answer.Problem = new(api.Unix(reply.Time)), reply.Problem
			for _, log := range reply.Logs {
				if withLogs {
					answer.Logs = append(answer.Logs, logOf(log))
				}
			}
		} else if arrives, planned := v.outbound(cluster, request.Time); planned {
			answer.Due = optional(v.inbound(cluster, arrives))
		}
		request.Clusters = append(request.Clusters, answer)
	}
	return request
}

func logOf(log message.Log) api.Log {
	return api.Log{Machine: log.Machine, Text: string(log.Tail), Dropped: log.Dropped}
}
