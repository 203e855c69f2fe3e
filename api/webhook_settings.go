package api

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
)

// WebhookFormat is the shape of a webhook's posts. The empty one is StandardFormat.
type WebhookFormat string

// The formats.
const (
	StandardFormat     WebhookFormat = "standard"     // an AlertEvent
	AlertmanagerFormat WebhookFormat = "alertmanager" // its API v2
	PagerDutyFormat    WebhookFormat = "pagerduty"    // its Events API v2
	SlackFormat        WebhookFormat = "slack"        // an incoming webhook's
)

// The most that one webhook may have.
const mostHeaders, longestHeader, mostPatterns = 16, 4096, 100

// AlertFilter picks alerts. An empty list picks all, and an alert must be picked by every list.
type AlertFilter struct {
	Kinds []AlertKind `json:"kinds,omitempty" cbor:"1,keyasint,omitempty"`
	// Apps and Clusters are names, or patterns such as nav-*. They pick no alert that has no app, or no cluster.
	Apps     []string `json:"apps,omitempty" cbor:"2,keyasint,omitempty"`
	Clusters []string `json:"clusters,omitempty" cbor:"3,keyasint,omitempty"`
}

// IsZero reports whether it picks every alert.
func (f AlertFilter) IsZero() bool { return len(f.Kinds)+len(f.Apps)+len(f.Clusters) == 0 }

// Picks reports whether an alert passes.
func (f AlertFilter) Picks(alert Alert) bool {
	picks := func(patterns []string, name string) bool {
		return len(patterns) == 0 || name != "" && matches(patterns, name)
	}
	ofKind := len(f.Kinds) == 0 || slices.Contains(f.Kinds, alert.Kind)
	return ofKind && picks(f.Apps, alert.App) && picks(f.Clusters, alert.Cluster)
}

func (f AlertFilter) String() string {
	kinds := make([]string, len(f.Kinds))
	for i, kind := range f.Kinds {
		kinds[i] = string(kind)
	}
	var parts []string
	for i, list := range [][]string{kinds, f.Apps, f.Clusters} {
		if len(list) > 0 {
			parts = append(parts, fmt.Sprint([]string{"kind", "app", "cluster"}[i], "=", strings.Join(list, ",")))
		}
	}
	return strings.Join(parts, " ")
}

func (f AlertFilter) validate() error {
	if max(len(f.Kinds), len(f.Apps), len(f.Clusters)) > mostPatterns {
		return Errorf(Invalid, "a filter has at most %d kinds, apps and clusters each; use a pattern such as ship-*", mostPatterns)
	}
	for _, kind := range f.Kinds {
		if !slices.Contains(AlertKinds, kind) {
			return Errorf(Invalid, "%q is no kind of alert; `lodestar alerts --help` lists them", Excerpt(string(kind)))
		}
	}
	for _, pattern := range slices.Concat(f.Apps, f.Clusters) {
		if !namePattern.MatchString(pattern) { // It would pick nothing, and nobody would be called.
			return Errorf(Invalid, "%q is not a name, or a pattern such as nav-*", Excerpt(pattern))
		}
	}
	return Grant{Role: Viewer, Apps: f.Apps, Clusters: f.Clusters}.Validate()
}

// Headers are HTTP's, by name.
type Headers map[string]string

// WebhookSettings are what a webhook has besides its address and its secret. Any of them needs a ground at level 3.
type WebhookSettings struct {
	Format WebhookFormat `json:"format,omitempty" cbor:"350,keyasint,omitempty"`
	Filter AlertFilter   `json:"filter,omitzero" cbor:"351,keyasint,omitzero"`
	// Headers go with every post. Their values are never shown.
	Headers Headers `json:"headers,omitempty" cbor:"352,keyasint,omitempty"`
	// RoutingKey is that of a PagerDuty integration. It is never shown.
	RoutingKey string `json:"routingKey,omitempty" cbor:"353,keyasint,omitempty"`
}

var (
	namePattern = regexp.MustCompile(`^[-a-z0-9_.*?\[\]^]{1,128}$`)
	routingKey  = regexp.MustCompile(`^[0-9A-Za-z]{32}$`)
	headerName  = regexp.MustCompile("^[-0-9A-Za-z!#$%&'*+.^_`|~]{1,128}$")
	headerValue = regexp.MustCompile(`^[\t -~]+$`)
	ownHeader   = regexp.MustCompile(`^(?i:webhook-.*|content-(type|length|encoding)|transfer-encoding|connection|upgrade|host)$`)
)

func (s WebhookSettings) validate() error {
	switch {
	case !slices.Contains([]WebhookFormat{"", StandardFormat, AlertmanagerFormat, PagerDutyFormat, SlackFormat}, s.Format):
		return Errorf(Invalid, "a webhook's format is standard, alertmanager, pagerduty or slack, not %q", Excerpt(string(s.Format)))
	case s.Format == PagerDutyFormat && !routingKey.MatchString(s.RoutingKey):
		return Errorf(Invalid, "the format pagerduty needs the routing key of an Events API v2 integration: 32 letters and digits")
	case s.Format != PagerDutyFormat && s.RoutingKey != "":
		return Errorf(Invalid, "a routing key is only for the format pagerduty")
	case len(s.Headers) > mostHeaders:
		return Errorf(Invalid, "a webhook has at most %d headers", mostHeaders)
	}
	seen := map[string]bool{}
	for _, name := range slices.Sorted(maps.Keys(s.Headers)) {
		switch value := s.Headers[name]; {
		case !headerName.MatchString(name): // It is not quoted, since it may be a secret in the wrong place.
			return Errorf(Invalid, "a header's name is letters, digits and dashes, such as Authorization")
		case ownHeader.MatchString(name):
			return Errorf(Invalid, "the header %s is set by the ground itself", name)
		case seen[strings.ToLower(name)]:
			return Errorf(Invalid, "the header %s is given twice", name)
		case len(value) > longestHeader || !headerValue.MatchString(value):
			return Errorf(Invalid, "the value of the header %s must be one line of 1 to %d ASCII characters", name, longestHeader)
		}
		seen[strings.ToLower(name)] = true
	}
	return s.Filter.validate()
}

// WebhookUpdate replaces some of a webhook's secrets, and keeps its queue. It needs a ground at level 3.
type WebhookUpdate struct {
	ID string `json:"id"`
	// Secret, if set, signs the posts from now on. The one before signs them too, for a day.
	Secret string `json:"secret,omitempty"`
	// Headers replace those of the same names. An empty value removes one.
	Headers    Headers `json:"headers,omitempty"`
	RoutingKey string  `json:"routingKey,omitempty"`
	RequestID  string  `json:"requestId,omitempty"`
}
