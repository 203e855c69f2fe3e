package ondisk

import (
	"fmt"
	"sync"
	"testing"

	"lodestar/internal/lan"
)

// BenchmarkSpread gives every member an uplink that takes 8 s for the release,
// as a gigabit does for a gigabyte. Run it with -benchtime 1x.
func BenchmarkSpread(b *testing.B) {
	for _, c := range []struct{ machines, size int }{{1, 16 << 20}, {200, 16 << 20}, {1, 128 << 20}, {40, 128 << 20}} {
		b.Run(fmt.Sprintf("%dMiB/%d", c.size>>20, c.machines), func(b *testing.B) {
			site, s := newSite(b, c.machines), newSample(b, noise(1, c.size))
			for i, m := range site {
				if m.uplink = (&uplink{bytesPerSecond: c.size / 8}); i < lan.Replicas {
					m.plant(b, s)
				}
			}
			b.ResetTimer()
			var fetches sync.WaitGroup
			for _, agent := range site[lan.Replicas:] {
				fetches.Go(func() {
					if err := agent.get(s.ID()); err != nil {
						b.Error(err)
					}
				})
			}
			fetches.Wait()
		})
	}
}
