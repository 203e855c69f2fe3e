package server

import (
	"encoding/json"
	"net/http"
	"net/url"
	"slices"

	"lodestar/api"
	"lodestar/internal/ground"
)

// beginnings are the requests with which a submission, or its upload, begins. One that has begun may end.
var beginnings = []string{"/v1/generations", "/v1/trials", "/v1/uploads/missing", "/v1/uploads/begin"}

// turningAway refuses routine work while the gate is shut, before its token or its body costs anything.
// It takes the caller's word only for being routine. The gate itself judges any other submission.
func turningAway(g *ground.Ground, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if purpose, _ := purposeOf(r); purpose.Routine && r.Method == http.MethodPost && slices.Contains(beginnings, r.URL.Path) {
			if refusal := g.Gate().Refuse(); refusal != nil {
				refuse(w, refusal)
				return
			}
		}
		next.ServeHTTP(w, r)
	})
}

func purposeOf(r *http.Request) (purpose api.Purpose, readable bool) {
	text, _ := url.QueryUnescape(r.Header.Get(api.PurposeHeader))
	readable = json.Unmarshal([]byte(text), &purpose) == nil
	return purpose, readable
}
