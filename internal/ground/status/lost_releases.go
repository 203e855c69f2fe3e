package status

import (
	"fmt"
	"strings"
	"time"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/ground/ledger"
)

// lostReleaseAlerts names, for each app, the releases that the ground should keep and that no replica has whole.
func lostReleaseAlerts(l *ledger.Ledger, listLost func() map[digest.Sum]bool, now time.Time) (alerts []api.Alert) {
	if listLost == nil {
		return nil
	}
	lost := listLost()
	if len(lost) == 0 {
		return nil
	}
	for _, app := range l.Apps() {
		var names []string
		for _, release := range l.Releases(app) {
			if lost[release] {
				names = append(names, fmt.Sprint(release.Short()))
			}
		}
		if len(names) > 0 {
			text := fmt.Sprintf("no replica of the ground has all of release %s, so no site can be sent it; deploy its artifact again", strings.Join(names, ", or of "))
			alerts = append(alerts, api.Alert{Kind: api.ReleaseGone, Subject: app.Name, App: app.Name, Since: now, Message: text, Gist: text})
		}
	}
	return alerts
}
