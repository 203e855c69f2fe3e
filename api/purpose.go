package api

import (
	"context"
	"encoding/json"
	"net/http"
	"net/url"
)

// PurposeHeader carries a Purpose, as JSON escaped like a query.
const PurposeHeader = "Lodestar-Purpose"

// longestPurpose keeps the header within what proxies accept.
const longestPurpose = 2000

// Purpose names the deploy that a read or an upload prepares, so that the audit log can say what was tried if that is refused.
type Purpose struct {
	App       string  `json:"app"`
	Targets   Targets `json:"targets"`
	RequestID string  `json:"requestId"`
	// Routine lets an overloaded replica refuse the deploy before its upload.
	Routine bool `json:"routine,omitempty"`
}

type purposeKey struct{}

// WithPurpose marks the requests that prepare a deploy.
func WithPurpose(ctx context.Context, submission Submission) context.Context {
	text, _ := json.Marshal(Purpose{submission.App, submission.Targets, submission.RequestID, submission.CanWait()})
	if len(text) > longestPurpose {
		text, _ = json.Marshal(Purpose{App: submission.App, RequestID: submission.RequestID, Routine: submission.CanWait()})
	}
	return context.WithValue(ctx, purposeKey{}, url.QueryEscape(string(text)))
}

func addPurpose(request *http.Request) {
	if purpose, ok := request.Context().Value(purposeKey{}).(string); ok {
		request.Header.Set(PurposeHeader, purpose)
	}
}
