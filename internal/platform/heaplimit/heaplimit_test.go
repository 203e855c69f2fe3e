package heaplimit

import (
	"runtime"
	"runtime/metrics"
	"testing"
	"time"
)

func TestTheCollectorFollowsTheHeapUpAndDown(t *testing.T) {
	t.Setenv("GOGC", "")
	Start()
	await := func(want uint64) {
		t.Helper()
		percent := []metrics.Sample{{Name: "/gc/gogc:percent"}}
		for began := time.Now(); time.Since(began) < time.Minute; time.Sleep(time.Millisecond) {
			runtime.GC()
			if metrics.Read(percent); percent[0].Value.Uint64() == want {
				return
			}
		}
		t.Fatalf("the collector allows %d%%, not %d%%", percent[0].Value.Uint64(), want)
	}
	large := make([]byte, 8*allowance)
	await(leastPercent)
	runtime.KeepAlive(large)
	await(100)
}
