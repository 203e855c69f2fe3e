package ledger

import (
	"iter"
	"slices"

	"lodestar/api"
	"lodestar/internal/protocol/message"
)

// mostOneOffs bounds the unanswered one-offs of one cluster.
const mostOneOffs = 100

// OneOff is a saved one-off. Its ID is the same on all its clusters.
type OneOff struct {
	Request  message.Request `cbor:"1,keyasint"`
	By       string          `cbor:"2,keyasint"`
	Saved    int64           `cbor:"3,keyasint"`
	Clusters []string        `cbor:"4,keyasint"`
}

// OneOffs yields them newest first, from an ID down.
func (l *Ledger) OneOffs(from uint64) iter.Seq[OneOff] {
	return scan[OneOff](l.state, oneOffPrefix, newestFirst(from))
}

// Reply reads one cluster's answer to a one-off.
func (l *Ledger) Reply(id uint64, cluster string) (message.Answer, bool) {
	return get[message.Answer](l.state, replyKey(id, cluster))
}

func replyKey(id uint64, cluster string) string { return replyPrefix + newestFirst(id) + "/" + cluster }

// Awaits reports whether a one-off has yet to be answered. A site that was retired and added again awaits none from before.
func (s *Site) Awaits(id uint64) bool {
	return slices.ContainsFunc(s.OneOffs, func(r message.Request) bool { return r.ID == id })
}

func (u *update) ask() Result {
	request, refusal := u.Ask.Message()
	if refusal != nil {
		return Result{Refusal: refusal}
	}
	clusters, refusal := u.oneOffTargets(request)
	if refusal != nil {
		return Result{Refusal: refusal}
	}
	request.ID = max(u.meta.OneOffs, u.meta.RestoreBoundary) + 1
	request.MayRun, request.Search = mayStillRun(*u.Ask, request), searchOf(*u.Ask, u.Time)
	u.meta.OneOffs = request.ID
	u.saveMeta()
	u.put(oneOffPrefix+newestFirst(request.ID), OneOff{Request: request, By: u.Caller.Name, Saved: u.Time, Clusters: clusters})
	for _, cluster := range clusters {
		site := u.sites[cluster]
		site.OneOffs = append(site.OneOffs, request)
		u.storeSite(site, request.Action != message.Fetch) // a purge waits for a fetch
	}
	return Result{Number: request.ID}
}

func (u *update) oneOffTargets(request message.Request) (clusters []string, refusal *api.Error) {
	if request.App == "" {
		if refusal = u.Caller.CheckAdmin(); refusal == nil {
			clusters, refusal = u.fleet.Select(u.Ask.Targets)
		}
	} else if clusters, refusal = u.running(request.App, u.Ask.Targets, false, func(*Pair) bool { return true }); refusal == nil {
		refusal = u.Caller.CheckTargets(request.App, clusters, u.Ask.Targets.Clusters)
	}
	if refusal != nil {
		return nil, refusal
	}
	for _, name := range clusters {
		if u.fleet.IsRelayOrGround(name) {
			return nil, u.fleet.unknown(name)
		}
		cluster, _ := u.fleet.Cluster(name)
		if machines := max(cluster.Machines, u.sites[name].Report.Machines); request.Machine >= machines {
			return nil, api.Errorf(api.NotFound, "%s has machines 0 to %d, and no %d", name, machines-1, request.Machine)
		}
		if len(u.sites[name].OneOffs) >= mostOneOffs {
			return nil, api.Errorf(api.OverQuota, "%s has %d requests to answer already", name, mostOneOffs)
		}
	}
	if request.BreaksFreeze {
		return clusters, checkBreak(*u.Caller, request.App, clusters)
	}
	if request.Action == message.Fetch {
		return clusters, checkFetch(u, clusters)
	}
	return clusters, nil
}

func (u *update) reply() {
	site, answer := u.sites[u.Answer.Cluster], u.Answer.Body
	if site == nil || !site.Awaits(answer.ID) {
		return
	}
	answer.File = nil
	u.answer(site, answer)
}

func (u *update) answer(site *Site, answer message.Answer) {
	u.put(replyKey(answer.ID, site.Name), answer)
	wasFetch := site.AwaitsFile(answer.ID)
	noteRetirement(site, answer.ID)
	site.OneOffs = slices.DeleteFunc(site.OneOffs, func(r message.Request) bool { return r.ID == answer.ID })
	u.storeSite(site, !wasFetch)
}

// searchOf fixes a request's times, so that the way to the cluster does not move them.
func searchOf(asked api.OneOff, now int64) *message.Search {
	if !asked.Searches() {
		return nil
	}
	search := &message.Search{Pattern: asked.Match}
	if asked.SinceSeconds != 0 {
		search.From = now - asked.SinceSeconds
	}
	if asked.UntilSeconds != 0 {
		search.To = now - asked.UntilSeconds
	}
	return search
}

// mayStillRun is a request's MayRun.
func mayStillRun(asked api.OneOff, request message.Request) bool {
	return request.Action == message.Retire && !asked.SwitchedOff
}
