package kubernetes

import (
	"crypto/tls"
	"net"
	"testing"

	"lodestar/internal/platform/knownbug"
)

func TestKnownBugByDefaultTheRegistrySpeaksTLS(t *testing.T) {
	r := &Runtime{}
	r.config.Registry.Host = "127.0.0.1"
	listener := must(r.listen())
	defer listener.Close()
	client := must(net.Dial("tcp", listener.Addr().String()))
	defer client.Close()
	accepted := must(listener.Accept())
	defer accepted.Close()
	_, secure := accepted.(*tls.Conn)
	knownbug.ShowsIf(t, !secure, "it is plain")
}
