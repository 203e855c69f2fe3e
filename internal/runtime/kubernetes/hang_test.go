package kubernetes

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"path/filepath"
	"sync/atomic"
	"testing"

	"lodestar/internal/cluster/agent"
	it "lodestar/internal/content/image/imagetest"
	"lodestar/internal/runtime/kube"
)

// The deadline runs until a look is over, so its waits for a server that hangs must not follow each other.
func TestAServerThatHangsIsWaitedForOnce(t *testing.T) {
	server := must(new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0"))
	defer server.Close()
	var calls atomic.Int32
	go func() { // it says nothing to the first caller, and hangs up once there is another
		var first net.Conn
		for {
			conn, err := server.Accept()
			if err != nil {
				return
			}
			if calls.Add(1) == 1 {
				first = conn
			} else {
				_, _ = first.Close(), conn.Close()
			}
		}
	}()
	config := fmt.Appendf(nil, `{current-context: a, contexts: [{name: a, context: {cluster: a, user: a}}], users: [{name: a, user: {token: a}}],
  clusters: [{name: a, cluster: {server: 'https://%v'}}]}`, server.Addr())
	client := kube.NewClient(filepath.Join(it.Files{"config": config}.Write(t.TempDir()), "config"))
	in := newInstance(&Runtime{client: client}, agent.Instance{App: "web"}, io.Discard)
	in.followed = []*followed{{Ref: kube.Ref{APIVersion: "apps/v1", Kind: "Deployment", Namespace: "default", Name: "web"}}}
	_, err := in.look(t.Context(), t.Context())
	if !errors.Is(err, kube.ErrUnavailable) || errors.Is(err, context.DeadlineExceeded) || calls.Load() != 2 {
		t.Errorf("after %d calls: %v", calls.Load(), err)
	}
}
