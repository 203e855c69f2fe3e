package ground

import (
	"cmp"
	"maps"
	"net/textproto"
	"slices"
	"time"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/protocol/wire"
)

// AddWebhook registers an address to post alerts to. It is sealed with its secret,
// since a chat's address is all that it takes to post there, and backups travel.
func (g *Ground) AddWebhook(caller api.Caller, input api.NewWebhook, done func(api.Webhook, error)) {
	if input.Format == api.StandardFormat {
		input.Format = ""
	}
	hook, err := g.sealWebhook(ledger.WebhookID(input), ledger.OpenedWebhook{NewWebhook: input})
	if err != nil {
		g.loop.Post(func() { done(api.Webhook{}, err) })
		return
	}
	if input.Format != "" || len(input.Headers) > 0 || !input.Filter.IsZero() {
		hook.Format, hook.Filter = cmp.Or(input.Format, api.StandardFormat), input.Filter
	}
	g.changeWebhook(caller, hook.ID, ledger.NewRequest(caller, input.RequestID, input), ledger.Alerting{Add: &hook}, done)
}

// formerSecretLasts is how long a receiver has to learn a new secret.
const formerSecretLasts = 24 * time.Hour

// UpdateWebhook replaces some of a webhook's secrets.
func (g *Ground) UpdateWebhook(caller api.Caller, update api.WebhookUpdate, done func(api.Webhook, error)) {
	g.read(func(err error) {
		change := ledger.Resealing{Webhook: ledger.Webhook{ID: update.ID}}
		// The ledger refuses the others, so that the audit log has them.
		if hook, ok := g.ledger.Webhook(update.ID); err == nil && ok && caller.CheckAdmin() == nil {
			change.Was = digest.Of(hook.Sealed)
			change.Webhook, err = g.updated(hook, update)
		}
		if err != nil {
			done(api.Webhook{}, err)
			return
		}
		g.changeWebhook(caller, update.ID, ledger.NewRequest(caller, update.RequestID, update), ledger.Alerting{Reseal: &change}, done)
	})
}

func (g *Ground) updated(hook ledger.Webhook, update api.WebhookUpdate) (ledger.Webhook, error) {
	if update.Secret == "" && update.RoutingKey == "" && len(update.Headers) == 0 {
		return hook, api.Errorf(api.Invalid, "give a new secret, a header or a routing key")
	}
	opened, err := g.OpenWebhook(hook)
	if err != nil {
		return hook, api.Errorf(api.Conflict, "webhook %s cannot be opened, so remove it and add it again: %v", hook.ID, err)
	}
	if update.Secret != "" && update.Secret != opened.Secret {
		opened.Secret, opened.Former, opened.FormerUntil = update.Secret, opened.Secret, g.loop.Now().Add(formerSecretLasts).Unix()
	}
	headers := map[string]string{}
	for _, given := range []map[string]string{opened.Headers, update.Headers} {
		for _, name := range slices.Sorted(maps.Keys(given)) {
			headers[textproto.CanonicalMIMEHeaderKey(name)] = given[name]
		}
	}
	maps.DeleteFunc(headers, func(_, value string) bool { return value == "" })
	if update.RoutingKey != "" && update.RoutingKey != opened.RoutingKey {
		opened.Routed = rerouted(opened, g.ledger.Incidents(hook))
	}
	opened.Headers, opened.RoutingKey = headers, cmp.Or(update.RoutingKey, opened.RoutingKey)
	return g.sealWebhook(hook.ID, opened)
}

// rerouted is OpenedWebhook.Routed once the present key is replaced. A key with nothing left open is forgotten.
func rerouted(opened ledger.OpenedWebhook, open []digest.Short) map[string][]digest.Short {
	routed := map[string][]digest.Short{opened.RoutingKey: open}
	for key, incidents := range opened.Routed {
		if key != opened.RoutingKey {
			routed[key] = slices.DeleteFunc(incidents, func(incident digest.Short) bool { return !slices.Contains(open, incident) })
		}
	}
	maps.DeleteFunc(routed, func(_ string, incidents []digest.Short) bool { return len(incidents) == 0 })
	return routed
}

func (g *Ground) sealWebhook(id string, opened ledger.OpenedWebhook) (hook ledger.Webhook, err error) {
	if err := opened.Validate(); err != nil {
		return hook, err
	}
	// All of PagerDuty's integrations have one address.
	hook = ledger.Webhook{ID: id, Host: ledger.HostOf(opened.URL), Fingerprint: g.config.Keys.Fingerprint(wire.Encode(opened.URL + opened.RoutingKey))}
	hook.Sealed, err = sealer(g)(g.config.Node.Charter().Ground().Node, webhookLabel(hook), wire.Encode(opened))
	return hook, err
}

func (g *Ground) changeWebhook(caller api.Caller, id string, request ledger.Request, change ledger.Alerting, done func(api.Webhook, error)) {
	g.operate(caller, ledger.Command{Request: request, Alerting: &change}, func(_ uint64, err error) {
		changed, _ := g.ledger.Webhook(id)
		done(g.view.Webhook(changed), err)
	})
}

// OpenWebhook gives a webhook's address and secrets. It may be called from anywhere.
func (g *Ground) OpenWebhook(hook ledger.Webhook) (ledger.OpenedWebhook, error) {
	plain, err := g.config.Keys.Unseal(webhookLabel(hook), hook.Sealed)
	if err != nil {
		return ledger.OpenedWebhook{}, err
	}
	return wire.Decode[ledger.OpenedWebhook](plain)
}

// FleetMark tells this fleet from others, through restores and changes of keys. It may be called from anywhere.
func (g *Ground) FleetMark() string { return g.config.Keys.Fingerprint([]byte("fleet")).String()[:8] }

// No app's secret has this label, since a name has no space.
func webhookLabel(hook ledger.Webhook) string { return "webhook " + hook.ID }

// RemoveWebhook drops one, with the events that wait for it.
func (g *Ground) RemoveWebhook(caller api.Caller, id, requestID string, done func(error)) {
	g.operate(caller, ledger.Command{Request: ledger.NewRequest(caller, requestID, id), Alerting: &ledger.Alerting{Remove: id}}, func(_ uint64, err error) { done(err) })
}
