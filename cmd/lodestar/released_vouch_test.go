package main

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lodestar/api"
	"lodestar/internal/content/release"
)

// loseTwoDisks leaves replica 0 of an unraised ground running this program, with a second admin's token.
func loseTwoDisks(t *testing.T) (in *installation, token string) {
	in, _, _ = newInstallationOf(t, releasedProgram(t))
	in.program = must(os.Executable())
	in.install(three("ground")...)
	token = ask[struct{ Token string }](in, "token", "create", "ada", "--role", "admin").Token
	in.ledgersAgree()
	for _, replica := range three("ground") {
		in.running[replica].interrupt().exits(0)
	}
	for _, replica := range three("ground")[1:] {
		must(0, release.Remove(in.node(replica).Data))
	}
	in.start("ground/0")
	return in, token
}

func (in *installation) vouchUntil(said string) {
	in.t.Helper()
	eventually(in.t, said, func() bool {
		vouch := start(in.t, environment(in.out), "replicas", "vouch")
		<-vouch.Done
		return strings.Contains(vouch.printed(), said)
	})
}

func TestOneSurvivorIsNotVouchedForBesideReplicasThatWouldSuspendNothing(t *testing.T) {
	t.Parallel()
	in, _ := loseTwoDisks(t)
	in.program = releasedProgram(t)
	in.start("ground/1")
	in.running["ground/1"].awaitListening(in.node("ground/1"))
	in.vouchUntil("runs an older program")
	in.running["ground/1"].interrupt().exits(0)
	in.program = must(os.Executable())
	in.start("ground/1")
	in.vouchUntil("tokens are suspended")
}

func TestAReplicaThatJoinsOnTheReleasedProgramRefusesSuspendedTokens(t *testing.T) {
	t.Parallel()
	in, token := loseTwoDisks(t)
	in.start("ground/1")
	in.vouchUntil("tokens are suspended")
	s := &station{t: t, env: environment(in.out)}
	eventually(t, "both to apply the vouching", func() bool {
		replicas, _ := s.client().Replicas(t.Context())
		return len(replicas) == 3 && replicas[0].Epoch > 1 && replicas[1].Epoch > 1
	})
	in.program = releasedProgram(t)
	in.install("ground/2")
	joined := s.with("LODESTAR_ADDR=" + strings.Split(s.variable("LODESTAR_ADDR"), ",")[2])
	// A replica with an empty ledger would refuse every token.
	eventually(t, "it to take the token that vouched", func() bool {
		_, err := joined.client().Caller(t.Context())
		return err == nil
	})
	client := joined.with("LODESTAR_TOKEN=" + token).client()
	var err error
	eventually(t, "its verdict", func() bool {
		_, err = client.Caller(t.Context())
		return api.KindOf(err) != api.Unavailable
	})
	if api.KindOf(err) != api.Unauthenticated {
		t.Errorf("a token that the other two have suspended got %v", err)
	}
}

func TestAnEmptiedReplicaOnTheReleasedProgramIsNotAskedToVouch(t *testing.T) {
	t.Parallel()
	in, _ := loseTwoDisks(t)
	in.program = releasedProgram(t)
	in.start("ground/1")
	s := &station{t: t, env: environment(in.out)}
	eventually(t, "the two to meet", func() bool {
		replicas, _ := s.client().Replicas(t.Context())
		return len(replicas) == 3 && slices.Equal(replicas[1].WaitingFor, []int{2})
	})
	// A survivor that is starting meets its peers before it answers operators.
	s.run("replicas vouch --addr "+strings.Join(strings.Split(s.variable("LODESTAR_ADDR"), ",")[1:], ","), 3, "would suspend no token")
}

func TestABalancerCannotHandAVouchingToTheReleasedProgram(t *testing.T) {
	t.Parallel()
	in, _ := loseTwoDisks(t)
	in.program = releasedProgram(t)
	in.start("ground/1")
	s := &station{t: t, env: environment(in.out)}
	eventually(t, "the two to meet", func() bool {
		replicas, _ := s.client().Replicas(t.Context())
		return len(replicas) == 3 && replicas[0].Phase == "waiting" && slices.Equal(replicas[1].WaitingFor, []int{2})
	})
	addresses, authority := strings.Split(s.variable("LODESTAR_ADDR"), ","), x509.NewCertPool()
	authority.AppendCertsFromPEM(must(os.ReadFile(s.variable("LODESTAR_CACERT"))))
	balancer := httptest.NewTLSServer(&httputil.ReverseProxy{
		Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: authority}, DisableKeepAlives: true},
		Rewrite: func(r *httputil.ProxyRequest) {
			if r.SetURL(must(url.Parse(addresses[0]))); r.In.URL.Path == "/v1/vouch" {
				r.SetURL(must(url.Parse(addresses[1])))
			}
		},
	})
	defer balancer.Close()
	certificate := filepath.Join(t.TempDir(), "balancer.pem")
	write(t, certificate, string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: balancer.Certificate().Raw})))
	s.with("LODESTAR_ADDR="+balancer.URL).with("LODESTAR_CACERT="+certificate).run("replicas vouch", 3, "did not reach replica 0")
}

func TestAGroundOnTheReleasedProgramIsVouchedForAndSaysThatNoTokenIsSuspended(t *testing.T) {
	t.Parallel()
	in, _, _ := newInstallationOf(t, releasedProgram(t))
	in.install(three("ground")...)
	ask[struct{ Token string }](in, "token", "create", "ada", "--role", "admin")
	for _, replica := range three("ground") {
		in.running[replica].interrupt().exits(0)
	}
	in.start("ground/0")
	in.start("ground/1")
	in.vouchUntil("No token is suspended")
}
