package ground

import (
	"lodestar/api"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/protocol/wire"
)

// AddWebhook registers an address to post alerts to. It is sealed with its secret,
// since a chat's address is all that it takes to post there, and backups travel.
func (g *Ground) AddWebhook(caller api.Caller, input api.NewWebhook, done func(api.Webhook, error)) {
	if err := input.Validate(); err != nil {
		g.loop.Post(func() { done(api.Webhook{}, err) })
		return
	}
	hook := ledger.Webhook{ID: ledger.WebhookID(input), Host: ledger.HostOf(input.URL), Fingerprint: g.config.Keys.Fingerprint(wire.Encode(input.URL))}
	var err error
	if hook.Sealed, err = g.config.Keys.Seal(g.config.Node.Charter().Ground().Node, webhookLabel(hook), wire.Encode(input)); err != nil {
		g.loop.Post(func() { done(api.Webhook{}, err) })
		return
	}
	g.operate(caller, ledger.Command{Request: ledger.NewRequest(caller, input.RequestID, input), Alerting: &ledger.Alerting{Add: &hook}}, func(_ uint64, err error) {
		added, _ := g.ledger.Webhook(hook.ID)
		done(g.view.Webhook(added), err)
	})
}

// OpenWebhook gives a webhook's address and secret. It may be called from anywhere.
func (g *Ground) OpenWebhook(hook ledger.Webhook) (api.NewWebhook, error) {
	plain, err := g.config.Keys.Unseal(webhookLabel(hook), hook.Sealed)
	if err != nil {
		return api.NewWebhook{}, err
	}
	return wire.Decode[api.NewWebhook](plain)
}

// No app's secret has this label, since a name has no space.
func webhookLabel(hook ledger.Webhook) string { return "webhook " + hook.ID }

// RemoveWebhook drops one, with the events that wait for it.
func (g *Ground) RemoveWebhook(caller api.Caller, id, requestID string, done func(error)) {
	g.operate(caller, ledger.Command{Request: ledger.NewRequest(caller, requestID, id), Alerting: &ledger.Alerting{Remove: id}}, func(_ uint64, err error) { done(err) })
}
