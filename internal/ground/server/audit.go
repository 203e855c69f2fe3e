package server

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"lodestar/api"
	"lodestar/internal/ground"
	"lodestar/internal/ground/status"
)

const (
	// auditPatience is how long a refusal waits for its entry in the audit log.
	auditPatience = 30 * time.Second
	// searchFor is how long one answer searches the audit log. A client that has
	// waited much longer asks another replica.
	searchFor = 400 * time.Millisecond
)

type attemptKey struct{}

// attempt is what is known of a request, in case it is refused. It holds back an answer that is an error.
type attempt struct {
	http.ResponseWriter
	ground.Attempt
	// harmless is set if it would have changed nothing, and audited if the ledger refused it.
	harmless, audited bool
	// dryRun is set if it only asked what its Action would do.
	dryRun bool
	status int
	answer bytes.Buffer
}

// attemptOf gives a stand-in for a request that needs no token.
func attemptOf(ctx context.Context) *attempt {
	if a, ok := ctx.Value(attemptKey{}).(*attempt); ok {
		return a
	}
	return &attempt{}
}

func (a *attempt) Unwrap() http.ResponseWriter { return a.ResponseWriter }

func (a *attempt) WriteHeader(status int) {
	a.status = status
	if status < http.StatusBadRequest {
		a.ResponseWriter.WriteHeader(status)
	}
}

func (a *attempt) Write(data []byte) (int, error) {
	if a.status >= http.StatusBadRequest {
		return a.answer.Write(data)
	}
	return a.ResponseWriter.Write(data)
}

func nameAttempt(ctx huma.Context, next func(huma.Context)) {
	a := attemptOf(ctx.Context())
	a.Action = ctx.Operation().OperationID
	a.harmless = a.harmless || a.Action == "read-spec"
	next(ctx)
}

// describe takes from a request's body the fields that all kinds of request name alike.
func (a *attempt) describe(request any) {
	if trial, ok := request.(api.Trial); ok {
		request, a.dryRun = trial.Submission, !trial.Earnest && !trial.Stored
		a.harmless = !trial.Earnest
	}
	switch request := request.(type) {
	case api.Comparison:
		a.harmless = true
	case api.Submission:
		if request.Purge {
			a.Detail = "to delete its data too, by a purge"
		}
	case api.Change:
		if undo := request.Undo; undo != nil {
			a.Action, a.Targets, a.Undoes, a.Detail = string(api.Rollback), undo.Targets, undo.Change, fmt.Sprintf("to undo change %d", undo.Change)
		}
	case api.Steering:
		a.Steering, a.Generation = true, request.Generation
	case api.OneOff:
		if request.Machine != nil {
			a.Detail = fmt.Sprintf("machine %d", *request.Machine)
		}
	case api.NewToken:
		a.describeToken(request.Name)
	}
	if reflect.TypeOf(request).Kind() != reflect.Struct {
		return
	}
	for field, value := range reflect.ValueOf(request).Fields() {
		switch field.Name {
		case "Action", "Verb":
			a.Action = cmp.Or(api.Excerpt(value.String()), a.Action)
		case "Targets":
			a.Targets, _ = reflect.TypeAssert[api.Targets](value)
		case "App":
			a.App = value.String()
		case "RequestID":
			a.RequestID = value.String()
		case "DryRun":
			a.harmless, a.dryRun = value.Bool(), value.Bool()
		}
	}
}

func (a *attempt) describeToken(name string) { a.Detail = fmt.Sprintf("the token %.64q", name) }

// describeUnread is describe for a request that was refused before its route read the body.
func (a *attempt) describeUnread(r *http.Request) {
	request, ok := map[string]any{
		"/v1/generations": &api.Submission{}, "/v1/trials": &api.Trial{}, "/v1/steerings": &api.Steering{}, "/v1/requests": &api.OneOff{},
		"/v1/tokens": &api.NewToken{}, "/v1/freezes": &api.Freezing{}, "/v1/changes": &api.Change{}, "/v1/ahead": &api.Build{},
	}[r.URL.Path]
	if ok && json.NewDecoder(io.LimitReader(r.Body, maxBody)).Decode(request) == nil && api.CheckInput(request) == nil {
		a.describe(reflect.ValueOf(request).Elem().Interface())
	}
}

// describePurpose names the deploy that a request prepares, as its client gives it.
func (a *attempt) describePurpose(r *http.Request) {
	if purpose, given := purposeOf(r); given && api.CheckInput(purpose) == nil {
		a.Action = string(api.Deploy)
		a.describe(purpose)
	}
}

// auditRefusal serves a request, and audits a known operator's refusal wherever
// it was made. Of a read or a dry run, only a want of rights counts.
func (s *Server) auditRefusal(caller api.Caller, w http.ResponseWriter, r *http.Request, serve http.HandlerFunc) {
	a := &attempt{ResponseWriter: w, harmless: r.Method == http.MethodGet}
	resource, _, _ := strings.Cut(strings.TrimPrefix(r.URL.Path, "/v1/"), "/")
	a.Action, a.App, a.RequestID = api.Excerpt(resource), r.URL.Query().Get("app"), r.URL.Query().Get("requestId")
	if name := r.URL.Query().Get("name"); resource == "tokens" && name != "" {
		a.describeToken(name)
	}
	serve(a, r.WithContext(context.WithValue(r.Context(), attemptKey{}, a)))
	if a.status < http.StatusBadRequest {
		return
	}
	if slices.Contains([]string{"status", "clusters", "uploads", "parts"}, resource) {
		a.describePurpose(r)
	}
	if err := s.audit(r.Context(), caller, a); err != nil && !slices.Contains(withoutMajority, r.URL.Path) {
		// The caller asks again, and so is never told of a refusal that the log lacks.
		refuse(w, api.Errorf(api.Unavailable, "the request was not carried out, and that could not be audited: %v", err))
		return
	}
	w.WriteHeader(a.status)
	_, _ = a.answer.WriteTo(w) // the caller has gone
}

// compare audits a want of rights that a comparison has found, since an apply then asks no further.
func (s *Server) compare(caller api.Caller, comparison api.Comparison, done func([]api.Difference, error)) {
	s.ground.Compare(caller.InDryRun(), comparison, func(differences []api.Difference, err error) {
		at := slices.IndexFunc(differences, func(d api.Difference) bool { return d.Refusal != nil && d.Refusal.Kind == api.Forbidden })
		if err != nil || at < 0 {
			done(differences, err)
			return
		}
		tried := ground.Attempt{Action: string(api.Deploy), App: comparison.Deploys[at].App, Targets: comparison.Deploys[at].Targets}
		s.ground.AuditRefusal(caller, tried, differences[at].Refusal, func(err error) { done(differences, err) })
	})
}

// audit records a failed attempt, if it was a refusal that counts.
func (s *Server) audit(ctx context.Context, caller api.Caller, a *attempt) error {
	var refusal api.Error
	if readable := json.Unmarshal(a.answer.Bytes(), &refusal) == nil; !readable || caller.Name == "" || a.audited {
		return nil
	}
	rights := refusal.Kind == api.Forbidden || refusal.Kind == api.Unauthenticated
	if !rights && (a.harmless || !slices.Contains([]api.Kind{api.Invalid, api.NotFound, api.Conflict, api.OverQuota}, refusal.Kind)) {
		return nil
	}
	if a.dryRun {
		a.Action, a.Detail = api.DryRunAction, strings.TrimSuffix("of "+a.Action+", "+a.Detail, ", ")
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), auditPatience)
	defer cancel()
	_, err := onLoop(ctx, s, func(done func(nothing, error)) { s.ground.AuditRefusal(caller, a.Attempt, &refusal, empty(done)) })
	if err != nil {
		s.config.Loop.Log().Warn("a refusal is not in the audit log", "by", caller.Name, "action", a.Action, "refusal", refusal.Message, "error", err)
	}
	return err
}

func (s *Server) addAudit() {
	type search struct {
		App   string `query:"app"`
		By    string `query:"by" doc:"One operator's entries"`
		Match string `query:"match" doc:"Words that an entry must all contain, in any case"`
		From  uint64 `query:"from" doc:"The highest number wanted"`
		Limit int    `query:"limit" minimum:"0"`
	}
	operation := huma.Operation{OperationID: "audit", Method: http.MethodGet, Path: "/v1/audit", Summary: "What operators did or were refused, newest first"}
	huma.Register(s.api, operation, func(ctx context.Context, in *search) (*body[api.AuditPage], error) {
		found, words := api.AuditPage{Entries: []api.AuditEntry{}, Next: in.From}, strings.Fields(strings.ToLower(in.Match))
		limit := min(cmp.Or(in.Limit, api.MaxPage), api.MaxPage)
		// Each part takes one short turn on the loop.
		for began := time.Now(); ; {
			wanted := api.Page{From: found.Next}
			if len(words) == 0 {
				wanted.Limit = limit - len(found.Entries)
			}
			part, err := onLoop(ctx, s, func(done func(api.AuditPage, error)) {
				ground.Read(s.ground, callerOf(ctx), func(view status.View) (api.AuditPage, error) { return view.Audit(in.App, in.By, wanted) }, done)
			})
			if err != nil {
				return nil, err
			}
			found.Entries = append(found.Entries, slices.DeleteFunc(part.Entries, func(entry api.AuditEntry) bool { return !hasWords(entry, words) })...)
			found.Next = part.Next
			if len(found.Entries) > limit {
				found.Entries, found.Next = found.Entries[:limit], found.Entries[limit].Number
			}
			if found.Next == 0 || len(found.Entries) == limit || time.Since(began) > searchFor {
				return &body[api.AuditPage]{found}, nil
			}
		}
	})
}

func hasWords(entry api.AuditEntry, words []string) bool {
	fields := append([]string{entry.By, entry.Action, entry.App, entry.Detail, entry.Message}, entry.Clusters...)
	if entry.Action == string(api.NextWave) || entry.Action == string(api.Reprioritise) { // the name of the command for each
		fields = append(fields, "promote")
	}
	if entry.Refused != "" {
		fields = append(fields, "refused", entry.Refused)
	}
	text := strings.ToLower(strings.Join(fields, " "))
	return !slices.ContainsFunc(words, func(word string) bool { return !strings.Contains(text, word) })
}
