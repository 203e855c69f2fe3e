package layers

import (
	"bytes"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	oci "github.com/opencontainers/go-digest"

	"lodestar/internal/content/digest"
	"lodestar/internal/content/filetree"
	"lodestar/internal/content/image"
	it "lodestar/internal/content/image/imagetest"
	"lodestar/internal/content/release"
	"lodestar/internal/content/release/releasetest"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func alone(t *testing.T) Memory {
	return Memory{Dir: filepath.Join(t.TempDir(), "layers"), Peers: func() []string { return nil }}
}

func TestWhatOneReplicaLearnsAnotherRecallsUntilItIsDamaged(t *testing.T) {
	reader, other, told := alone(t), alone(t), make(chan struct{})
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		defer close(told)
		other.ServeHTTP(w, r)
	}))
	defer server.Close()
	reader.Client, reader.Peers = server.Client(), func() []string { return []string{server.URL} }
	name, stranger := digest.Of([]byte("a")), digest.Of([]byte("b"))
	reader.Remember(name, image.Facts{Entries: 7, Accounts: &image.Accounts{}})
	<-told
	for _, memory := range []Memory{reader, other} {
		if facts, ok := memory.Recall(name); !ok || facts.Entries != 7 || facts.Accounts == nil {
			t.Errorf("%+v, %v", facts, ok)
		}
	}
	record := must(os.ReadFile(other.path(name)))
	other.keep(stranger, record)
	other.keep(name, record[:len(record)-1])
	for _, name := range []digest.Sum{name, stranger} {
		if facts, ok := other.Recall(name); ok {
			t.Errorf("it recalls %+v", facts)
		}
	}
}

func TestALayerIsFoundByItsBytesAndNotByItsName(t *testing.T) {
	layer, store := it.Layer(it.File("app", "true")), &releasetest.Memory{}
	content, manifests := oci.FromBytes(layer), map[digest.Sum]*release.Manifest{}
	holding := func(data []byte) digest.Sum {
		m := must(release.OfFiles(map[string][]release.Chunk{"web.tar/" + must(image.BlobPath(content)): must(release.Split(data, store))}))
		manifests[m.ID()] = m
		return m.ID()
	}
	sound, forged := holding(layer), holding(it.Layer(it.File("app", "fake")))
	var source release.Source = store
	finder := Finder{Memory: alone(t), Open: func(id digest.Sum) (*release.Manifest, release.Source, error) {
		if manifests[id] == nil {
			return nil, nil, errors.New("it is not here")
		}
		return manifests[id], source, nil
	}}
	wanted := []oci.Digest{"nonsense", content, oci.FromString("new")}
	if found := finder.Find([]digest.Sum{forged}, wanted); found != nil {
		t.Errorf("it found %+v", found)
	}
	for range 2 {
		if found := finder.Find([]digest.Sum{sound, {}, forged}, wanted); len(found) != 1 || !slices.Equal(found[0].Chunks, []release.Chunk{release.ChunkOf(layer)}) {
			t.Errorf("it found %+v", found)
		}
		source = &releasetest.Memory{} // the second time, it needs no chunk
	}
}

func TestOnlyASoundLayerIsLearntAhead(t *testing.T) {
	store, padding := &releasetest.Memory{}, strings.Repeat(" ", leastLearnt)
	layer, forged := it.Layer(it.File("app", "true"+padding)), it.Layer(it.File("app", "fake"+padding))
	content, finder := oci.FromBytes(layer), Finder{Memory: alone(t)}
	for _, data := range [][]byte{forged, layer} {
		chunks := must(release.Split(data, store))
		finder.Learn(must(release.OfFiles(map[string][]release.Chunk{must(image.BlobPath(content)): chunks, "blobs/sha256/odd": chunks})), store)
		if _, err := image.Know(content, filetree.OfChunks(chunks, &releasetest.Memory{}), finder.Memory); err == nil != bytes.Equal(data, layer) {
			t.Errorf("without its bytes, a layer gives %v", err)
		}
	}
}
