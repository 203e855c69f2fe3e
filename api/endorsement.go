package api

import (
	"context"
	"encoding/hex"
	"net/http"
)

// EndorsementHeader carries NewFleet.Endorsement. A ground of 3.1 would refuse it in the body or the query.
const EndorsementHeader = "Lodestar-Endorsement"

type endorsementKey struct{}

func withEndorsement(ctx context.Context, fleet NewFleet) context.Context {
	return context.WithValue(ctx, endorsementKey{}, hex.EncodeToString(fleet.Endorsement))
}

func addEndorsement(request *http.Request) {
	if endorsement, _ := request.Context().Value(endorsementKey{}).(string); endorsement != "" {
		request.Header.Set(EndorsementHeader, endorsement)
	}
}
