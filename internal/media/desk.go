package media

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"lodestar/internal/disk"
	"lodestar/internal/dtn/custody"
	"lodestar/internal/loop"
	"lodestar/internal/message"
)

// Desk hands notices to and from a running node. Its methods block, and are
// called off the loop.
type Desk struct {
	Loop loop.Loop
	Node *custody.Node
	// KV is the node's.
	KV disk.KV
}

// ErrRefused is wrapped by Inject for notices that the node will not take.
var ErrRefused = errors.New("a notice was refused")

// Inject returns once every notice that the node takes is durable.
func (d Desk) Inject(ctx context.Context, notices [][]byte) error {
	return d.onLoop(ctx, func(done func(error)) {
		var refusal error
		for _, sealed := range notices {
			if err := d.Node.Inject(sealed); err != nil {
				refusal = fmt.Errorf("%w: %w", ErrRefused, err)
			}
		}
		d.KV.Sync(func() { done(refusal) })
	})
}

// Label addresses a file to a site, with the notices of some kinds that wait
// for it. Charters come first, since they may name the keys that sign the rest.
func (d Desk) Label(ctx context.Context, site string, kinds ...message.Kind) (Label, error) {
	label := Label{Site: site}
	err := d.onLoop(ctx, func(done func(error)) {
		sites := d.Node.Charter().Members
		i := slices.IndexFunc(sites, func(s message.Member) bool { return s.Name == site })
		if i < 0 {
			done(fmt.Errorf("the fleet has no site named %q", site))
			return
		}
		label.To, label.ForGround = sites[i].Node, sites[i].Role == message.Ground
		for _, sealed := range d.Node.Carry(label.To) {
			switch notice, _ := message.Reopen(sealed); {
			case !slices.Contains(kinds, notice.Slot.Kind):
			case notice.Slot.Kind == message.KindCharter:
				label.Notices = slices.Insert(label.Notices, 0, sealed)
			default:
				label.Notices = append(label.Notices, sealed)
			}
		}
		done(nil)
	})
	if err != nil {
		return Label{}, err
	}
	return label, nil
}

// ReportsPath is where a controller serves Reports to its site.
const ReportsPath = "/media/v1/reports"

// Reports serves a file with all that a cluster has to tell the ground.
func (d Desk) Reports(ground string) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		label, err := d.Label(r.Context(), ground, message.KindReport, message.KindStock, message.KindLog, message.KindPlea, message.KindAnswer)
		if err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		_ = Write(r.Context(), w, label, nil)
	})
}

func (d Desk) onLoop(ctx context.Context, start func(done func(error))) error {
	result := make(chan error, 1)
	d.Loop.Post(func() { start(func(err error) { result <- err }) })
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}
