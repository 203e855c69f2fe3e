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

func isGone(err error) bool {
	answer, _ := errors.AsType[refusal](err)
	return answer.status == http.StatusGone
}

// due is a webhook that has events, and the one to post now, if any.
type due struct {
	hook  ledger.Webhook
	event *ledger.Event
	now   time.Time // fleet time
}

// drain posts a webhook's events, until it has none or this replica no longer leads.
func (a Alerter) drain(ctx context.Context, id string, p *poster) {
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
		failure, taken := next.hook.Failure, false
		if next.event != nil {
			err := a.post(ctx, *next, p.begun)
			taken = err == nil
			q.record(*next.event, err, time.Now())
			if isGone(err) {
				failure = gone
			} else if err != nil && q.failures(*next.event) > failuresBorne {
				// Only the first cause is kept, since one that names a port would differ each time.
				failure = cmp.Or(failure, failureOf(err))
			}
		}
		posted := ledger.Posting{Webhook: id, Before: q.advance(next.hook.First), Failure: failure}
		if taken && next.event.Number > posted.Before {
			posted.Taken = next.event.Serial()
		}
		if failure != next.hook.Failure {
			a.Log.Warn("a webhook takes no alerts", "webhook", id, "error", failure)
		} else if posted.Before != next.hook.First {
			posted.Failure = ""
		}
		stored := ledger.Posting{Webhook: id, Before: next.hook.First, Failure: next.hook.Failure}
		if posted != stored && a.commit(ctx, ledger.Alerting{Posted: &posted}) != nil {
			return
		}
		if next.event == nil && q.ofEvent && p.reminder.isDue(next.hook) {
			a.remind(ctx, id, &p.reminder)
		}
		if next.event == nil && !wait.For(ctx, max(q.endRound(), time.Until(p.reminder.quietUntil))) {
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
	return &due{hook, q.next(book.Events(hook)), a.Loop.Now()}
}

func failureOf(err error) string {
	return strings.ToValidUTF8(fmt.Sprintf("%.*s", longestFailure, err), "?")
}

func (a Alerter) post(ctx context.Context, d due, begun beginnings) error {
	// A restored ground counts again from its backup, but at a later time.
	id := fmt.Sprintf("%s-%d-%d", d.hook.ID, d.event.Time, d.event.Serial())
	if err := a.resolveByFormerKeys(ctx, d, id); err != nil {
		return err
	}
	err := a.send(ctx, d, id, func(to receiver, now time.Time) any {
		to.lingersUntil = begun.lingersUntil(*d.event)
		return to.body(*d.event, now)
	})
	if err == nil {
		begun.took(*d.event, d.now, time.Now())
	}
	return err
}

// resolveByFormerKeys is for PagerDuty, which ends an incident only by the key that opened it.
func (a Alerter) resolveByFormerKeys(ctx context.Context, d due, id string) error {
	opened, err := a.Ground.OpenWebhook(d.hook)
	if err != nil || !d.event.Ended {
		return err
	}
	for key, incidents := range opened.Routed {
		if key == opened.RoutingKey || !slices.Contains(incidents, ledger.Incident(d.event.Alert)) {
			continue
		}
		err := a.send(ctx, d, id+"-former", func(to receiver, _ time.Time) any {
			to.RoutingKey = key
			return to.page(*d.event)
		})
		answer, _ := errors.AsType[refusal](err)
		if deleted := answer.status/100 == 4 && answer.status != http.StatusTooManyRequests; err != nil && !deleted {
			return err
		}
	}
	return nil
}

// sign gives a signature for each secret that is in force at fleetTime.
func (r receiver) sign(id string, now, fleetTime time.Time, body []byte) (string, error) {
	secrets := []string{r.Secret}
	if fleetTime.Unix() < r.FormerUntil {
		secrets = append(secrets, r.Former)
	}
	signatures := make([]string, len(secrets))
	for i, secret := range secrets {
		signer, err := webhooks.NewWebhook(secret)
		if err != nil {
			return "", err
		}
		if signatures[i], err = signer.Sign(id, now, body); err != nil {
			return "", err
		}
	}
	return strings.Join(signatures, " "), nil
}

func (a Alerter) send(ctx context.Context, d due, id string, content func(to receiver, now time.Time) any) error {
	opened, err := a.Ground.OpenWebhook(d.hook)
	if err != nil {
		return err
	}
	to, now := receiver{OpenedWebhook: opened, fleet: a.Ground.FleetMark()}, time.Now()
	body, err := json.Marshal(content(to, now))
	if err != nil {
		return err
	}
	signature, err := to.sign(id, now, d.now, body)
	if err != nil {
		return err
	}
	var sent atomic.Bool
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GetConn:      func(string) { sent.Store(false) },
		WroteRequest: func(info httptrace.WroteRequestInfo) { sent.Store(info.Err == nil) },
	})
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, to.address(), bytes.NewReader(body))
	if err != nil {
		return withoutURL(err)
	}
	for name, value := range to.Headers {
		request.Header.Set(name, value)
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
