package status

import (
	"cmp"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"sync"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/protocol/spec"
)

// Webhooks lists them, for an admin.
func (v View) Webhooks() ([]api.Webhook, error) {
	if refusal := v.caller.CheckAdmin(); refusal != nil {
		return nil, refusal
	}
	hooks := []api.Webhook{}
	for _, hook := range v.Ledger.Webhooks() {
		hooks = append(hooks, v.Webhook(hook))
	}
	return hooks, nil
}

// Webhook describes one, without its secret.
func (v View) Webhook(hook ledger.Webhook) api.Webhook {
	opened, _ := v.OpenWebhook(hook)                            // One that cannot be opened fails, and says why.
	address, _ := url.Parse(cmp.Or(opened.URL, "//"+hook.Host)) // It was checked, and nil prints as nothing.
	if hook.Format == api.SlackFormat && address != nil {
		address = &url.URL{Scheme: address.Scheme, Host: address.Host, Path: "/xxxxx"}
	}
	return api.Webhook{
		ID: hook.ID, URL: address.Redacted(), Added: api.Unix(hook.Added), Waiting: hook.Waiting(), Dropped: hook.Dropped, Failure: hook.Failure,
		Format: cmp.Or(hook.Format, api.StandardFormat), Filter: hook.Filter, Unmatched: v.unmatched(hook.Filter), Headers: slices.Sorted(maps.Keys(opened.Headers)),
	}
}

// unmatched finds slips, which would leave someone never called. They are not refused, since an app may be yet to come.
func (v View) unmatched(filter api.AlertFilter) (patterns []string) {
	apps := sync.OnceValue(v.Ledger.Apps)
	for _, pattern := range filter.Apps {
		one := api.AlertFilter{Apps: []string{pattern}}
		if !slices.ContainsFunc(apps(), func(app *ledger.App) bool { return one.Picks(api.Alert{App: app.Name}) }) {
			patterns = append(patterns, pattern)
		}
	}
	for _, pattern := range filter.Clusters {
		one := api.AlertFilter{Clusters: []string{pattern}}
		if !slices.ContainsFunc(v.Ledger.Fleet().Spec.Clusters, func(c spec.Cluster) bool { return one.Picks(api.Alert{Cluster: c.Name}) }) {
			patterns = append(patterns, pattern)
		}
	}
	return patterns
}

func (v View) webhookAlerts() (alerts []api.Alert) {
	for _, hook := range v.Ledger.Webhooks() {
		if _, err := v.OpenWebhook(hook); err != nil {
			alerts = append(alerts, api.Alert{
				Kind: api.WebhookFailing, Subject: "webhook " + hook.ID, Since: v.now,
				Message: hook.Host + " gets no alerts, since this replica lacks the key that its address is sealed to; approve any key that `lodestar keys ground` shows as pending, or else remove the webhook and add it again",
			})
		} else if hook.Failure != "" {
			trouble := "takes no alerts, so they are kept for it"
			for oldest := range v.Ledger.Events(hook) {
				if oldest.Passed {
					trouble = fmt.Sprintf("has taken later alerts, but not one of %s, which is kept for it", oldest.Alert.Kind)
				}
				break
			}
			alerts = append(alerts, api.Alert{
				Kind: api.WebhookFailing, Subject: "webhook " + hook.ID, Since: v.now,
				Message: fmt.Sprintf("%s %s: %s", hook.Host, trouble, hook.Failure),
			})
		}
	}
	return alerts
}
