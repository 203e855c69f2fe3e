package api

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"time"
)

// Restarts counts the times that the instances of what runs have ended unasked.
type Restarts struct {
	Count int       `json:"count"`
	Last  time.Time `json:"last"`
	// Reason is that of the last.
	Reason string `json:"reason,omitempty"`
}

func (r Restarts) String() string {
	text := fmt.Sprintf("restarted %d times, last at %s", r.Count, r.Last.Format(time.RFC3339))
	if r.Count == 1 {
		text = "restarted once, at " + r.Last.Format(time.RFC3339)
	}
	if r.Reason != "" {
		text += ": " + r.Reason
	}
	return text
}

// Logbook is what the ground has of one site's events, in some span of time.
type Logbook struct {
	Site string `json:"site"`
	// Events are the oldest first. Earlier is set if older ones were left out.
	Events  []Event `json:"events"`
	Earlier bool    `json:"earlier,omitempty"`
	// CompleteTo is the time up to which all that the site has had is here, or is shown as a gap. It is null if nothing has come.
	CompleteTo *time.Time `json:"completeTo"`
	// MoreDue is when what the site sends now would arrive. It is null if no contact is planned.
	MoreDue *time.Time `json:"moreDue"`
	// Note says why no more may come.
	Note string `json:"note,omitempty"`
}

// Event is something that happened at a site, once or several times.
type Event struct {
	// Time is that of the last. Since is that of the first, or the start of one that lasted.
	Time  time.Time  `json:"time"`
	Since *time.Time `json:"since,omitempty"`
	Count int        `json:"count"`
	Kind  string     `json:"kind" doc:"exit, out-of-memory, unhealthy, healthy, outage, run, run-failed, machine-down, machine-up, crew, duty, warning, printed, unsent, generation or gap. More may be added"`
	// Sources are the first few nodes that it concerns, such as machine/3.
	Sources    []string `json:"sources,omitempty"`
	App        string   `json:"app,omitempty"`
	Generation uint64   `json:"generation,omitempty"`
	Text       string   `json:"text"`
	// Tail is what the app printed before the last, with its secrets masked.
	Tail string `json:"tail,omitempty"`
}

// Plot is the samples of one metric at one site.
type Plot struct {
	Name string `json:"name"`
	// Series are the highest, or the lowest of a metric that says what is left. More counts the others.
	Series []Series `json:"series"`
	More   int      `json:"more,omitempty"`
}

// Series is a metric's samples from one node.
type Series struct {
	Source string            `json:"source"`
	App    string            `json:"app,omitempty"`
	Labels map[string]string `json:"labels,omitempty"`
	// Size is that of the disk, in a series of its free bytes.
	Size float64 `json:"size,omitempty"`
	// Times, in Unix seconds, and Values are the lowest and the highest sample of each 120th of the span.
	Times  []int64   `json:"times"`
	Values []float64 `json:"values"`
}

// LogbookQuery chooses among the sites' events or samples. A relay may be named as a cluster is.
type LogbookQuery struct {
	App     string
	Targets Targets
	// Source is one node, such as machine/3.
	Source string
	// Since and Until are how long ago the span begins and ends. It begins a day ago by default.
	Since, Until time.Duration
	// Each keeps the repeats of an event apart.
	Each bool
}

func (q LogbookQuery) values() url.Values {
	values := Query{App: q.App, Targets: q.Targets}.values()
	values.Set("source", q.Source)
	for name, ago := range map[string]time.Duration{"sinceSeconds": q.Since, "untilSeconds": q.Until} {
		if ago != 0 {
			values.Set(name, strconv.FormatInt(max(1, int64(ago.Seconds())), 10))
		}
	}
	return values
}

// Events reads the logbooks of some sites.
func (c *Client) Events(ctx context.Context, query LogbookQuery) ([]Logbook, error) {
	values := query.values()
	values.Set("each", strconv.FormatBool(query.Each))
	return get[[]Logbook](ctx, c, "/v1/events", values)
}

// Samples reads those of one site.
func (c *Client) Samples(ctx context.Context, query LogbookQuery) ([]Plot, error) {
	return get[[]Plot](ctx, c, "/v1/samples", query.values())
}

// DetailWanted asks sites for each minute's samples. Unasked, they send only each hour's extremes, and the minutes near an event.
type DetailWanted struct {
	Targets Targets `json:"targets"`
	// SinceSeconds and UntilSeconds are how long ago the span begins and ends. It begins a day before its end by default.
	SinceSeconds int64 `json:"sinceSeconds,omitempty" minimum:"0" maximum:"315360000"`
	UntilSeconds int64 `json:"untilSeconds,omitempty" minimum:"0" maximum:"315360000"`
}

// DetailAsked names the sites that are being asked.
type DetailAsked struct {
	Sites []string `json:"sites"`
}

// AskForDetail returns at once. The samples come after a round trip, over a free link.
func (c *Client) AskForDetail(ctx context.Context, wanted DetailWanted) (DetailAsked, error) {
	return call[DetailAsked](ctx, c, http.MethodPost, "/v1/samples/detail", wanted)
}
