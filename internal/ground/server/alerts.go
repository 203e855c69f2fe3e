package server

import (
	"net/http"

	"lodestar/api"
	"lodestar/internal/ground/status"
)

func (s *Server) addAlerts() {
	type listing struct {
		Each bool `query:"each" doc:"List every cluster's own alert, even if many share it"`
	}
	type removal struct {
		ID        string `query:"id" required:"true" maxLength:"64"`
		RequestID string `query:"requestId"`
	}
	read(s, "/v1/alerts", "alerts", "What needs a person, causes before symptoms", func(view status.View, in listing) ([]api.Alert, error) {
		if in.Each {
			return view.EachAlert()
		}
		return view.Alerts()
	})
	read(s, "/v1/webhooks", "webhooks", "The addresses that alerts are posted to", func(view status.View, _ nothing) ([]api.Webhook, error) { return view.Webhooks() })
	write(s, http.MethodPost, "/v1/webhooks", "add-webhook", "Post each alert to an address, as it begins and ends", s.ground.AddWebhook)
	write(s, http.MethodPost, "/v1/webhooks/updates", "update-webhook", "Change a webhook's secret, headers or routing key", s.ground.UpdateWebhook)
	route(s, http.MethodDelete, "/v1/webhooks", "remove-webhook", "Stop posting to an address", func(caller api.Caller, in removal, done func(nothing, error)) {
		s.ground.RemoveWebhook(caller, in.ID, in.RequestID, empty(done))
	})
}
