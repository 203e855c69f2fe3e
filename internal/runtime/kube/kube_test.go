package kube

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"encoding/pem"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"lodestar/internal/content/filetree"
	it "lodestar/internal/content/image/imagetest"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

const twoMaps = `--- # first
apiVersion: v1
kind: ConfigMap
metadata: {name: a}
data:
  script: |
    ---
    né
---
# nothing
--- !!map
apiVersion: v1
kind: List
items: [{apiVersion: v1, kind: ConfigMap, metadata: {<<: {name: a}, name: b}, day: 2027-01-05, quoted: "010", mode: 0644, big: 9007199254740993}]
`

func objectsOf(t *testing.T, files it.Files) ([]Object, error) {
	opened, err := Open(must(filetree.Dir(files.Write(t.TempDir()))))
	if err != nil {
		return nil, err
	}
	return opened.Objects()
}

func TestManifestsAreReadHoweverTheyWereSaved(t *testing.T) {
	want := must(objectsOf(t, it.Files{"a.yaml": []byte(twoMaps)}))
	if len(want) != 2 || want[0].Text("data", "script") != "---\nné\n" || want[1].Number("mode") != 0o644 || want[1].Number("big") != 9007199254740993 ||
		want[1].Text("day") != "2027-01-05" || want[1].Text("quoted") != "010" {
		t.Fatalf("got %v", want)
	}
	for name, text := range map[string]string{
		"mark": "\ufeff" + twoMaps, "CRLF": strings.ReplaceAll(twoMaps, "\n", "\r\n"), "CR": strings.ReplaceAll(twoMaps, "\n", "\r"),
		"a named list":     strings.Replace(twoMaps, "kind: List", "kind: List\nmetadata: {name: rules}", 1),
		"no last line end": strings.TrimSpace(twoMaps), "UTF-16": must(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(twoMaps)),
	} {
		files := it.Files{"d/A.YML": []byte(text), "d/._A.YML": {0}, ".git/x.json": {0}, "README.md": {0}}
		if got, err := objectsOf(t, files); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%s: got %v, %v", name, got, err)
		}
	}
}

func TestMistakesNameTheirFileAndCause(t *testing.T) {
	const next = twoMaps + "---\n"
	for want, files := range map[string]it.Files{
		"a.yaml: line 17":                          {"a.yaml": []byte(next + "a: b\nc: d: e\n")},
		"a.yaml: document 4: a Kubernetes object":  {"a.yaml": []byte(next + "replicas: 3\n")},
		"kind twice; is a --- missing":             {"a.yaml": []byte(twoMaps + "kind: Secret\n")},
		"b.yaml: document 1: ConfigMap a is there": {"a.yaml": []byte(twoMaps), "b.yaml": []byte(twoMaps)},
		"allows no such name":                      {"a.yaml": []byte("{apiVersion: v1, kind: Secret, metadata: {name: ..}}")},
		"put its namespace in quotes":              {"a.yaml": []byte("{apiVersion: v1, kind: Secret, metadata: {name: a, namespace: 1}}")},
		"a.json: line 1":                           {"a.json": []byte(`{"apiVersion": "v1", "kind": "Secret", "metadata": {"name": "a"}} {"kind": "Pod"}`)},
		"no manifests":                             {"a.yaml": nil},
		"Chart.yaml: a release holds plain":        {"Chart.yaml": nil},
		"web.tar.gz: an image is served in place":  {"web.tar.gz": nil},
		"web.tar: it is not an image":              {"web.tar": it.Layer(it.File("a", ""))},
		fmt.Sprint("may have ", MaxObjects, " ob"): {"a.yaml": manyMaps(MaxObjects + 1)},
	} {
		if _, err := objectsOf(t, files); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func manyMaps(count int) (text []byte) {
	for i := range count {
		text = fmt.Appendf(text, "{apiVersion: v1, kind: ConfigMap, metadata: {name: m%d}}\n---\n", i)
	}
	return text
}

func FuzzManifests(f *testing.F) {
	f.Add([]byte(twoMaps))
	f.Fuzz(func(t *testing.T, text []byte) {
		objects, _ := appendObjects(nil, text)
		for _, object := range objects {
			if ref := object.Ref(); ref.Name+object.Text("metadata", "generateName") == "" || strings.Contains(ref.Name+ref.Namespace, "/") {
				t.Errorf("%v was accepted", ref)
			}
			Mentions(object)
			_ = Unready(object)
		}
	})
}

func TestReferencesFindTheirImage(t *testing.T) {
	named := func(name string) it.Image {
		return it.Image{Name: name, Layers: [][]byte{it.Layer(it.File("name", name))}}
	}
	files := it.Files{
		"1.tar": named("a.example/library/web:1").Docker().Tar(), "2.tar": named("db:latest").Docker().Tar(),
		"3.tar": named("a.example/twin:1").Docker().Tar(), "4.tar": named("b.example/twin:1").Docker().Tar(),
	}
	for name, data := range it.Layout(named("v2")) {
		files["images/cache/"+name] = data
	}
	opened := must(Open(must(filetree.Dir(files.Write(t.TempDir())))))
	for reference, want := range map[string]string{
		"web:1": "a.example/library/web:1", "web:2": "", "web": "", "b.example/web:1": "", "db": "db:latest", "cache:v2": "v2",
		"b.example/twin:1": "b.example/twin:1", "x@" + opened.Images[0].Digests[0].String(): "v2", "web:1@sha256:00": "",
	} {
		got := ""
		if found := must(opened.Find(reference, "amd64")); found != nil {
			got = found.Names[0]
		}
		if got != want {
			t.Errorf("%s finds %q, not %q", reference, got, want)
		}
	}
	if _, err := opened.Find("twin:1", opened.Images[0].Config.Architecture); err == nil || len(opened.Manifests) > 0 {
		t.Errorf("an ambiguous name gave %v, with the manifests %v", err, opened.Manifests.Names())
	}
}

func TestReadiness(t *testing.T) {
	const daemons, widget = "apps/v1, kind: DaemonSet, ", "a.example/v1, kind: Widget, "
	for text, want := range map[string]string{
		daemons + "status: {}": "not yet seen",
		daemons + "status: {observedGeneration: 2, desiredNumberScheduled: 3, updatedNumberScheduled: 1, numberAvailable: 3}": "1 of 3 pods are updated",
		daemons + "status: {observedGeneration: 2, desiredNumberScheduled: 3, updatedNumberScheduled: 3, numberAvailable: 3}": "<nil>",
		widget + "spec: {}":                        "<nil>",
		widget + "status: {observedGeneration: 1}": "not yet seen",
		widget + "status: {conditions: [{type: Ready, status: 'False', message: no quorum}]}":   "no quorum",
		widget + "status: {observedGeneration: '2'}":                                            "<nil>",
		widget + "status: {observedGeneration: '1'}":                                            "not yet seen",
		widget + "status: {conditions: [{type: Ready, status: 'True', observedGeneration: 1}]}": "not yet seen",
		widget + "status: {conditions: [{type: Ready, status: 'True', observedGeneration: 2}]}": "<nil>",
		widget + "status: {conditions: [{type: Stalled, status: 'True', reason: TooLarge}]}":    "stalled: TooLarge",
		widget + "status: {conditions: [{type: Reconciling, status: 'True'}]}":                  "still at work",
		widget + "status: {conditions: [{type: Available, status: 'False'}]}":                   "not available",
		"batch/v1, kind: Job, status: {conditions: [{type: Failed, status: 'True'}]}":           "it failed",
	} {
		object := must(appendObjects(nil, []byte("{metadata: {name: a, generation: 2}, apiVersion: "+text+"}")))[0]
		if got := fmt.Sprint(Unready(object)); !strings.Contains(got, want) {
			t.Errorf("%s: got %s, want %s", text, got, want)
		}
	}
}

const frame = "{current-context: c, contexts: [{name: c, context: {cluster: k, user: u}}], clusters: [{name: k, cluster: {%s}}], users: [{name: u, user: {%s}}]}"

func TestAClientCertificateIsPresented(t *testing.T) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, `{"kind": "APIResourceList"}`) }))
	server.TLS = &tls.Config{ClientAuth: tls.RequireAnyClientCert}
	server.StartTLS()
	defer server.Close()
	certificate := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})
	key := pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: must(x509.MarshalPKCS8PrivateKey(server.TLS.Certificates[0].PrivateKey))})
	data := base64.StdEncoding.EncodeToString(certificate)
	config := fmt.Appendf(nil, frame, "server: '"+server.URL+"', certificate-authority-data: "+data, "client-key: key, client-certificate-data: "+data)
	client := NewClient(filepath.Join(it.Files{"config": config, "key": key}.Write(t.TempDir()), "config"))
	if _, err := client.Get(t.Context(), Ref{APIVersion: "v1", Kind: "Pod"}); !errors.Is(err, ErrUnknownKind) {
		t.Errorf("the server's empty answer gave %v", err)
	}
}

func TestAnUnfitKubeconfigSaysWhy(t *testing.T) {
	const server = "server: 'https://127.0.0.1:1'"
	for want, text := range map[string]string{
		`no context named ""`:       "",
		"no credential plugin":      fmt.Sprintf(frame, server, "exec: {command: login}"),
		"server that it can verify": fmt.Sprintf(frame, server+", insecure-skip-tls-verify: true", ""),
		"proxy-url must be":         fmt.Sprintf(frame, server+", proxy-url: 'bastion:3128'", ""),
		"absent: no such file":      fmt.Sprintf(frame, server, "tokenFile: absent"),
	} {
		_, err := NewClient(filepath.Join(it.Files{"config": []byte(text)}.Write(t.TempDir()), "config")).Namespace()
		if !errors.Is(err, ErrUnavailable) || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestAKubeconfigsProxyIsUsed(t *testing.T) {
	asked := make(chan string, 1)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		asked <- r.Method + " " + r.Host
		w.WriteHeader(http.StatusBadGateway)
	}))
	defer proxy.Close()
	text := fmt.Appendf(nil, frame, "server: 'https://127.0.0.1:1', proxy-url: '"+proxy.URL+"'", "")
	_, err := NewClient(filepath.Join(it.Files{"config": text}.Write(t.TempDir()), "config")).Get(t.Context(), aPod)
	if len(asked) == 0 || <-asked != "CONNECT 127.0.0.1:1" || !errors.Is(err, ErrUnavailable) {
		t.Errorf("the proxy was not asked for the server: %v", err)
	}
}
