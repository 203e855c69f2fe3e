package api

import (
	"context"
	"net/http"
)

// ChoicesHeader carries Submission.Choices, which is no part of the body.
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
