package standin

import (
	"bufio"
	"context"
	"crypto/rand"
	"fmt"
	"net"
	"slices"
	"time"

	"lodestar/api"
	"lodestar/internal/platform/wait"
	"lodestar/internal/protocol/spec"
)

// trial is how long a real instance must stay up before it counts.
const trial = time.Second

// script is the program of a release. It tells the witness where and as what it has started, and then idles.
// Its mark names the release without relying on Lodestar.
func script(witness spec.Address, mark string) []byte {
	filler := make([]byte, releaseBytes)
	rand.Read(filler)
	const text = `#!/bin/bash
until echo "$LODESTAR_APP $LODESTAR_CLUSTER $LODESTAR_GENERATION %s" >/dev/tcp/%s/%d; do sleep 1; done
exec sleep infinity
# %x
`
	return fmt.Appendf(nil, text, mark, witness.Host, witness.Port, filler)
}

// witness hears what scripts say, until the listener is closed.
func witness(listener net.Listener, truth *truth) {
	for {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		go func() {
			defer conn.Close()
			var p pair
			var generation uint64
			var mark string
			if _, err := fmt.Fscanln(bufio.NewReader(conn), &p.app, &p.cluster, &generation, &mark); err == nil {
				truth.started(p, generation, mark)
			}
		}()
	}
}

// awaitSites returns once every site in contact has reported all its machines up.
func (r *run) awaitSites(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, r.Patience)
	defer cancel()
	for {
		clusters, err := r.client.Clusters(ctx, openSites)
		if err != nil {
			return fmt.Errorf("waiting for the sites: %w", err)
		}
		clusters = slices.DeleteFunc(clusters, func(c api.Cluster) bool { return c.Observed != nil && c.MachinesDown == 0 })
		if len(clusters) == 0 {
			return nil
		}
		if !wait.For(ctx, time.Second) {
			return fmt.Errorf("%d sites have not reported all their machines up, such as %s", len(clusters), clusters[0].Name)
		}
	}
}
