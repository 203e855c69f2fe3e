package pull

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/opencontainers/go-digest"

	"lodestar/internal/content/filetree"
	"lodestar/internal/content/image"
	it "lodestar/internal/content/image/imagetest"
	"lodestar/internal/content/release/releasetest"
)

func build(architecture string) it.Image {
	return it.Image{Architecture: architecture, Layers: [][]byte{it.Layer(it.File("base", "shared")), it.Layer(it.File("program", architecture))}}
}

var registry = it.Registry("1", build("amd64"), build("arm64"))

// serve gives a registry's address. No login is saved for it.
func serve(t *testing.T, handler http.HandlerFunc) string {
	t.Setenv("DOCKER_CONFIG", t.TempDir())
	t.Setenv("REGISTRY_AUTH_FILE", "")
	t.Setenv("XDG_RUNTIME_DIR", t.TempDir())
	t.Setenv("XDG_CONFIG_HOME", t.TempDir())
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

func take(t *testing.T, name string, architectures ...string) ([]*image.Image, error) {
	store := &releasetest.Memory{}
	found, err := Open(t.Context(), name, store, io.Discard)
	if err != nil {
		return nil, err
	}
	builds, err := found.Select(t.Context(), architectures, false)
	if err != nil {
		return nil, err
	}
	m, err := builds.Release()
	if err != nil {
		return nil, err
	}
	return image.Check(filetree.Release(m, store), []string{"/program"}, new(image.Learnt))
}

func TestOnlyTheWantedPlatformsAreTaken(t *testing.T) {
	address := serve(t, registry)
	all, err := take(t, address+"/web:1")
	if err != nil || len(all) != 2 {
		t.Fatalf("%d images: %v", len(all), err)
	}
	pinned := address + "/web@" + all[0].Digests[1].String()
	if one, err := take(t, pinned, "arm64"); err != nil || len(one) != 1 || one[0].Config.Architecture != "arm64" {
		t.Errorf("%v: %v", one, err)
	}
	for name, want := range map[string]string{"/web:1": "no build for linux/riscv64, only for [amd64, arm64]", "/web:2": "no such image in the registry", "/Web:1": "lowercase"} {
		if _, err := take(t, address+name, "riscv64"); !errors.Is(err, ErrBadName) || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestASavedLoginIsUsed(t *testing.T) {
	address := serve(t, func(w http.ResponseWriter, r *http.Request) {
		_, password, _ := r.BasicAuth()
		switch {
		case r.URL.Path == "/token" && password == "sesame":
			fmt.Fprint(w, `{"token": "granted"}`)
		case r.Header.Get("Authorization") == "Bearer granted":
			registry(w, r)
		default:
			w.Header().Set("WWW-Authenticate", fmt.Sprintf(`Bearer realm="http://%s/token",service="test"`, r.Host))
			w.WriteHeader(http.StatusUnauthorized)
		}
	})
	if _, err := take(t, address+"/web:1"); err == nil || !strings.Contains(err.Error(), "docker login "+address) {
		t.Errorf("with no login: %v", err)
	}
	logins := fmt.Appendf(nil, `{"auths": {%q: {"auth": %q}}}`, address, base64.StdEncoding.EncodeToString([]byte("me:sesame")))
	if err := os.WriteFile(filepath.Join(os.Getenv("DOCKER_CONFIG"), "config.json"), logins, 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := take(t, address+"/web:1"); err != nil {
		t.Error(err)
	}
}

// spoiling changes what the registry sends of its blobs.
func spoiling(spoil func(w http.ResponseWriter, r *http.Request, body []byte)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if !strings.Contains(r.URL.Path, "/blobs/") {
			registry(w, r)
			return
		}
		answer := httptest.NewRecorder()
		registry(answer, r)
		w.Header().Set("Content-Length", fmt.Sprint(answer.Body.Len()))
		spoil(w, r, answer.Body.Bytes())
	}
}

func TestADownloadThatIsCutIsMadeAgain(t *testing.T) {
	var blobs atomic.Int32
	address := serve(t, spoiling(func(w http.ResponseWriter, _ *http.Request, body []byte) {
		if blobs.Add(1) <= 2 {
			body = body[:10]
		}
		_, _ = w.Write(body)
	}))
	if _, err := take(t, address+"/web:1"); err != nil {
		t.Error(err)
	}
}

// refusing is an address at which nothing listens. It stays bound, so that no other test can be given it.
func refusing(t *testing.T) string {
	fd, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { syscall.Close(fd) })
	unbound := syscall.Bind(fd, &syscall.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}})
	bound, err := syscall.Getsockname(fd)
	if err := errors.Join(unbound, err); err != nil {
		t.Fatal(err)
	}
	return fmt.Sprint("127.0.0.1:", bound.(*syscall.SockaddrInet4).Port)
}

func TestEachFailureIsNamed(t *testing.T) {
	untrusted := httptest.NewTLSServer(registry)
	defer untrusted.Close()
	for want, address := range map[string]string{
		"cannot reach the registry": refusing(t),
		"SSL_CERT_FILE":             untrusted.Listener.Addr().String(),
		"mismatched digest": serve(t, spoiling(func(w http.ResponseWriter, _ *http.Request, body []byte) {
			body[0]++
			_, _ = w.Write(body)
		})),
	} {
		if _, err := take(t, address+"/web:1"); err == nil || errors.Is(err, ErrBadName) || !strings.Contains(err.Error(), want) {
			t.Errorf("want %q: %v", want, err)
		}
	}
	defer func(before time.Duration) { patience = before }(patience)
	patience = 300 * time.Millisecond
	stalling := serve(t, spoiling(func(w http.ResponseWriter, r *http.Request, body []byte) {
		_, _ = w.Write(body[:10])
		_ = http.NewResponseController(w).Flush()
		<-r.Context().Done()
	}))
	if _, err := take(t, stalling+"/web:1"); err == nil || !strings.Contains(err.Error(), "timeout") {
		t.Errorf("from a registry that stalls: %v", err)
	}
}

func TestALayerIsResumedForAsLongAsMoreOfItComes(t *testing.T) {
	defer func(before time.Duration) { patience = before }(patience)
	patience = 5 * time.Second
	for _, ranges := range []bool{true, false} {
		const step = 100
		var mu sync.Mutex
		reached := map[string]int{}
		address := serve(t, spoiling(func(w http.ResponseWriter, r *http.Request, body []byte) {
			mu.Lock()
			defer mu.Unlock()
			from := 0
			if _, _ = fmt.Sscanf(r.Header.Get("Range"), "bytes=%d-", &from); from != reached[r.URL.Path] {
				t.Errorf("asked from byte %d, with %d sent", from, reached[r.URL.Path])
			}
			reached[r.URL.Path] = min(len(body), from+max(step, len(body)/10))
			if !ranges {
				from = 0
			} else if from > 0 {
				w.Header().Set("Content-Length", fmt.Sprint(len(body)-from))
				w.WriteHeader(http.StatusPartialContent)
			}
			_, _ = w.Write(body[from:reached[r.URL.Path]])
		}))
		if _, err := take(t, address+"/web:1", "amd64"); err != nil {
			t.Errorf("with ranges %v: %v", ranges, err)
		}
	}
}

func TestARegistryIsGivenTheTimeThatItAsksFor(t *testing.T) {
	for _, c := range []struct {
		status int
		after  string
		want   time.Duration
	}{
		{429, "15", 15 * time.Second}, {503, "40", 40 * time.Second}, {429, "Tue, 01 Jan 2030 00:01:00 GMT", time.Minute}, {429, "", 8 * time.Second},
		{404, "15", -1}, {429, "21600", 0},
	} {
		response := &http.Response{StatusCode: c.status, Header: http.Header{"Retry-After": {c.after}, "Date": {"Tue, 01 Jan 2030 00:00:00 GMT"}}}
		if got, err := (&retries{notes: io.Discard}).Retry(3, response, nil); got != c.want || errors.Is(err, errLimited) != (c.want == 0) {
			t.Errorf("%d with %q gives %v and %v", c.status, c.after, got, err)
		}
	}
}

func TestARegistryMayLeaveOutDigestsAndAnIndexItsPlatforms(t *testing.T) {
	var index []byte
	address := serve(t, func(w http.ResponseWriter, r *http.Request) {
		answer := httptest.NewRecorder()
		r.URL.Path = strings.Replace(r.URL.Path, digest.FromBytes(index).String(), "1", 1)
		registry(answer, r)
		body := answer.Body.Bytes()
		if strings.HasSuffix(r.URL.Path, "/1") {
			index = bytes.ReplaceAll(body, []byte(`"platform"`), []byte(`"unread"`))
			body = index
		}
		w.Header().Set("Content-Type", answer.Header().Get("Content-Type"))
		_, _ = w.Write(body)
	})
	if one, err := take(t, address+"/web:1", "arm64"); err != nil || len(one) != 1 || one[0].Config.Architecture != "arm64" {
		t.Errorf("%v: %v", one, err)
	}
}

func TestAnAppOnSomeMachinesNeedsABuildForSome(t *testing.T) {
	found, err := Open(t.Context(), serve(t, registry)+"/web:1", &releasetest.Memory{}, io.Discard)
	if err != nil {
		t.Fatal(err)
	}
	for _, someWillDo := range []bool{true, false} {
		if _, err := found.Select(t.Context(), []string{"amd64", "riscv64"}, someWillDo); (err == nil) != someWillDo {
			t.Errorf("someWillDo is %v: %v", someWillDo, err)
		}
	}
	if _, err := found.Select(t.Context(), []string{"arm", "riscv64"}, true); !errors.Is(err, ErrBadName) {
		t.Errorf("with no build that fits: %v", err)
	}
}

func TestPodmansLoginsAreUsed(t *testing.T) {
	address := serve(t, func(w http.ResponseWriter, r *http.Request) {
		if _, password, _ := r.BasicAuth(); password == "sesame" {
			registry(w, r)
			return
		}
		w.Header().Set("WWW-Authenticate", `Basic realm="test"`)
		w.WriteHeader(http.StatusUnauthorized)
	})
	path := filepath.Join(os.Getenv("XDG_RUNTIME_DIR"), "containers", "auth.json")
	logins := fmt.Appendf(nil, `{"auths": {"%s": {"auth": "bWU6bm8="}, "%[1]s/team": {"auth": %q}}}`, address, base64.StdEncoding.EncodeToString([]byte("me:sesame")))
	if err := errors.Join(os.Mkdir(filepath.Dir(path), 0o700), os.WriteFile(path, logins, 0o600)); err != nil {
		t.Fatal(err)
	}
	if _, err := take(t, address+"/team/web:1"); err != nil {
		t.Errorf("in their usual place: %v", err)
	}
	t.Setenv("XDG_RUNTIME_DIR", "")
	t.Setenv("REGISTRY_AUTH_FILE", path)
	if _, err := take(t, address+"/team/web:1"); err != nil {
		t.Errorf("in REGISTRY_AUTH_FILE: %v", err)
	}
	t.Setenv("REGISTRY_AUTH_FILE", "")
	t.Setenv("XDG_CONFIG_HOME", filepath.Dir(filepath.Dir(path)))
	if _, err := take(t, address+"/team/web:1"); err != nil {
		t.Errorf("among the user's settings: %v", err)
	}
	if got := podmansDirs()[0]; got != fmt.Sprint("/run/containers/", os.Getuid()) {
		t.Errorf("with no session, it looks in %s", got)
	}
}

func TestAnIndexMayListWhatIsNoImage(t *testing.T) {
	notes := fmt.Sprintf(`"manifests":[{"mediaType":"application/vnd.example.notes","digest":%q,"size":2},`, digest.FromString("{}"))
	var index []byte
	address := serve(t, func(w http.ResponseWriter, r *http.Request) {
		answer := httptest.NewRecorder()
		r.URL.Path = strings.Replace(r.URL.Path, digest.FromBytes(index).String(), "1", 1)
		registry(answer, r)
		body := answer.Body.Bytes()
		if strings.HasSuffix(r.URL.Path, "/1") {
			index = bytes.Replace(body, []byte(`"manifests":[`), []byte(notes), 1)
			body = index
		}
		w.Header().Set("Content-Type", answer.Header().Get("Content-Type"))
		w.WriteHeader(answer.Code)
		_, _ = w.Write(body)
	})
	if one, err := take(t, address+"/web:1", "arm64"); err != nil || len(one) != 1 {
		t.Errorf("%v: %v", one, err)
	}
}

func TestADownloadOutlastsItsRegistrysRestartBehindABalancer(t *testing.T) {
	var blobs atomic.Int32
	address := serve(t, spoiling(func(w http.ResponseWriter, _ *http.Request, body []byte) {
		if blobs.Add(1) <= 4 {
			w.WriteHeader(http.StatusBadGateway)
		}
		_, _ = w.Write(body)
	}))
	if _, err := take(t, address+"/web:1", "amd64"); err != nil {
		t.Error(err)
	}
}
