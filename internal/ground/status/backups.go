package status

import (
	"cmp"
	"time"

	"lodestar/api"
)

// backupLife lets a nightly backup be late or slow.
const backupLife = 30 * time.Hour

// backupAlerts expects a backup of each token that has that role. One that has expired is the likeliest to miss it.
func (v View) backupAlerts() (alerts []api.Alert) {
	for _, token := range v.Ledger.Tokens() {
		last := api.Unix(cmp.Or(token.BackedUp, token.Created))
		if token.Caller().BacksUp() && v.now.Sub(last) > backupLife {
			alerts = append(alerts, api.Alert{
				Kind: api.BackupOld, Subject: "backup/" + token.Name, Since: last.Add(backupLife),
				Message: "this token has finished no backup since " + last.Format(time.RFC3339) + "; run one, or revoke the token",
			})
		}
	}
	return alerts
}
