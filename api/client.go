package api

import (
	"cmp"
	"context"
	"crypto/rand"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Submit saves a generation. A deploy's release must be uploaded already.
func (c *Client) Submit(ctx context.Context, submission Submission) (Saved, error) {
	submission.RequestID = cmp.Or(submission.RequestID, rand.Text())
	return call[Saved](submitting(ctx, submission), c, http.MethodPost, "/v1/generations", submission)
}

// Try answers as Submit would, and saves nothing.
func (c *Client) Try(ctx context.Context, trial Trial) (Saved, error) {
	return call[Saved](submitting(ctx, trial.Submission), c, http.MethodPost, "/v1/trials", trial)
}

// Steer pauses, resumes or hastens a generation, or opens its next wave.
func (c *Client) Steer(ctx context.Context, steering Steering) (Saved, error) {
	steering.RequestID = cmp.Or(steering.RequestID, rand.Text())
	return call[Saved](ctx, c, http.MethodPost, "/v1/steerings", steering)
}

// Status is a linearizable read, in order of app and then cluster.
func (c *Client) Status(ctx context.Context, query Query) ([]Status, error) {
	return get[[]Status](ctx, c, "/v1/status", query.values())
}

// Apps names those that the caller may see.
func (c *Client) Apps(ctx context.Context) ([]string, error) {
	return get[[]string](ctx, c, "/v1/apps", nil)
}

// History lists an app's generations, newest first. The end is an empty page, or generation 1: see Page.From.
func (c *Client) History(ctx context.Context, app string, page Page) ([]Generation, error) {
	values := page.values()
	values.Set("app", app)
	return get[[]Generation](ctx, c, "/v1/history", values)
}

// Explain says where the newest generation is, for each match.
func (c *Client) Explain(ctx context.Context, query Query) ([]Journey, error) {
	return get[[]Journey](ctx, c, "/v1/journeys", query.values())
}

// Clusters lists those that targets pick, or all.
func (c *Client) Clusters(ctx context.Context, targets Targets) ([]Cluster, error) {
	return get[[]Cluster](ctx, c, "/v1/clusters", Query{Targets: targets}.values())
}

// Machines lists a cluster's controllers and workers.
func (c *Client) Machines(ctx context.Context, cluster string) ([]Machine, error) {
	return get[[]Machine](ctx, c, "/v1/machines", url.Values{"cluster": {cluster}})
}

// Relays lists them in order of name.
func (c *Client) Relays(ctx context.Context) ([]Relay, error) {
	return get[[]Relay](ctx, c, "/v1/relays", nil)
}

// Contacts lists those that are open or open soon, of one site or of all.
func (c *Client) Contacts(ctx context.Context, site string, within time.Duration) ([]Contact, error) {
	return get[[]Contact](ctx, c, "/v1/contacts", url.Values{"site": {site}, "withinSeconds": {strconv.FormatInt(int64(within.Seconds()), 10)}})
}

// Queue lists the links that have a backlog.
func (c *Client) Queue(ctx context.Context) ([]Backlog, error) {
	return get[[]Backlog](ctx, c, "/v1/queue", nil)
}

// Plan returns the contact plan as a file.
func (c *Client) Plan(ctx context.Context) (PlanFile, error) {
	return c.PlanAs(ctx, PlanQuery{})
}

// PlanAs returns some of the contact plan, as a file of some format.
func (c *Client) PlanAs(ctx context.Context, query PlanQuery) (PlanFile, error) {
	return get[PlanFile](ctx, c, "/v1/plan", url.Values{"site": {query.Site}, "format": {cmp.Or(query.Format, "ion")}})
}

// Behind lists the sites that have yet to confirm a change of the plan or the fleet.
func (c *Client) Behind(ctx context.Context) ([]Lag, error) {
	return get[[]Lag](ctx, c, "/v1/plan/behind", nil)
}

// ApplyPlan changes the contact plan.
func (c *Client) ApplyPlan(ctx context.Context, plan NewPlan) (Amendment, error) {
	plan.RequestID = cmp.Or(plan.RequestID, rand.Text())
	return call[Amendment](ctx, c, http.MethodPut, "/v1/contacts", plan)
}

// ApplyFleet replaces the sites, their keys, quotas and labels.
func (c *Client) ApplyFleet(ctx context.Context, fleet NewFleet) (Amendment, error) {
	fleet.RequestID = cmp.Or(fleet.RequestID, rand.Text())
	return call[Amendment](withEndorsement(ctx, fleet), c, http.MethodPut, "/v1/fleet?"+url.Values{"history": {strings.Join(fleet.History, ",")}}.Encode(), fleet)
}

// Caller is who the ground takes this client for.
func (c *Client) Caller(ctx context.Context) (Caller, error) {
	return get[Caller](ctx, c, "/v1/caller", nil)
}

func get[T any](ctx context.Context, c *Client, path string, values url.Values) (T, error) {
	return call[T](ctx, c, http.MethodGet, path+"?"+values.Encode(), nil)
}

func (q Query) values() url.Values {
	values := url.Values{"cluster": q.Targets.Clusters, "label": labelList(q.Targets.Labels)}
	if q.NoForecast {
		values.Set("noForecast", "true")
	}
	if q.App != "" {
		values.Set("app", q.App)
	}
	return values
}

func labelList(labels map[string]string) (list []string) {
	for _, key := range slices.Sorted(maps.Keys(labels)) {
		list = append(list, key+"="+labels[key])
	}
	return list
}

// LabelText writes labels as a selector is typed.
func LabelText(labels map[string]string) string { return strings.Join(labelList(labels), ",") }

func (p Page) values() url.Values {
	return url.Values{"from": {strconv.FormatUint(p.From, 10)}, "limit": {strconv.Itoa(p.Limit)}}
}
