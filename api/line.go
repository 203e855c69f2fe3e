package api

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"time"

	"lodestar/internal/content/digest"
	"lodestar/internal/content/upload"
	"lodestar/internal/platform/wait"
)

const (
	// ReplicaHeader names, in an answer, the replica that gave it. In a request it
	// names the one that must, to which any other passes it on.
	ReplicaHeader = "Lodestar-Replica"
	// BodyHeader stands for a request's body that was sent in parts, as "ID SIZE".
	BodyHeader = "Lodestar-Body"
)

// Parts says how much of a body a replica has been sent.
type Parts struct {
	Size int64 `json:"size"`
}

const (
	// largeBody is the size above which a body goes in parts.
	largeBody = 128 << 10
	// requestLimit ends a request to a replica that has frozen behind a live proxy.
	requestLimit = 5 * time.Minute
)

// line leads to one replica, whatever proxy lies between, for requests that
// build on each other.
type line struct {
	client *Client
	route
	// moved is called when bytes have arrived there.
	moved func()
}

// steadily repeats an attempt for as long as any replica makes progress. It
// begins with a given route, so that a repeated command finds its own bytes.
func (c *Client) steadily(ctx context.Context, first int, attempt func(line) error) error {
	for moved, tried := time.Now(), 0; ; first = int(c.preferred.Load()) + 1 {
		found, err := c.find(ctx, first)
		if err != nil {
			return err
		}
		began := time.Now()
		movedHere, pauses := began, backoff(0)
		for {
			err := attempt(line{client: c, route: found, moved: func() { moved, movedHere, tried = time.Now(), time.Now(), 0 }})
			if err == nil {
				c.proven.Store(&proven{first, found, time.Now()})
			}
			if KindOf(err) != Unavailable {
				return err
			}
			overloaded := askedPause(err) > 0
			if overloaded && time.Since(moved) > c.patience {
				return err
			}
			if !wait.For(ctx, pauses.after(err)) {
				return ctx.Err()
			}
			// Another replica would need every byte again, so this one gets as long as it has had.
			if overloaded || time.Since(movedHere) < min(max(movedHere.Sub(began), time.Second), c.patience/2) {
				continue
			}
			tried++
			if tried >= len(c.routes) && time.Since(moved) > c.patience {
				return err
			}
			break
		}
	}
}

// proven is the route on which an attempt last succeeded, and the one that it was to begin with.
type proven struct {
	first int
	found route
	at    time.Time
}

// answered is the replica that last gave an answer.
type answered struct {
	route
	at time.Time
}

func (a *answered) isBy(r route) bool {
	return r.url == a.url && (r.replica == "" || r.replica == a.replica)
}

// pinnedBy is the route to the replica that gave an answer.
func (r route) pinnedBy(response *http.Response) route {
	if named := response.Header.Get(ReplicaHeader); named != "" {
		r.replica, r.takesParts = named, true
	}
	return r
}

// find probes the routes, unless one has only just proved to work. Each probe costs the ground a round trip between its replicas.
func (c *Client) find(ctx context.Context, first int) (route, error) {
	if last := c.proven.Swap(nil); last != nil && last.first == first && time.Since(last.at) < hedgeAfter/2 {
		return last.found, nil
	}
	if last := c.answered.Load(); last != nil && last.isBy(c.routes[first%len(c.routes)]) && time.Since(last.at) < hedgeAfter/2 {
		c.preferred.Store(int32(first % len(c.routes)))
		return last.route, nil
	}
	return hedgeFrom(ctx, c, first, c.probe)
}

// probe finds which replica a route leads to, if that one works.
func (c *Client) probe(ctx context.Context, to route) (route, error) {
	response, err := c.open(ctx, to, http.MethodGet, "/v1/caller", nil)
	if err != nil {
		return to, err
	}
	return to.pinnedBy(response), response.Body.Close()
}

// Do turns every failure into an Error before the uploader sees it.
func (l line) Do(request *http.Request) (*http.Response, error) {
	ctx, cancel := context.WithTimeout(request.Context(), requestLimit)
	response, err := l.client.do(l.route, request.WithContext(ctx))
	if err != nil {
		cancel()
		return nil, err
	}
	response.Body = closing{response.Body, cancel}
	return response, nil
}

type closing struct {
	io.ReadCloser
	then func()
}

func (c closing) Close() error {
	defer c.then()
	return c.ReadCloser.Close()
}

// parted sends a large body ahead of its request, in parts that pass any proxy,
// and that a broken connection does not lose.
type parted struct{ line }

func (p parted) Do(request *http.Request) (*http.Response, error) {
	if request.ContentLength <= largeBody || !p.takesParts {
		return p.line.Do(request)
	}
	body, err := io.ReadAll(request.Body)
	if err != nil {
		return nil, err
	}
	if err := p.sendAhead(request, digest.Of(body).String(), io.NewSectionReader(bytes.NewReader(body), 0, int64(len(body)))); err != nil {
		return nil, err
	}
	return p.line.Do(request)
}

// sendAhead puts the name id in the place of a request's body, once the replica has all of that.
func (p parted) sendAhead(request *http.Request, id string, body *io.SectionReader) error {
	size := body.Size()
	var window upload.Window
	for held := int64(0); held < size; {
		part, began := make([]byte, min(size-held, window.Size(), upload.MaxBody)), time.Now()
		if _, err := io.ReadFull(io.NewSectionReader(body, held, size), part); err != nil {
			return err
		}
		put, err := http.NewRequestWithContext(request.Context(), http.MethodPut, fmt.Sprintf("%s/v1/parts/%s?offset=%d", p.url, id, held), bytes.NewReader(part))
		if err != nil {
			return err
		}
		parts, err := answerTo[Parts](p.line, put)
		if err != nil {
			return err
		}
		window.Note(int64(len(part)), time.Since(began))
		if parts.Size == held+int64(len(part)) {
			p.moved()
		}
		held = parts.Size
	}
	request.Body, request.GetBody, request.ContentLength = http.NoBody, nil, 0
	request.Header.Set(BodyHeader, fmt.Sprint(id, " ", size))
	return nil
}
