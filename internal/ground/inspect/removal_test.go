package inspect

import (
	"fmt"
	"testing"

	"lodestar/internal/content/filetree"
	"lodestar/internal/content/image/imagetest"
)

func TestWhatARemovalWouldDoInKubernetes(t *testing.T) {
	files, err := filetree.Dir(imagetest.Files{"all.yaml": []byte(`
--- {apiVersion: v1, kind: Namespace, metadata: {name: ns}}
--- {apiVersion: v1, kind: Service, metadata: {name: web, namespace: ns}}
--- {apiVersion: v1, kind: PersistentVolumeClaim, metadata: {name: data}}
--- {apiVersion: v1, kind: PersistentVolumeClaim, metadata: {name: kept, annotations: {helm.sh/resource-policy: keep}}}
--- {apiVersion: v1, kind: Secret, metadata: {name: password, annotations: {helm.sh/hook: pre-install}}}
--- {apiVersion: apps/v1, kind: StatefulSet, metadata: {name: cache}, spec: {volumeClaimTemplates: [{}], persistentVolumeClaimRetentionPolicy: {whenDeleted: Delete}}}
--- {apiVersion: batch/v1, kind: Job, metadata: {generateName: backup-, annotations: {helm.sh/hook: 'pre-delete,post-delete'}}}
--- {apiVersion: v1, kind: Pod, metadata: {name: probe, annotations: {helm.sh/hook: test}}}
`)}.Write(t.TempDir()))
	if err != nil {
		t.Fatal(err)
	}
	const data, claims = "PersistentVolumeClaim data Secret password", "the claims of StatefulSet cache"
	for _, c := range []struct {
		purge, removed        bool
		hooks, deletes, keeps string
	}{
		{false, false, "Job backup-*", "Service ns/web StatefulSet cache", "Namespace ns PersistentVolumeClaim data PersistentVolumeClaim kept Secret password " + claims},
		{true, false, "Job backup-*", "Service ns/web " + data + " StatefulSet cache " + claims, "Namespace ns PersistentVolumeClaim kept"},
		{true, true, "", data + " " + claims, "Namespace ns PersistentVolumeClaim kept"},
	} {
		r, err := Removal(files, c.purge, c.removed)
		if got, want := fmt.Sprint(r.Before, r.After, r.Deletes, r.Keeps), fmt.Sprintf("[%s] [%[1]s] [%s] [%s]", c.hooks, c.deletes, c.keeps); got != want || err != nil {
			t.Errorf("%+v: got %s, and %v", c, got, err)
		}
	}
}
