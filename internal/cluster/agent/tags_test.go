package agent

import (
	"slices"
	"testing"
	"time"

	"lodestar/internal/cluster/order"
	"lodestar/internal/lab/world"
	"lodestar/internal/platform/disk"
	"lodestar/internal/platform/lan"
)

func (keptTags) Contents(string) Contents { return Contents{} }

type keptTags struct {
	DataTags
	tags map[string]uint64
}

func (k keptTags) All() (map[string]uint64, error) { return k.tags, nil }
func (k keptTags) Set(app string, since uint64)    { k.tags[app] = since }

func TestAStartAsksAgainOnceItFindsDataThatNobodyKnewOf(t *testing.T) {
	b := newBench(t)
	b.agent.config.Tags = keptTags{tags: map[string]uint64{"web": 1, replicaTag("web"): 2}}
	b.run(3)
	if b.Run(time.Second); slices.Contains(b.steps, "start") || b.agent.slot("web").status().Replica != 2 {
		t.Errorf("it took the steps %v, and tells %+v", b.steps, b.agent.slot("web").status())
	}
	if b.run(3); !slices.Contains(b.steps, "start") {
		t.Errorf("with a second permit, it took the steps %v", b.steps)
	}
}

func TestAReplicasTagIsDroppedOnlyIfTheReleasedAgentHasHadTheData(t *testing.T) {
	b, tags := &bench{World: world.New(1)}, keptTags{tags: map[string]uint64{"db": 1, replicaTag("db"): 2}}
	host := b.NewSite("site").Add(lan.Machine(0), func(p *world.Process) {
		var err error
		if b.agent, err = New(Config{Loop: p, KV: p.KV(), Known: p.KV(), Tags: tags, Net: p.Net(), Depot: b, Freezes: func() int { return 0 }}); err != nil {
			t.Fatal(err)
		}
	})
	startsWith := func(when string, want int) {
		t.Helper()
		host.Start()
		b.Run(time.Second)
		if got := b.agent.slot("db").status().Replica; got != want || tags.tags[replicaTag("db")] != uint64(want) {
			t.Errorf("%s, it tells of replica %d and has the tags %v", when, got, tags.tags)
		}
	}
	restart := func() {
		b.Run(time.Second)
		host.Kill()
	}
	startsWith("with no state", 2)
	b.agent.slot("db").save()
	restart()
	startsWith("with its own state", 2)

	var batch disk.Batch
	batch.Set(slotPrefix+"db", order.Encode(stored{Generation: 3, DataSince: 1})) // as 1.0 writes it
	b.agent.config.KV.Write(&batch)
	b.agent.config.KV.Sync(func() {})
	restart()
	startsWith("after the released agent", 0)
	b.agent.slot("db").tagReplica(1)
	restart()
	startsWith("once it is tagged again", 1)
}
