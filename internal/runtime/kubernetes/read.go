package kubernetes

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"lodestar/internal/runtime/kube"
	"lodestar/internal/runtime/kubernetes/plan"
)

const (
	parallelReads = 8
	// readWait is the time for one read that nothing should hold up.
	readWait = 5 * time.Second
	// listFrom is how many objects of one kind and namespace are read sooner by a list.
	listFrom = 16
)

// server is a Kubernetes API server, as kube.Client reaches it.
type server interface {
	Namespace() (string, error)
	Version(ctx context.Context, ref kube.Ref) (string, error)
	Get(ctx context.Context, ref kube.Ref) (kube.Object, error)
	List(ctx context.Context, kind kube.Ref, selector string) ([]kube.Object, error)
	Any(ctx context.Context, kind kube.Ref) (bool, error)
	Namespaced(ctx context.Context, kind kube.Ref) (bool, error)
	Definition(ctx context.Context, kind kube.Ref) (kube.Object, error)
	ShowsReady(ctx context.Context, ref kube.Ref) (bool, error)
	Try(ctx context.Context, write kube.Write) (kube.Object, error)
	Write(ctx context.Context, write kube.Write) (kube.Object, error)
}

// read adds answers to a snapshot. It fails only in an outage, or if the inventory cannot be read.
func (c *converger) read(ctx context.Context, reads []plan.Read, live plan.Snapshot) error {
	c.readTogether(ctx, reads, live)
	wanted := map[plan.Query]plan.Read{}
	for _, read := range reads {
		if _, known := live[read.Query]; !known {
			wanted[read.Query] = read
		}
	}
	var mu sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelReads)
	for _, read := range wanted {
		group.Go(func() error {
			answer := c.ask(ctx, read)
			if ctx.Err() != nil {
				return ctx.Err()
			}
			if read.Ref == c.desired.InventoryRef() && answer.Err != nil && !errors.Is(answer.Err, kube.ErrNotFound) {
				return answer.Err
			}
			answer.Err = c.unlessOutage(ctx, answer.Err)
			if interrupts(answer.Err) {
				return answer.Err
			}
			mu.Lock()
			defer mu.Unlock()
			live[read.Query] = answer
			return nil
		})
	}
	return group.Wait()
}

// readTogether answers what it can by listing the app's objects. The rest are absent, or someone else's.
func (c *converger) readTogether(ctx context.Context, reads []plan.Read, live plan.Snapshot) {
	kinds := map[kube.Ref]map[plan.Query]bool{}
	for _, read := range reads {
		kind := read.Ref
		kind.Name = ""
		if read.Question == plan.Get {
			if kinds[kind] == nil {
				kinds[kind] = map[plan.Query]bool{}
			}
			kinds[kind][read.Query] = true
		}
	}
	limited, cancel := context.WithTimeout(ctx, readWait)
	defer cancel()
	for kind, queries := range kinds {
		if len(queries) < listFrom {
			continue
		}
		objects, _ := c.server.List(limited, kind, plan.OwnerLabel+"="+c.desired.App) // they are then read one by one
		for _, object := range objects {
			if query := (plan.Query{Question: plan.Get, Ref: object.Ref()}); queries[query] {
				live[query] = plan.Answer{Object: object}
			}
		}
	}
}

func (c *converger) ask(ctx context.Context, read plan.Read) (a plan.Answer) {
	// A list may be long, and a dry run waits for webhooks.
	quick, cancel := context.WithTimeout(ctx, readWait)
	defer cancel()
	switch read.Question {
	case plan.Get:
		a.Object, a.Err = c.server.Get(quick, read.Ref)
	case plan.List:
		a.Items, a.Err = c.server.List(ctx, read.Ref, read.Detail)
	case plan.Any:
		a.Yes, a.Err = c.server.Any(quick, read.Ref)
	case plan.Namespaced:
		a.Yes, a.Err = c.server.Namespaced(quick, read.Ref)
	case plan.Define:
		a.Object, a.Err = c.server.Definition(quick, read.Ref)
	case plan.ShowsReady:
		a.Yes, a.Err = c.server.ShowsReady(quick, read.Ref)
	case plan.Try:
		a.Object, a.Err = c.server.Try(ctx, read.Write)
	}
	return a
}

// probe reads the inventory's resourceVersion.
func (c *converger) probe(ctx context.Context) (string, error) {
	limited, cancel := context.WithTimeout(ctx, readWait)
	defer cancel()
	return c.server.Version(limited, c.desired.InventoryRef())
}

// unlessOutage makes a request that ran out of time the release's fault, if the inventory can be read: a release
// can keep its own objects from being read, as with a conversion webhook that never answers. A prompt
// refusal is the server's own, even if it answers some other requests.
func (c *converger) unlessOutage(ctx context.Context, err error) error {
	if !errors.Is(err, context.DeadlineExceeded) {
		return err
	}
	if _, silence := c.probe(ctx); silence != nil {
		return fmt.Errorf("%w: %w", kube.ErrUnavailable, context.DeadlineExceeded)
	}
	return kube.NotYet(errors.New("the Kubernetes API did not answer in time, though it answers for other objects"))
}
