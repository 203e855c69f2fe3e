// Package kubetest runs a real Kubernetes control plane on loopback. It has no
// nodes, so it plays the kubelet: it pulls each pod's image and writes its status.
package kubetest

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"io"
	mathrand "math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"lodestar/internal/platform/procs"
	"lodestar/internal/platform/tooltest"
	"lodestar/internal/platform/wait"
	"lodestar/internal/runtime/kube"
)

const (
	patience = 3 * time.Minute
	// Broken is the argument with which a pod's first container crashes.
	Broken = "broken"
	// Endless is the one with which it runs on, even in a Job.
	Endless = "endless"
	// LastWords are what it then says.
	LastWords = "panic: out of luck"
)

// Run runs a program until it ends, and kills it when ctx does.
type Run func(ctx context.Context, output *os.File, argv ...string) error

// Exec is the usual Run.
func Exec(ctx context.Context, output *os.File, argv ...string) error {
	cmd := exec.CommandContext(ctx, argv[0], argv[1:]...)
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = output, output, &syscall.SysProcAttr{}
	if err := procs.StartTethered(cmd.SysProcAttr, cmd.Start); err != nil {
		return err
	}
	return cmd.Wait()
}

// Cluster lasts as long as its test.
type Cluster struct {
	Kubeconfig string
	// Certificate and Key are the API server's, which are good for Host.
	Host, Certificate, Key string

	t                  testing.TB
	run                Run
	dir, server, token string
	skopeo             string
	http               *http.Client
	ports              atomic.Int32
	mu                 struct {
		sync.Mutex
		ran []kube.Object
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// Start starts etcd, kube-apiserver and kube-controller-manager.
func Start(t testing.TB, run Run) *Cluster {
	t.Helper()
	etcd, apiserver, manager := tooltest.Path(t, "etcd"), tooltest.Path(t, "kube-apiserver"), tooltest.Path(t, "kube-controller-manager")
	c := &Cluster{t: t, run: run, dir: t.TempDir(), token: rand.Text(), skopeo: tooltest.Path(t, "skopeo")}
	// An address of its own leaves the ports free.
	c.Host = fmt.Sprintf("127.%d.%d.%d", 1+mathrand.N(254), mathrand.N(256), 1+mathrand.N(254))
	c.server, c.Certificate, c.Key = "https://"+c.Host+":6443", filepath.Join(c.dir, "apiserver.crt"), filepath.Join(c.dir, "apiserver.key")
	c.Kubeconfig = c.write("kubeconfig", fmt.Sprintf(`apiVersion: v1
kind: Config
current-context: test
contexts: [{name: test, context: {cluster: test, user: test}}]
clusters: [{name: test, cluster: {server: %q, certificate-authority: apiserver.crt}}]
users: [{name: test, user: {token: %s}}]
`, c.server, c.token))
	signer := x509.MarshalPKCS1PrivateKey(must(rsa.GenerateKey(rand.Reader, 2048)))
	key := c.write("accounts.key", string(pem.EncodeToMemory(&pem.Block{Type: "RSA PRIVATE KEY", Bytes: signer})))
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	serve := func(argv ...string) {
		log := must(os.Create(filepath.Join(c.dir, filepath.Base(argv[0])+".log")))
		running.Go(func() {
			defer log.Close()
			if err := run(t.Context(), log, argv...); t.Context().Err() == nil {
				text := must(os.ReadFile(log.Name()))
				t.Errorf("%s ended: %v\n%s", argv[0], err, text[max(0, len(text)-2000):])
			}
		})
	}
	store, peers := "http://"+c.Host+":2379", "http://"+c.Host+":2380"
	serve(etcd, "--data-dir="+filepath.Join(c.dir, "etcd"), "--unsafe-no-fsync", "--listen-client-urls="+store, "--advertise-client-urls="+store,
		"--listen-peer-urls="+peers, "--initial-advertise-peer-urls="+peers, "--initial-cluster=default="+peers)
	// The API server ends if its store is slow to start.
	direct := &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
	c.Await("etcd", func() bool {
		response, err := direct.Do(must(http.NewRequestWithContext(t.Context(), http.MethodGet, store+"/health", nil)))
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	})
	serve(apiserver, "--etcd-servers="+store, "--bind-address="+c.Host, "--advertise-address="+c.Host, "--cert-dir="+c.dir,
		"--token-auth-file="+c.write("tokens", c.token+",test,test,system:masters\n"), "--authorization-mode=RBAC", "--endpoint-reconciler-type=none",
		"--service-account-issuer=test", "--service-account-key-file="+key, "--service-account-signing-key-file="+key,
		"--service-cluster-ip-range=10.96.0.0/24", "--allow-privileged", "--disable-admission-plugins=ServiceAccount")
	c.Await("the API server", func() bool {
		trusted := x509.NewCertPool()
		certificate, _ := os.ReadFile(c.Certificate) // it is not there at first
		trusted.AppendCertsFromPEM(certificate)
		c.http = &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: trusted}, IdleConnTimeout: time.Second}}
		return c.Send(http.MethodGet, "/readyz", nil) != nil && c.Get("/api/v1/namespaces/default") != nil
	})
	serve(manager, "--kubeconfig="+c.Kubeconfig, "--secure-port=0", "--leader-elect=false",
		"--controllers=deployment,replicaset,replicationcontroller,statefulset,daemonset,job,ttl-after-finished,garbagecollector,pvc-protection")
	running.Go(c.playKubelet)
	return c
}

// Address is a free one beside the API server's.
func (c *Cluster) Address() string { return fmt.Sprint(c.Host, ":", 5000+c.ports.Add(1)) }

func (c *Cluster) write(name, text string) string {
	must(0, os.WriteFile(filepath.Join(c.dir, name), []byte(text), 0o600))
	return filepath.Join(c.dir, name)
}

// Await fails the test if a condition does not come to hold.
func (c *Cluster) Await(what string, condition func() bool) {
	c.t.Helper()
	for began := time.Now(); !condition(); time.Sleep(50 * time.Millisecond) {
		if time.Since(began) > patience || c.t.Failed() {
			c.t.Fatalf("gave up waiting for %s", what)
		}
	}
}

// Send makes a request, with a merge patch if it is a PATCH. The answer is nil if it failed.
func (c *Cluster) Send(method, path string, body kube.Object) kube.Object {
	request := must(http.NewRequestWithContext(c.t.Context(), method, c.server+path, bytes.NewReader(must(json.Marshal(body)))))
	request.Header = http.Header{"Authorization": {"Bearer " + c.token}, "Content-Type": {"application/json"}}
	if method == http.MethodPatch {
		request.Header.Set("Content-Type", "application/merge-patch+json")
	}
	response, err := c.http.Do(request)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode >= http.StatusMultipleChoices {
		return nil
	}
	answer := kube.Object{}
	_ = json.Unmarshal(data, &answer) // not every answer is an object
	return answer
}

// Get returns the object at a path, or nil.
func (c *Cluster) Get(path string) kube.Object { return c.Send(http.MethodGet, path, nil) }

// Pods lists the pods of every namespace.
func (c *Cluster) Pods() []kube.Object { return c.Get("/api/v1/pods").List("items") }

// Pull pulls an image with skopeo, which checks every digest. Only loopback is asked.
func (c *Cluster) Pull(reference string) error {
	if !strings.HasPrefix(reference, "127.") {
		return fmt.Errorf("%s is out of reach", reference)
	}
	dir := must(os.MkdirTemp(c.dir, "pull"))
	log := must(os.Create(dir + ".log"))
	defer log.Close()
	// Every skopeo on a machine would queue for one cache file, and sync it while it holds the lock.
	// One that counts as rootless, and has no folder for that file, keeps its cache in memory.
	uncached := []string{"/usr/bin/env", "_CONTAINERS_ROOTLESS_UID=1", "XDG_DATA_HOME=" + os.DevNull, c.skopeo}
	if err := c.run(c.t.Context(), log, append(uncached, "--insecure-policy", "copy", "-q", "--src-tls-verify=false", "docker://"+reference, "dir:"+dir)...); err != nil {
		return fmt.Errorf("%w: %s", err, must(os.ReadFile(log.Name())))
	}
	return nil
}

// playKubelet gives each namespace a kubelet, so that tests that share a cluster do not wait for each other's pulls.
func (c *Cluster) playKubelet() {
	var kubelets sync.WaitGroup
	defer kubelets.Wait()
	for served := map[string]bool{}; wait.For(c.t.Context(), kubeletPoll); {
		for _, pod := range c.Pods() {
			if namespace := pod.Ref().Namespace; !served[namespace] {
				served[namespace] = true
				kubelets.Go(func() { c.runPods("/api/v1/namespaces/" + namespace + "/pods") })
			}
		}
	}
}

const kubeletPoll = 200 * time.Millisecond

func (c *Cluster) runPods(path string) {
	for wait.For(c.t.Context(), kubeletPoll) {
		for _, pod := range c.Get(path).List("items") {
			if len(pod.List("status", "containerStatuses")) == 0 {
				status := c.runPod(pod)
				c.noteRun(pod)
				// During the pull, a StatefulSet may have made another pod of that name.
				same := kube.Object{"resourceVersion": pod.Text("metadata", "resourceVersion")}
				c.Send(http.MethodPatch, path+"/"+pod.Ref().Name+"/status", kube.Object{"metadata": same, "status": status})
			}
		}
	}
}

func (c *Cluster) noteRun(pod kube.Object) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !slices.ContainsFunc(c.mu.ran, func(other kube.Object) bool { return other.Text("metadata", "uid") == pod.Text("metadata", "uid") }) {
		c.mu.ran = append(c.mu.ran, pod)
	}
}

// Ran lists, in order, the first containers of all the pods that have started in a namespace.
func (c *Cluster) Ran(namespace string) (containers []string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, pod := range c.mu.ran {
		if pod.Ref().Namespace == namespace {
			containers = append(containers, pod.List("spec", "containers")[0].Text("name"))
		}
	}
	return containers
}

func (c *Cluster) runPod(pod kube.Object) kube.Object {
	container := pod.List("spec", "containers")[0]
	phase, ready, state := "Running", "False", kube.Object{}
	switch err := c.Pull(container.Text("image")); {
	case err != nil:
		phase, state["waiting"] = "Pending", kube.Object{"reason": "ErrImagePull", "message": err.Error()}
	case strings.Contains(fmt.Sprint(container["args"]), Broken):
		state["terminated"] = kube.Object{"exitCode": 2, "reason": "Error", "message": LastWords}
		if pod.Text("spec", "restartPolicy") == "Never" {
			phase = "Failed"
		}
	case pod.Text("spec", "restartPolicy") != "Always" && !strings.Contains(fmt.Sprint(container["args"]), Endless):
		phase, state["terminated"] = "Succeeded", kube.Object{"exitCode": 0}
	default:
		ready, state["running"] = "True", kube.Object{}
	}
	return kube.Object{
		"phase": phase, "conditions": []any{kube.Object{"type": "Ready", "status": ready}},
		"containerStatuses": []any{kube.Object{"name": container["name"], "ready": ready == "True", "state": state}},
	}
}
