package status

import (
	"fmt"
	"strings"

	"lodestar/api"
)

// lostReleaseAlerts names, for each app, the releases that the ground should keep and that no replica has whole.
func (v View) lostReleaseAlerts() (alerts []api.Alert) {
	if v.Lost == nil {
		return nil
	}
	lost := v.Lost()
	if len(lost) == 0 {
		return nil
	}
	for _, app := range v.Ledger.Apps() {
		var names []string
		for _, release := range v.Ledger.Releases(app) {
			if lost[release] {
				names = append(names, fmt.Sprint(release.Short()))
			}
		}
		if len(names) > 0 {
			text := fmt.Sprintf("no replica of the ground has all of release %s, so no site can be sent it; deploy its artifact again", strings.Join(names, ", or of "))
			alerts = append(alerts, api.Alert{Kind: api.ReleaseGone, Subject: app.Name, App: app.Name, Since: v.now, Message: text, Gist: text})
		}
	}
	return alerts
}
