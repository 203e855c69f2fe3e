package kubernetes

import (
	"fmt"
	"testing"
	"time"

	"lodestar/internal/runtime/kube/kubetest"
)

// BenchmarkRollout times an app of ConfigMaps on a real API server, from each start until it is healthy.
func BenchmarkRollout(b *testing.B) {
	k := kubetest.Start(b, kubetest.Exec)
	for _, count := range []int{5, 999} {
		b.Run(fmt.Sprint("objects-", count), func(b *testing.B) {
			m, spent := newMachine(b, k, k.Kubeconfig), map[string]time.Duration{}
			rollOut := func(what string, generation uint64) {
				var manifests []string
				for i := range count {
					manifests = append(manifests, object("v1", "ConfigMap", fmt.Sprint("n", i), fmt.Sprintf("data: {v: v%d}", generation)))
				}
				id, began := m.start(generation, manifests...), time.Now()
				m.Healthy(id)
				spent[what] += time.Since(began)
				m.Rig.Stop(id)
			}
			for b.Loop() {
				rollOut("install", 1)
				rollOut("upgrade", 2)
				rollOut("restart", 2)
				began := time.Now()
				m.withdraw(3, false)
				spent["removal"] += time.Since(began)
			}
			for what, total := range spent {
				b.ReportMetric(float64(total.Milliseconds())/float64(b.N), "ms/"+what)
			}
		})
	}
}
