package ledger

import (
	"fmt"
	"strings"
	"time"

	"lodestar/api"
	"lodestar/internal/protocol/message"
)

func crewKey(site *Site, action message.CrewAction) string {
	return fmt.Sprintf("%s%s/%x", crewPrefix, site.Name, action.ID)
}

// auditCrew enters each of the crew's actions once.
func auditCrew(u *update, site *Site, actions []message.CrewAction) {
	if last := u.Report.Body.Override; last.Time != 0 { // it is audited already, and returns as an action once another replaces it
		u.put(crewKey(site, last.Action()), true)
	}
	for _, action := range lastOf(actions, message.MostCrewActions) {
		// Reports repeat an action until it is confirmed, and an old disk may bring it back after that.
		key := crewKey(site, action)
		if _, audited := u.state.Get(key); audited {
			continue
		}
		u.put(key, true)
		detail := strings.TrimSuffix(fmt.Sprintf("at %s: %s", api.Unix(action.Time).Format(time.RFC3339), action.Detail), ": ")
		u.audit(api.AuditEntry{By: site.Name, Action: api.Excerpt(action.Action), App: api.Excerpt(action.App), Clusters: []string{site.Name}, Detail: api.Excerpt("by the crew " + detail)})
	}
}
