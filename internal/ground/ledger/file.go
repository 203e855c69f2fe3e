package ledger

import (
	"fmt"
	"slices"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/message"
)

const (
	// Files under way take room on the ground's disks, and on a cluster's machines.
	mostFetchesOfCluster = 2
	// The ground keeps KeptFiles of each cluster's fetched files, each for KeptDays.
	KeptFiles, KeptDays = 4, 7
)

// KeptFile is a fetched file that the ground keeps. Its bytes are not in the ledger.
type KeptFile struct {
	Request uint64       `cbor:"1,keyasint"`
	Packed  digest.Short `cbor:"3,keyasint"`
	// Expires is in Unix seconds.
	Expires int64 `cbor:"4,keyasint"`
}

// AwaitsFile reports whether a request is a fetch that has no answer yet.
func (s *Site) AwaitsFile(id uint64) bool {
	return slices.ContainsFunc(s.OneOffs, func(r message.Request) bool { return r.ID == id && r.Action == message.Fetch })
}

// KeptFile finds the file that answered a fetch, unless it has gone by a time in Unix seconds.
func (s *Site) KeptFile(id uint64, now int64) (KeptFile, bool) {
	if at := slices.IndexFunc(s.Fetched, func(kept KeptFile) bool { return kept.Request == id && now < kept.Expires }); at >= 0 {
		return s.Fetched[at], true
	}
	return KeptFile{}, false
}

// checkFetch refuses a fetch for which there is no room.
func checkFetch(u *update, clusters []string) *api.Error {
	for _, name := range clusters {
		var open []uint64
		for _, request := range u.sites[name].OneOffs {
			if request.Action == message.Fetch {
				open = append(open, request.ID)
			}
		}
		if len(open) >= mostFetchesOfCluster {
			return api.Errorf(api.OverQuota, "%s cannot send another file yet: at most %d may be on their way from a cluster; wait for request %d, or discard it",
				name, mostFetchesOfCluster, open[0])
		}
	}
	return nil
}

// takeFile records the ground's own answer to a fetch.
func (u *update) takeFile() {
	site, answer := u.sites[u.Fetched.Cluster], u.Fetched.Body
	if site == nil || !site.AwaitsFile(answer.ID) {
		return
	}
	if answer.File != nil {
		// The file came after it was asked for and taken, however slow the leader's clock is.
		asked, _ := get[OneOff](u.state, oneOffPrefix+newestFirst(answer.ID))
		came := max(u.Time, asked.Saved, answer.Time)
		site.Fetched = append(site.Fetched, KeptFile{Request: answer.ID, Packed: answer.File.Packed, Expires: came + KeptDays*24*60*60})
		site.Fetched = site.Fetched[max(0, len(site.Fetched)-KeptFiles):]
	}
	u.answer(site, answer)
}

// CheckPurge refuses a purge while a file of its app is on the way, since that may be the last copy.
// A cluster cannot be left to wait: the purge may reach it before the fetch does.
func (l *Ledger) CheckPurge(submission api.Submission, clusters []string) *api.Error {
	for _, cluster := range clusters {
		site := l.sites[cluster]
		if site == nil || !submission.Purge {
			continue
		}
		for _, request := range site.OneOffs {
			if request.Action == message.Fetch && request.App == submission.App {
				return api.Errorf(api.Conflict, "request %d is still fetching %q from %s, and a purge would lose it; wait for it, or discard it", request.ID, request.Path, cluster)
			}
		}
	}
	return nil
}

// discardFiles ends a fetch on all its clusters, finished or not.
func (u *update) discardFiles() (Result, api.AuditEntry) {
	id := *u.Discard
	asked, _ := get[OneOff](u.state, oneOffPrefix+newestFirst(id))
	entry := api.AuditEntry{Action: "discard", App: asked.Request.App, Clusters: asked.Clusters, Detail: fmt.Sprintf("request %d", id)}
	if asked.Request.Action != message.Fetch {
		return Result{Refusal: api.Errorf(api.NotFound, "request %d is no fetch", id)}, entry
	}
	if refusal := u.Caller.CheckTargets(asked.Request.App, asked.Clusters, nil); refusal != nil {
		return Result{Refusal: refusal}, entry
	}
	for _, cluster := range asked.Clusters {
		if site := u.sites[cluster]; site != nil {
			u.dropFiles(site, "it was discarded by "+u.Caller.Name, func(other uint64) bool { return other == id })
		}
	}
	return Result{}, entry
}

// dropFiles forgets some of a cluster's fetched files, and answers those that are under way with a problem.
func (u *update) dropFiles(site *Site, problem string, goes func(request uint64) bool) {
	if rest := slices.DeleteFunc(slices.Clone(site.Fetched), func(kept KeptFile) bool { return goes(kept.Request) }); len(rest) < len(site.Fetched) {
		site.Fetched = rest
		u.saveSite(site)
	}
	for _, request := range slices.Clone(site.OneOffs) {
		if request.Action == message.Fetch && goes(request.ID) {
			u.answer(site, message.Answer{ID: request.ID, Time: u.Time, Problem: problem})
		}
	}
}
