package alerter

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	webhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/platform/loop"
	"lodestar/internal/platform/retryafter"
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

// gone is the failure of a webhook that is sent nothing more.
const gone = "it answered 410 Gone, so nothing more is posted; remove the webhook, or remove it and add it again"

// refusal is an answer other than a success.
type refusal struct {
	status int
	// pause is what its Retry-After asks for.
	pause time.Duration
}

func (r refusal) Error() string {
	return fmt.Sprintf("it answered %d %s", r.status, http.StatusText(r.status))
}

// mayBeOfEvent reports whether the receiver might take a post with other content.
func (r refusal) mayBeOfEvent() bool {
	ofReceiver := []int{
		http.StatusUnauthorized, http.StatusNotFound, http.StatusMethodNotAllowed, http.StatusRequestTimeout, http.StatusGone,
		http.StatusTooManyRequests, http.StatusServiceUnavailable,
	}
	return r.status >= http.StatusBadRequest && r.pause == 0 && !slices.Contains(ofReceiver, r.status)
}

// unanswered is the failure of a post that was sent whole. Its content may be what hangs or crashes the receiver.
type unanswered struct{ error }

// isSilence reports whether a receiver gave no answer to a post, or a proxy before it says so.
func isSilence(err error) bool {
	answer, _ := errors.AsType[refusal](err)
	byProxy := answer.status == http.StatusBadGateway || answer.status == http.StatusGatewayTimeout
	return byProxy && answer.pause == 0 || errors.As(err, new(unanswered))
}

// due is a webhook that has events, and the one to post now, if any.
type due struct {
	hook  ledger.Webhook
	event *ledger.Event
}

// drain posts a webhook's events, until it has none or this replica no longer leads.
func (a Alerter) drain(ctx context.Context, id string) {
	for q := newQueue(); ; {
		next, _ := loop.Ask(ctx, a.Loop, func(done func(*due, error)) {
			// After a freeze it may believe that it leads, while another has posted this event and its end.
			a.Ground.CatchUp(func(err error) {
				if err != nil {
					done(nil, err)
				} else {
					done(a.nextDue(id, q), nil)
				}
			})
		})
		if next == nil {
			return
		}
		failure := next.hook.Failure
		if next.event != nil {
			err := a.post(ctx, next.hook, *next.event)
			if givenUp := q.record(*next.event, err, time.Now()); givenUp {
				a.Log.Warn("a webhook refuses an event for good", "webhook", id, "alert", next.event.Alert.Key(), "error", err)
			}
			if answer, _ := errors.AsType[refusal](err); answer.status == http.StatusGone {
				failure = gone
			} else if err != nil && q.failures[next.event.Number] > failuresBorne {
				// Only the first cause is kept, since one that names a port would differ each time.
				failure = cmp.Or(failure, strings.ToValidUTF8(fmt.Sprintf("%.*s", longestFailure, err), "?"))
			}
		}
		posted := ledger.Posting{Webhook: id, Before: q.advance(next.hook.First), Failure: failure}
		if failure != next.hook.Failure {
			a.Log.Warn("a webhook takes no alerts", "webhook", id, "error", failure)
		} else if posted.Before != next.hook.First {
			posted.Failure = ""
		}
		if (posted.Before != next.hook.First || posted.Failure != next.hook.Failure) && a.commit(ctx, ledger.Alerting{Posted: &posted}) != nil {
			return
		}
		if next.event == nil && !wait.For(ctx, q.endRound()) {
			return
		}
	}
}

func (a Alerter) nextDue(id string, q *queue) *due {
	book, leading := a.Ground.Alerting()
	if !leading {
		return nil
	}
	hook, _ := book.Webhook(id)
	if hook.First == hook.Next || hook.Failure == gone {
		return nil
	}
	return &due{hook, q.next(book.Events(hook))}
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
	var sent atomic.Bool
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GetConn:      func(string) { sent.Store(false) },
		WroteRequest: func(info httptrace.WroteRequestInfo) { sent.Store(info.Err == nil) },
	})
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, opened.URL, bytes.NewReader(body))
	if err != nil {
		return withoutURL(err)
	}
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set(webhooks.HeaderWebhookID, id)
	request.Header.Set(webhooks.HeaderWebhookTimestamp, strconv.FormatInt(now.Unix(), 10))
	request.Header.Set(webhooks.HeaderWebhookSignature, signature)
	response, err := client.Do(request)
	if err != nil && sent.Load() {
		return unanswered{withoutURL(err)}
	} else if err != nil {
		return withoutURL(err)
	}
	defer response.Body.Close()
	_, _ = io.CopyN(io.Discard, response.Body, 4096) // so that the connection serves the next
	if response.StatusCode/100 != 2 {
		return refusal{status: response.StatusCode, pause: retryafter.Asked(response.Header)}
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
