package api

import (
	"cmp"
	"context"
	"net/url"
	"strconv"
	"time"
)

// WantedQuery asks which extra contact time would save the most lateness.
type WantedQuery struct {
	// Site, unless empty, keeps only the contacts to and from it, and those that its releases need.
	Site string `query:"site"`
	// App, unless empty, keeps only what its releases need.
	App string `query:"app"`
	// MostSeconds is how much later a window may end. Zero is 15 minutes.
	MostSeconds int64 `query:"mostSeconds" minimum:"0" maximum:"86400"`
	// NoticeSeconds is how long before a window's planned end the provider must be asked.
	NoticeSeconds int64 `query:"noticeSeconds" default:"3600" minimum:"0" maximum:"31536000"`
	// Format is csv, the default, or ion.
	Format string `query:"format" enum:"csv,ion"`
}

// WantedContacts is a list of requests for a provider. Nothing is booked on them until they are applied.
type WantedContacts struct {
	// Requests has those for urgent work first, and then those that save most.
	Requests []ContactRequest `json:"requests"`
	// Text is the same as a file, to be merged into the plan once it is granted.
	Text string `json:"text"`
}

// ContactRequest asks for one planned contact to end later.
type ContactRequest struct {
	From  string    `json:"from"`
	To    string    `json:"to"`
	Start time.Time `json:"start"`
	// End is the planned one, and Until the one that is asked for.
	End   time.Time `json:"end"`
	Until time.Time `json:"until"`
	// Priority is the best among the releases that need it.
	Priority string `json:"priority"`
	// SavesSeconds is the lateness that those would be spared in all, if their other requests are granted too.
	SavesSeconds int64 `json:"savesSeconds"`
	// For lists those that gain most, and More counts the rest.
	For  []Hastened `json:"for"`
	More int        `json:"more,omitempty"`
}

// Hastened is a release that more contact time would bring sooner.
type Hastened struct {
	App     string `json:"app"`
	Cluster string `json:"cluster"`
	// Arrives is when its bytes would then be on the cluster.
	Arrives       time.Time `json:"arrives"`
	SoonerSeconds int64     `json:"soonerSeconds"`
	// Tight is set if it fits the plan, but only just. SoonerSeconds is then what a miss would cost, and a quarter of that counts as saved.
	Tight bool `json:"tight,omitempty"`
}

// WantedContacts ranks the extra contact time that would save the most lateness.
func (c *Client) WantedContacts(ctx context.Context, query WantedQuery) (WantedContacts, error) {
	return get[WantedContacts](ctx, c, "/v1/contacts/wanted", url.Values{
		"site": {query.Site}, "app": {query.App}, "format": {cmp.Or(query.Format, "csv")},
		"mostSeconds": {strconv.FormatInt(query.MostSeconds, 10)}, "noticeSeconds": {strconv.FormatInt(query.NoticeSeconds, 10)},
	})
}
