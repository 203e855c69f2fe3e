package status

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/protocol/message"
)

// mostRequestsSearched bounds the one-offs read for one answer.
const mostRequestsSearched = 10_000

// Requests lists the latest one-offs, newest first. An empty app or cluster matches all.
func (v View) Requests(app, cluster string, page api.Page) ([]api.Request, error) {
	from, limit := bounds(page)
	requests, searched := []api.Request{}, 0
	for oneOff := range v.Ledger.OneOffs(from) {
		searched++
		if searched > mostRequestsSearched || len(requests) == limit {
			break
		}
		if app != "" && oneOff.Request.App != app || cluster != "" && !slices.Contains(oneOff.Clusters, cluster) {
			continue
		}
		// The logs of many requests could run to gigabytes.
		if request := v.request(oneOff, limit == 1); len(request.Clusters) > 0 {
			requests = append(requests, request)
		}
	}
	return requests, nil
}

// Request describes a one-off. It is zero for one that a restore has lost.
func (v View) Request(id uint64) api.Request {
	for oneOff := range v.Ledger.OneOffs(id) {
		if oneOff.Request.ID != id {
			break
		}
		return v.request(oneOff, true)
	}
	return api.Request{}
}

func (v View) request(oneOff ledger.OneOff, withLogs bool) api.Request {
	sent := oneOff.Request
	request := api.Request{ID: sent.ID, Action: sent.Action.String(), App: sent.App, Path: sent.Path, By: oneOff.By, Time: api.Unix(oneOff.Saved)}
	if sent.Action != message.Restart && sent.Machine != message.AnyMachine {
		request.Machine = &sent.Machine
	}
	for _, cluster := range oneOff.Clusters {
		if !v.sees(sent.App, cluster) {
			continue
		}
		answer := api.Answer{Name: cluster}
		if reply, ok := v.Ledger.Reply(sent.ID, cluster); ok {
			answer.Time, answer.Problem, answer.Note = new(api.Unix(reply.Time)), v.veiled(reply.Problem, sent.App, cluster), v.veiled(reply.Note, sent.App, cluster)
			if sent.App == "" {
				answer.Note = v.seenNote(reply.Note, cluster)
			}
			if reply.File != nil {
				answer.File = new(fetched(*reply.File))
			}
			for _, log := range reply.Logs {
				if withLogs {
					answer.Logs = append(answer.Logs, logOf(log))
				}
			}
		} else if site := v.Ledger.Site(cluster); site == nil || !site.Awaits(sent.ID) {
			answer.Time, answer.Problem = &request.Time, "the cluster was retired before it answered"
		} else if v.Percent != nil && v.Percent(site, sent.ID) > 0 {
			answer.Percent = v.Percent(site, sent.ID)
		} else if arrives, planned := v.outbound(cluster, request.Time); planned {
			if wait := v.restartWait(site, sent, arrives); !wait.IsZero() {
				arrives, answer.Note = wait.until, wait.String()+"; a restart with --break-freeze does not wait"
			}
			answer.Due = optional(v.inbound(cluster, arrives))
		}
		if answer.Time == nil {
			answer.Note = cmp.Or(answer.Note, v.dataAtStake(sent, v.Ledger.Site(cluster)))
		}
		request.Clusters = append(request.Clusters, answer)
	}
	return request
}

// dataAtStake says what a drain or a retirement will do to the machine's data, by the latest report.
func (v View) dataAtStake(request message.Request, site *ledger.Site) string {
	if request.Action != message.Drain && request.Action != message.Retire {
		return ""
	}
	switch apps := slices.DeleteFunc(site.Report.DataOn(request.Machine), func(app string) bool { return !v.sees(app, site.Name) }); {
	case len(apps) == 0:
		return ""
	case request.Action == message.Drain:
		return "stateful replicas will stay on the machine: " + strings.Join(apps, ", ")
	case request.MayRun && site.Report.Down.Has(request.Machine):
		return "it gives up the machine's data, but that was out of reach, so its stateful replicas will not move unless you repeat this with --switched-off: " + strings.Join(apps, ", ")
	default:
		return "it gives up the machine's data, so " + message.FatesOf(apps, func(app string) bool {
			pair := v.Ledger.Pair(site.Name, app)
			return pair != nil && !v.Ledger.Intent(pair, pair.Newest()).Spec.Restore.IsZero()
		})
	}
}

// Fetched describes the file with which a cluster answered a fetch, if the caller may read it and it is still kept.
func (v View) Fetched(id uint64, cluster string) (message.File, error) {
	request := v.Request(id)
	if request.ID != id || request.Action != message.Fetch.String() || !v.sees(request.App, cluster) {
		return message.File{}, api.Errorf(api.NotFound, "request %d is no fetch from %s", id, cluster)
	}
	if refusal := v.caller.Check(api.Deployer, request.App, []string{cluster}); refusal != nil {
		return message.File{}, refusal
	}
	reply, _ := v.Ledger.Reply(id, cluster)
	if reply.File == nil {
		return message.File{}, api.Errorf(api.NotFound, "no file has come from %s for request %d", cluster, id)
	}
	if site := v.Ledger.Site(cluster); site != nil {
		if _, kept := site.KeptFile(id, v.now.Unix()); kept {
			return *reply.File, nil
		}
	}
	return message.File{}, api.Errorf(api.NotFound,
		"the file is gone: the ground keeps a cluster's last %d, for %d days, and none that was discarded", ledger.KeptFiles, ledger.KeptDays)
}

func fetched(file message.File) api.File {
	return api.File{Machine: file.Machine, Modified: api.Unix(file.Modified / int64(time.Second)), Size: file.Size, SHA256: file.Sum.String(), Growing: file.Growing}
}

func logOf(log message.Log) api.Log {
	return api.Log{Machine: log.Machine, Text: string(log.Tail), Dropped: log.Dropped}
}
