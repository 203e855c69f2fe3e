package ledger

import (
	"fmt"
	"iter"
	"slices"

	"lodestar/internal/protocol/message"
)

func (u *update) log() {
	site, log := u.sites[u.Log.Cluster], u.Log.Body
	if site == nil {
		return
	}
	if site.pairs[log.App] != nil {
		u.put(logsOf(site.Name, log.App, log.Generation)+fmt.Sprintf("%08x", log.ID), log)
	}
	if !slices.Contains(site.Logs, log.ID) {
		site.Logs = lastOf(append(site.Logs, log.ID), rememberedLogs)
		u.storeSite(site, true)
	}
}

// Logs yields what a generation's failed instances and hooks printed.
func (l *Ledger) Logs(cluster, app string, generation uint64) iter.Seq[message.Log] {
	return scan[message.Log](l.state, logsOf(cluster, app, generation), "")
}

func logsOf(cluster, app string, generation uint64) string {
	return logPrefix + app + "/" + cluster + "/" + newestFirst(generation) + "/"
}
