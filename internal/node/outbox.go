package node

import (
	"context"
	"io"
	"net/http"
	"os"
	"slices"
	"sync"

	"lodestar/internal/cluster"
	"lodestar/internal/cluster/outbox"
	"lodestar/internal/content/depot"
	"lodestar/internal/content/depot/ondisk"
	"lodestar/internal/content/digest"
	"lodestar/internal/content/media"
	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/loop"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/protocol/wire"
)

// cratesPath is where a controller serves its crates to its site.
const cratesPath = "/outbox"

// crateDepot is a node's depot for crates, which is opened at its first use.
type crateDepot struct {
	config ondisk.Config
	own    *ondisk.Depot

	mu      sync.Mutex
	opened  *ondisk.Crates
	handler http.Handler
}

func (p *process) newCrateDepot(own *ondisk.Depot) *crateDepot {
	c := &crateDepot{config: p.depotConfig(), own: own}
	c.config.Dir, c.config.URL = p.dataPath("outbox"), func(peer lan.Peer) string {
		if url := p.contentURL(peer); url != "" && !peer.Machine {
			return url + cratesPath
		}
		return ""
	}
	p.closeLater(c)
	return c
}

func (c *crateDepot) open() (_ *ondisk.Crates, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.opened != nil {
		return c.opened, nil
	}
	if err := os.MkdirAll(c.config.Dir, 0o700); err != nil {
		return nil, err
	}
	if c.opened, err = ondisk.OpenCrates(c.config, c.own); err == nil {
		c.handler = http.StripPrefix(cratesPath, c.opened.Handler())
	}
	return c.opened, err
}

func (c *crateDepot) store() outbox.Store {
	_, absent := os.Stat(c.config.Dir)
	return outbox.Store{Exists: absent == nil, Open: func() (depot.Crates, error) { return c.open() }}
}

func (c *crateDepot) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if _, err := c.open(); err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	c.handler.ServeHTTP(w, r)
}

func (c *crateDepot) Close() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.opened == nil {
		return nil
	}
	return c.opened.Close()
}

// exportCrates answers with carried media for the ground, if this controller has crates that are not home.
func (p *process) exportCrates(controller *cluster.Controller, crates *crateDepot) http.HandlerFunc {
	write := func(ctx context.Context, w io.Writer, ids []digest.Sum, leaderless bool) error {
		store, err := crates.open()
		if err != nil {
			return err
		}
		label, err := media.Gather(ctx, p.siteClient(), p.ReplicaURLs(), spec.GroundName)
		label.Releases = ids
		if err != nil {
			return err
		}
		if leaderless { // no node is active, to post it
			bill := message.Notice{Slot: message.Slot{Kind: message.KindWaybill, From: p.secrets.Site.Node, To: label.To, Key: message.ByHand}, Body: wire.Encode(message.Waybill{Carried: ids})}
			label.Notices = slices.Insert(label.Notices, 0, message.Sign(bill, p.ring))
		}
		if err := label.Encrypt(func(name string, secret []byte) ([]byte, error) { return p.ring.Seal(label.To, name, secret) }); err != nil {
			return err
		}
		return store.Load(ctx, w, label)
	}
	return func(w http.ResponseWriter, r *http.Request) {
		list, leaderless := controller.Carry, r.URL.RawQuery == media.Leaderless
		if leaderless {
			list = controller.NotHome
		}
		type cargo struct {
			ids     []digest.Sum
			leftOut string
		}
		found, err := loop.Ask(r.Context(), p.loop, func(done func(cargo, error)) { done(cargo{list(), controller.LeftOut()}, nil) })
		ids := found.ids
		w.Header().Set(media.LeftOutHeader, found.leftOut)
		if err == nil && len(ids) == 0 {
			w.WriteHeader(http.StatusNoContent)
			return
		}
		if err == nil {
			err = write(r.Context(), w, ids, leaderless)
		}
		if err != nil { // the client checks what it gets, and so notices a file that stops short
			p.log.Warn("an export of the outboxes failed", "error", err)
			http.Error(w, err.Error(), http.StatusInternalServerError)
		}
	}
}
