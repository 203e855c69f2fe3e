package alerter

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	webhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/platform/loop"
	"lodestar/internal/platform/wait"
)

const (
	// A failed post is repeated after a wall time that doubles between these.
	firstPause, longestPause = time.Second, 30 * time.Second
	// failuresBorne is how many in a row raise no alert.
	failuresBorne  = 2
	longestFailure = 300
)

// A redirect would turn the post into a GET, which would pass for a delivery.
var client = &http.Client{Timeout: 15 * time.Second, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}

// due is a webhook's oldest event.
type due struct {
	hook  ledger.Webhook
	event ledger.Event
}

// drain posts a webhook's events in order, until it has none or this replica no
// longer leads. An event leaves the queue only after it was taken.
func (a Alerter) drain(ctx context.Context, id string) {
	for failures := 0; ; {
		next, _ := loop.Ask(ctx, a.Loop, func(done func(*due, error)) {
			// After a freeze it may believe that it leads, while another has posted this event and its end.
			a.Ground.CatchUp(func(err error) {
				if err != nil {
					done(nil, err)
				} else {
					done(a.nextDue(id), nil)
				}
			})
		})
		if next == nil {
			return
		}
		posted := ledger.Posting{Webhook: id, Before: next.hook.First, Failure: next.hook.Failure}
		err := a.post(ctx, next.hook, next.event)
		if err == nil {
			posted.Before, posted.Failure, failures = next.event.Number+1, "", 0
		} else {
			// Only the first cause is kept, since one that names a port would differ each time.
			if failures++; failures > failuresBorne && posted.Failure == "" {
				posted.Failure = strings.ToValidUTF8(fmt.Sprintf("%.*s", longestFailure, err), "?")
				a.Log.Warn("a webhook takes no alerts", "webhook", id, "error", posted.Failure)
			}
		}
		if (posted.Before != next.hook.First || posted.Failure != next.hook.Failure) && a.commit(ctx, ledger.Alerting{Posted: &posted}) != nil {
			return
		}
		if err != nil && !wait.For(ctx, min(firstPause<<min(failures-1, 10), longestPause)) {
			return
		}
	}
}

func (a Alerter) nextDue(id string) *due {
	view, leading := a.Ground.Alerting()
	if !leading {
		return nil
	}
	hook, _ := view.Ledger.Webhook(id)
	for event := range view.Ledger.Events(hook) {
		return &due{hook, event}
	}
	return nil
}

func (a Alerter) post(ctx context.Context, hook ledger.Webhook, event ledger.Event) error {
	body, err := json.Marshal(describe(event))
	if err != nil {
		return err
	}
	opened, err := a.Ground.OpenWebhook(hook)
	if err != nil {
		return err
	}
	signer, err := webhooks.NewWebhook(opened.Secret)
	if err != nil {
		return err
	}
	// A restored ground counts again from its backup, but at a later time.
	id, now := fmt.Sprintf("%s-%d-%d", hook.ID, event.Time, event.Number), time.Now()
	signature, err := signer.Sign(id, now, body)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, opened.URL, bytes.NewReader(body))
	if err != nil {
		return withoutURL(err)
	}
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set(webhooks.HeaderWebhookID, id)
	request.Header.Set(webhooks.HeaderWebhookTimestamp, strconv.FormatInt(now.Unix(), 10))
	request.Header.Set(webhooks.HeaderWebhookSignature, signature)
	response, err := client.Do(request)
	if err != nil {
		return withoutURL(err)
	}
	defer response.Body.Close()
	_, _ = io.CopyN(io.Discard, response.Body, 4096) // so that the connection serves the next
	if response.StatusCode/100 != 2 {
		return fmt.Errorf("it answered %d %s", response.StatusCode, http.StatusText(response.StatusCode))
	}
	return nil
}

// withoutURL keeps the address out of an error, since its path is often a secret.
func withoutURL(err error) error {
	if failure, ok := errors.AsType[*url.Error](err); ok {
		return failure.Err
	}
	return err
}

// A chat would take these in an app's last words for links and mentions.
var chatMarkup = strings.NewReplacer("&", "&amp;", "<", "&lt;", ">", "&gt;")

func describe(event ledger.Event) api.AlertEvent {
	alert := event.Alert
	if alert.Since = alert.Since.UTC(); alert.Reported != nil {
		alert.Reported = new(alert.Reported.UTC())
	}
	described := api.AlertEvent{Type: api.AlertBegan, Timestamp: api.Unix(event.Time), Data: alert, Text: fmt.Sprintf("%s (%s): %s", alert.Subject, alert.Kind, alert.Message)}
	if event.Ended {
		described.Type, described.Text = api.AlertEnded, fmt.Sprintf("%s (%s): resolved", alert.Subject, alert.Kind)
	}
	described.Text = chatMarkup.Replace(described.Text)
	return described
}
