package api

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/base64"
	"net/http"
	"net/url"
	"strings"
	"time"
)

// Webhook is an address that is told of each alert as it begins and ends.
type Webhook struct {
	ID string `json:"id"`
	// URL has any password masked, and the path of Slack's, which is its secret.
	URL    string        `json:"url"`
	Added  time.Time     `json:"added"`
	Format WebhookFormat `json:"format,omitempty"`
	Filter AlertFilter   `json:"filter,omitzero"`
	// Unmatched are the filter's names and patterns that fit no app or cluster at present.
	Unmatched []string `json:"unmatched,omitempty"`
	// Headers has only their names.
	Headers []string `json:"headers,omitempty"`
	// Waiting counts the events that it has yet to take, and Dropped those that
	// gave way to newer ones.
	Waiting uint64 `json:"waiting"`
	Dropped uint64 `json:"dropped,omitempty"`
	// Failure says why it takes none, while that is so.
	Failure string `json:"failure,omitempty"`
}

// NewWebhook registers a webhook, with a secret that its caller drew.
type NewWebhook struct {
	URL string `json:"url" cbor:"1,keyasint"`
	// Secret is WebhookSecretPrefix, and then 24 to 64 bytes in base64.
	Secret    string `json:"secret" cbor:"2,keyasint"`
	RequestID string `json:"requestId,omitempty" cbor:"3,keyasint,omitempty"`
	WebhookSettings
}

// WebhookSecretPrefix is that of the Standard Webhooks specification.
const WebhookSecretPrefix = "whsec_"

const longestWebhookURL = 2048

// Validate refuses an address that nothing could be posted to, a weak secret, or wrong settings.
func (w NewWebhook) Validate() error {
	address, err := url.Parse(w.URL)
	if err != nil || address.Scheme != "https" && address.Scheme != "http" || address.Hostname() == "" || len(w.URL) > longestWebhookURL {
		return Errorf(Invalid, "a webhook's address is an http:// or https:// URL of up to %d bytes", longestWebhookURL)
	}
	encoded, prefixed := strings.CutPrefix(w.Secret, WebhookSecretPrefix)
	if key, err := base64.StdEncoding.DecodeString(encoded); !prefixed || err != nil || len(key) < 24 || len(key) > 64 {
		return Errorf(Invalid, "a webhook's secret is %s and then 24 to 64 bytes in base64", WebhookSecretPrefix)
	}
	return w.validate()
}

// The types of AlertEvent.
const (
	AlertBegan = "alert.began"
	AlertEnded = "alert.ended"
)

// AlertEvent is the body of a post to a webhook.
type AlertEvent struct {
	Type string `json:"type"`
	// Timestamp is when the ground noted it.
	Timestamp time.Time `json:"timestamp"`
	// Text says it all in a line, for a chat's incoming webhook.
	Text string `json:"text"`
	// Data is the alert as it was when it began, or last changed. One that changes begins again, with no end between.
	Data Alert `json:"data"`
}

// Webhooks lists them, for an admin.
func (c *Client) Webhooks(ctx context.Context) ([]Webhook, error) {
	return get[[]Webhook](ctx, c, "/v1/webhooks", nil)
}

// AddWebhook draws the secret that will sign its posts, and registers it.
func (c *Client) AddWebhook(ctx context.Context, address string) (webhook Webhook, secret string, err error) {
	return c.AddWebhookWith(ctx, address, WebhookSettings{})
}

// AddWebhookWith is AddWebhook with a format, headers or a filter.
func (c *Client) AddWebhookWith(ctx context.Context, address string, settings WebhookSettings) (webhook Webhook, secret string, err error) {
	change := NewWebhook{URL: strings.TrimSpace(address), Secret: NewWebhookSecret(), RequestID: rand.Text(), WebhookSettings: settings}
	webhook, err = call[Webhook](ctx, c, http.MethodPost, "/v1/webhooks", change)
	return webhook, change.Secret, err
}

// NewWebhookSecret draws one.
func NewWebhookSecret() string {
	key := make([]byte, 32)
	rand.Read(key)
	return WebhookSecretPrefix + base64.StdEncoding.EncodeToString(key)
}

// UpdateWebhook replaces some of a webhook's secrets.
func (c *Client) UpdateWebhook(ctx context.Context, update WebhookUpdate) (Webhook, error) {
	update.RequestID = cmp.Or(update.RequestID, rand.Text())
	return call[Webhook](ctx, c, http.MethodPost, "/v1/webhooks/updates", update)
}

// RemoveWebhook drops one, with the events that wait for it.
func (c *Client) RemoveWebhook(ctx context.Context, id string) error {
	_, err := call[struct{}](ctx, c, http.MethodDelete, "/v1/webhooks?"+url.Values{"id": {id}, "requestId": {rand.Text()}}.Encode(), nil)
	return err
}
