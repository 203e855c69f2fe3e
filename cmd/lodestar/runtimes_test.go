package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	oci "github.com/opencontainers/image-spec/specs-go/v1"

	"lodestar/internal/content/image/imagetest"
	"lodestar/internal/lab/family"
	"lodestar/internal/platform/tooltest"
	"lodestar/internal/runtime/kube/kubetest"
)

// operator runs commands against a lab that is up.
type operator struct {
	t   *testing.T
	dir string
	app string
}

func operateLab(t *testing.T, app string, env []string, flags ...string) operator {
	return operateLabOf(t, must(os.Executable()), app, env, flags...)
}

// withoutRaceDetector builds the program for a test that ships a real one, which
// would otherwise take minutes to code and decode.
func withoutRaceDetector(t *testing.T) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "lodestar")
	compiler := launch(t, []string{tooltest.Path(t, "go")}, nil, "build", "-buildvcs=false", "-o", path)
	<-compiler.Done // with a cold cache and two cores, this outlasts the usual patience
	compiler.exits(0)
	return path
}

func operateLabOf(t *testing.T, program, app string, env []string, flags ...string) operator {
	o := operator{t: t, dir: t.TempDir(), app: app}
	lab := launch(t, []string{program}, env, append([]string{"lab", "up", faults, "--speed", "100", "--dir", o.dir}, flags...)...)
	eventually(t, "the env file", func() bool { return exists(filepath.Join(o.dir, "env")) || lab.Gone() })
	return o
}

func (o operator) run(status int, args ...string) string {
	o.t.Helper()
	return start(o.t, environment(o.dir), args...).exits(status)
}

func (o operator) says(status int, want string, args ...string) {
	o.t.Helper()
	if got := o.run(status, args...); !strings.Contains(got, want) {
		o.t.Fatalf("%v printed no %q:\n%s", args, want, got)
	}
}

// logs waits until the app's log has a text. An agent that has just restarted may not be in reach yet.
func (o operator) logs(want string) {
	o.t.Helper()
	eventually(o.t, want, func() bool {
		c := start(o.t, environment(o.dir), "logs", o.app, "--cluster", "mars", "--wait")
		<-c.Done
		return c.Status == 0 && strings.Contains(c.printed(), want)
	})
}

// lastWords waits for a failure's log, which travels apart from its report.
func (o operator) lastWords(want string) {
	o.t.Helper()
	shows(o.t, environment(o.dir), []string{"explain", o.app}, want)
}

// settles runs a command that makes a generation, and waits for its outcome.
func (o operator) settles(generation, status int, args ...string) {
	o.t.Helper()
	o.run(0, append(args, "--cluster", "mars")...)
	o.run(status, "wait", o.app, "--generation", fmt.Sprint(generation))
}

// file writes an app's file, and its artifact beside it.
func (o operator) file(files imagetest.Files, spec string) string {
	return write(o.t, filepath.Join(files.Write(o.t.TempDir()), "app.yaml"), fmt.Sprintf("metadata: {name: %s}\nspec: {%s}\n", o.app, spec))
}

// restartAgents kills the agents, and not what they run.
func (o operator) restartAgents() { o.restartAgentsAs(must(os.Executable())) }

func (o operator) restartAgentsAs(program string) {
	var nodes []struct {
		Target string
		PID    int
		Argv   []string
	}
	must(0, json.Unmarshal(must(os.ReadFile(filepath.Join(o.dir, "nodes.json"))), &nodes))
	defer func() { write(o.t, filepath.Join(o.dir, "nodes.json"), string(must(json.Marshal(nodes)))) }() // for the next restart
	for i, node := range nodes {
		if strings.Contains(node.Target, "/machine/") {
			family.Signal(syscall.SIGKILL, node.PID)
			eventually(o.t, "the agent's end", func() bool { return !alive(node.PID) })
			nodes[i].PID = launch(o.t, []string{program}, nil, node.Argv[1:]...).PID
		}
	}
}

func (o operator) find(pattern string) []string {
	return must(filepath.Glob(filepath.Join(o.dir, "nodes/cluster/mars/machine/*/data/apps", pattern)))
}

func fetch(url string) string {
	response, err := http.Get(url)
	if err != nil {
		return ""
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body) // the caller compares it
	return string(text)
}

func TestAContainersWholeLife(t *testing.T) {
	t.Parallel()
	shell := imagetest.Shell(t)
	o := operateLabOf(t, withoutRaceDetector(t), "web", []string{"TOKEN=of-the-agent"})
	const serve = `echo "$(cat /version) $(id -u) $GREETING $KEY$TOKEN $LODESTAR_INSTANCE" >/tmp/index.html
echo $PORT >$LODESTAR_DATA/port; echo serving; trap exit TERM; httpd -f -p 127.0.0.1:$PORT -h /tmp & wait`
	version := func(name, script string, docker bool) string {
		built := imagetest.Image{
			Name: "web:" + name, Config: oci.ImageConfig{Entrypoint: []string{"sh"}, Cmd: []string{"/run.sh"}, Env: []string{"GREETING=hi"}},
			Layers: [][]byte{shell, imagetest.Layer(imagetest.File("version", name), imagetest.File("run.sh", script))},
		}
		archive := imagetest.Layout(built)
		if docker {
			archive = built.Docker()
			archive["0/layer.tar"] = imagetest.Zstd(shell)
		}
		return o.file(imagetest.Files{"web.tar": archive.Tar(), "key": []byte("sesame")}, `runtime: container, artifact: web.tar, health: {http: /}, rollout: {deadline: 5h},
  secrets: {KEY: {file: key}}, resources: {memory: 64MiB, cpu: 0.5}, hooks: {beforeRollout: [sh, -c, 'echo $LODESTAR_GENERATION=$(cat /version) >>$LODESTAR_DATA/hooks']}`)
	}
	// read looks on every machine, since one that stalls in a rollout loses the app to another.
	read := func(name string) (words []string) {
		for _, path := range o.find("data/web/" + name) {
			own := strings.Fields(string(must(os.ReadFile(path))))
			if words = append(words, own...); !slices.IsSorted(own) {
				t.Errorf("%s is out of order: %v", path, own)
			}
		}
		slices.Sort(words)
		return words
	}
	served := func() (pages string) {
		for _, port := range read("port") {
			if page := fetch("http://127.0.0.1:" + port); strings.Contains(page, " web-") { // or another test's app has the port by now
				pages += page
			}
		}
		return pages
	}
	answers := func(want string) string {
		t.Helper()
		got := served()
		if !strings.HasPrefix(got, want+" 65534 hi sesame web-") {
			t.Fatalf("version %s should answer, not %q", want, got)
		}
		return got
	}
	o.says(2, "it is not an image", "deploy", "--cluster", "mars", "-f", o.file(imagetest.Files{"f/run": nil}, "runtime: container, artifact: f"))
	o.settles(1, 0, "deploy", "-f", version("1", serve, false))
	first := answers("1")

	o.restartAgents()
	o.logs("serving")
	if answers("1") != first {
		t.Error("the container did not outlive its agent")
	}
	o.settles(2, 0, "deploy", "-f", version("2", serve, true))
	answers("2")
	o.settles(3, 4, "deploy", "-f", version("3", "echo out of luck; exit 7", false))
	o.lastWords("out of luck")
	answers("2")
	o.settles(4, 0, "rollback", "web", "--to", "1")
	answers("1")
	o.settles(5, 0, "remove", "web")
	if left := append(o.find("container/bundles/*"), o.find("container/runc/*")...); len(left) > 0 || served() != "" || fmt.Sprint(read("hooks")) != "[1=1 2=2 3=3 4=1]" {
		t.Errorf("%v is left, and the hooks wrote %q", left, read("hooks"))
	}
	o.settles(6, 0, "remove", "web", "--purge")
	eventually(t, "the end of its data and images", func() bool { return len(o.find("data/web"))+len(o.find("container/releases/*")) == 0 })
}

func TestAMachineSaysWhatARuntimeLacks(t *testing.T) {
	t.Parallel()
	o := operateLab(t, "web", []string{"PATH=" + t.TempDir()})
	built := imagetest.Image{Name: "web", Layers: [][]byte{imagetest.Layer()}}
	o.settles(1, 4, "deploy", "-f", o.file(imagetest.Files{"web.tar": built.Docker().Tar()}, "runtime: container, artifact: web.tar, command: [/web]"))
	o.says(0, "runc is not on the agent's PATH", "explain", "web")
	o.settles(2, 4, "deploy", "-f", o.file(imagetest.Files{"k/a.yaml": []byte("{apiVersion: v1, kind: ConfigMap, metadata: {name: a}}")}, "runtime: kubernetes, artifact: k"))
	o.says(0, "no kubernetes runtime", "explain", "web")
}

func runInFamily(ctx context.Context, output *os.File, argv ...string) error {
	child, err := processes.Start(family.Command{Argv: argv, Env: os.Environ(), Output: output})
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { child.Signal(syscall.SIGKILL) })()
	if <-child.Done; child.Status != 0 {
		return fmt.Errorf("wait status %d", child.Status)
	}
	return nil
}

const manifests = `apiVersion: apps/v1
kind: Deployment
metadata: {name: web}
spec:
  replicas: 2
  selector: {matchLabels: {app: web}}
  template:
    metadata: {labels: {app: web}}
    spec: {containers: [{name: web, image: "web:%[1]s", args: ["%[1]s"]}]}
---
{apiVersion: v1, kind: ConfigMap, metadata: {name: only-%[1]s}}
---
apiVersion: v1
kind: PersistentVolumeClaim
metadata: {name: data}
spec: {accessModes: [ReadWriteOnce], resources: {requests: {storage: 1Gi}}}
`

func TestAKubernetesAppsWholeLife(t *testing.T) {
	t.Parallel()
	k := kubetest.Start(t, runInFamily)
	o := operateLab(t, "shop", nil, "--kubeconfig", k.Kubeconfig)
	const core, deployment = "/api/v1/namespaces/default/", "/apis/apps/v1/namespaces/default/deployments/web"
	version := func(name, deadline string) string {
		built := imagetest.Image{Name: "web:" + name, Layers: [][]byte{imagetest.Layer(imagetest.File("version", name))}}
		files := imagetest.Files{"k/web.yaml": fmt.Appendf(nil, manifests, name), "k/images/web.tar": built.Docker().Tar(), "key": []byte("sesame")}
		return o.file(files, "runtime: kubernetes, artifact: k, secrets: {KEY: {file: key}}, rollout: {deadline: "+deadline+"}")
	}
	// runs checks that a version alone is there, and returns one of its pods.
	runs := func(name string) string {
		t.Helper()
		pods, maps := k.Pods(), k.Get(core+"configmaps?labelSelector=lodestar/app").List("items")
		if len(pods) != 2 || len(maps) != 1 || maps[0].Ref().Name != "only-"+name {
			t.Fatalf("version %s has the pods %v and the maps %v", name, pods, maps)
		}
		container := pods[0].List("spec", "containers")[0]
		secret := k.Get(core + "secrets/" + container.List("envFrom")[0].Text("secretRef", "name"))
		if err := k.Pull(container.Text("image")); err != nil || fmt.Sprint(container["args"]) != "["+name+"]" || secret.Text("data", "KEY") != "c2VzYW1l" {
			t.Fatalf("version %s has %v and %v: %v", name, container, secret, err)
		}
		return pods[0].Ref().Name
	}
	o.says(2, "a.yaml: document 1: a Kubernetes object needs", "deploy", "--cluster", "mars", "-f", o.file(imagetest.Files{"k/a.yaml": []byte("a: b")}, "runtime: kubernetes, artifact: k"))
	o.settles(1, 0, "deploy", "-f", version("1", "5h"))
	first := runs("1")

	o.restartAgents()
	o.logs("every object is ready")
	if runs("1") != first {
		t.Error("the pods did not outlive the agent")
	}
	o.settles(2, 0, "deploy", "-f", version("2", "5h"))
	second := runs("2")
	// The deadline, which is 36 seconds at the lab's speed, must leave its pod time to fail.
	o.settles(3, 4, "deploy", "-f", version(kubetest.Broken, "1h"))
	o.lastWords(kubetest.LastWords)
	if runs("2") != second {
		t.Error("the good pods did not live through the failure")
	}
	o.settles(4, 0, "rollback", "shop", "--to", "1")
	rolledBack := runs("1")
	o.run(0, "restart", "shop", "--cluster", "mars", "--wait")
	k.Await("new pods", func() bool { return k.Get(core+"pods/"+rolledBack) == nil })
	o.settles(5, 0, "remove", "shop")
	if k.Get(deployment) != nil || len(k.Get(core+"secrets").List("items")) > 0 || k.Get(core+"persistentvolumeclaims/data") == nil {
		t.Error("a removal must take all but the data")
	}
	o.settles(6, 0, "remove", "shop", "--purge")
	k.Await("the end of all that it had", func() bool {
		return len(k.Pods()) == 0 && k.Get(core+"persistentvolumeclaims/data") == nil && k.Get(core+"configmaps/lodestar.shop") == nil
	})
}
