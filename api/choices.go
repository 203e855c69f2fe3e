package api

import (
	"context"
	"net/http"
	"strings"
)

// ChoicesHeader carries Submission.Choices, which a ground of 3.0 would refuse in the body.
const ChoicesHeader = "Lodestar-Choices"

type choicesKey struct{}

func withChoices(ctx context.Context, submission Submission) context.Context {
	if submission.Choices.IsZero() {
		return ctx
	}
	return context.WithValue(ctx, choicesKey{}, submission.Choices.String())
}

func addChoices(request *http.Request) {
	if choices, ok := request.Context().Value(choicesKey{}).(string); ok {
		request.Header.Set(ChoicesHeader, choices)
	}
}

// ReusedID is the message of the Conflict that answers a request id which has had an answer for another request.
const ReusedID = "this request id was already used for a different request"

// IsReusedID reports whether an error is that.
func IsReusedID(err error) bool {
	return KindOf(err) == Conflict && strings.Contains(err.Error(), ReusedID)
}
