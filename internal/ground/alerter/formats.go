package alerter

import (
	"cmp"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/ground/ledger"
)

// The receivers' limits, in bytes.
const longestSummary, longestDedupKey, longestChat = 1024, 255, 3000

// receiver is what a post is made for.
type receiver struct {
	ledger.OpenedWebhook
	// fleet keeps this ground's alerts apart from another's at the same receiver.
	fleet string
	// lingersUntil is the earliest that Alertmanager may end the alert.
	lingersUntil time.Time
}

// address completes an Alertmanager's, since people know it by its front page.
func (r receiver) address() string {
	const alertsPath = "/api/v2/alerts"
	parsed, err := url.Parse(r.URL)
	if err != nil || r.Format != api.AlertmanagerFormat || strings.HasSuffix(strings.TrimSuffix(parsed.Path, "/"), "/alerts") {
		return r.URL
	}
	return parsed.JoinPath(alertsPath).String()
}

// body is given the wall time.
func (r receiver) body(event ledger.Event, now time.Time) any {
	switch r.Format {
	case api.AlertmanagerFormat:
		return []managedAlert{r.managed(event, now)}
	case api.PagerDutyFormat:
		return r.page(event)
	case api.SlackFormat:
		return slackMessage{Text: chatMarkup.Replace(clip(headline(event), longestChat))}
	default:
		return describe(event)
	}
}

// A chat would take these in an app's last words for links and mentions.
var chatMarkup = strings.NewReplacer("&", "&amp;", "<", "&lt;", ">", "&gt;")

func describe(event ledger.Event) api.AlertEvent {
	alert := event.Alert
	alert.Since = alert.Since.UTC()
	if alert.Reported != nil {
		alert.Reported = new(alert.Reported.UTC())
	}
	described := api.AlertEvent{Type: api.AlertBegan, Timestamp: api.Unix(event.Time), Data: alert, Text: chatMarkup.Replace(headline(event))}
	if event.Ended {
		described.Type = api.AlertEnded
	}
	return described
}

func headline(event ledger.Event) string {
	if event.Ended {
		event.Alert.Message = "resolved"
	}
	return fmt.Sprintf("%s (%s): %s", event.Alert.Subject, event.Alert.Kind, event.Alert.Message)
}

func clip(text string, bytes int) string {
	text = strings.ToValidUTF8(text, "?")
	if len(text) <= bytes {
		return text
	}
	return strings.ToValidUTF8(text[:bytes-len("…")], "") + "…"
}

// warnings are the kinds that can wait for the morning: nothing has failed, or another alert says so if it has.
var warnings = []api.AlertKind{
	api.Budget, api.MachineDown, api.DiskFilling, api.OutboxLate, api.ClusterHeld, api.MetricsMissing, api.AppLacking, api.StandbyDown, api.ZoneShared, api.BuilderDown, api.BuildersBehind, api.PlanEnding, api.ContactWanted, api.RelayFull, api.QuotaFull,
	api.KeyWaits, api.TicketNeeded,
}

// severity follows from the kind alone, since to Alertmanager other labels are another alert.
func severity(kind api.AlertKind) string {
	if slices.Contains(warnings, kind) {
		return "warning"
	}
	return "critical"
}

// slackMessage switches off what would make more than text of an app's last words.
type slackMessage struct {
	Text        string `json:"text"`
	Markdown    bool   `json:"mrkdwn"`
	UnfurlLinks bool   `json:"unfurl_links"`
	UnfurlMedia bool   `json:"unfurl_media"`
}

// managedAlert is Alertmanager's postableAlert.
type managedAlert struct {
	Labels      map[string]string `json:"labels"`
	Annotations map[string]string `json:"annotations"`
	StartsAt    time.Time         `json:"startsAt"`
	EndsAt      time.Time         `json:"endsAt"`
}

// lease is how long Alertmanager keeps an alert that it is not reminded of. Its own five
// minutes would have a ground that is merely down declare every alert resolved.
const lease = time.Hour

// clockSlack dates an end back, since Alertmanager ignores one that is still to come by its own clock.
const clockSlack = 5 * time.Minute

func (r receiver) managed(event ledger.Event, now time.Time) managedAlert {
	alert := event.Alert
	managed := managedAlert{
		Labels: map[string]string{
			"alertname": string(alert.Kind), "subject": alert.Subject, "severity": severity(alert.Kind), "fleet": r.fleet,
			"app": alert.App, "cluster": alert.Cluster, "relay": alert.Relay,
		},
		Annotations: map[string]string{
			"summary": fmt.Sprintf("%s (%s)", alert.Subject, alert.Kind), "description": alert.Message, "cause": alert.Cause, "clusters": strings.Join(alert.Clusters, ", "),
		},
		// Since may be by a site's clock, and an alert that starts after it ends is refused.
		StartsAt: slices.MinFunc([]time.Time{alert.Since, now}, time.Time.Compare).UTC(),
		EndsAt:   now.Add(lease).UTC(),
	}
	if alert.Generation != 0 {
		managed.Labels["generation"] = strconv.FormatUint(alert.Generation, 10)
	}
	if r.lingersUntil.After(now) {
		managed.EndsAt = r.lingersUntil.UTC()
		managed.Annotations["description"] += fmt.Sprintf(" (it ended at %s, before it could be posted)", api.Unix(event.Time).Format(time.RFC3339))
	} else if event.Ended {
		managed.EndsAt = now.Add(-clockSlack).UTC()
		managed.StartsAt = slices.MinFunc([]time.Time{managed.StartsAt, managed.EndsAt}, time.Time.Compare)
	}
	for _, pairs := range []map[string]string{managed.Labels, managed.Annotations} {
		maps.DeleteFunc(pairs, func(_, value string) bool { return value == "" })
	}
	return managed
}

// page is an event of PagerDuty's.
type page struct {
	RoutingKey string       `json:"routing_key"`
	Action     string       `json:"event_action"`
	DedupKey   string       `json:"dedup_key"`
	Client     string       `json:"client,omitempty"`
	Payload    *pagePayload `json:"payload,omitempty"`
}

type pagePayload struct {
	Summary   string    `json:"summary"`
	Source    string    `json:"source"`
	Severity  string    `json:"severity"`
	Timestamp time.Time `json:"timestamp,omitzero"`
	Component string    `json:"component,omitempty"`
	Group     string    `json:"group,omitempty"`
	Class     string    `json:"class"`
	Details   api.Alert `json:"custom_details"`
}

func (r receiver) page(event ledger.Event) page {
	alert := describe(event).Data
	p := page{RoutingKey: r.RoutingKey, Action: "resolve", DedupKey: r.fleet + "/" + alert.Key()}
	if len(p.DedupKey) > longestDedupKey {
		p.DedupKey = digest.Of([]byte(p.DedupKey)).String()
	}
	if !event.Ended {
		p.Action, p.Client, p.Payload = "trigger", "Lodestar", &pagePayload{
			Summary: clip(headline(event), longestSummary), Source: alert.Subject, Severity: severity(alert.Kind), Timestamp: alert.Since,
			Component: alert.App, Group: cmp.Or(alert.Cluster, alert.Relay), Class: string(alert.Kind), Details: alert,
		}
	}
	return p
}
