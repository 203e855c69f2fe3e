package cluster

import (
	"testing"
	"time"

	"lodestar/internal/protocol/message"
)

func TestRetiringASilentMachineTwiceGivesItsReplicaNoTwin(t *testing.T) {
	for _, again := range []string{"nobody", "ground", "crew"} {
		t.Run(again, func(t *testing.T) {
			s := newSite(t, 1, 4)
			db := intent(1, "a")
			db.Spec.Stateful, db.Spec.Replicas = true, 1
			s.install(db)
			home := s.host(0)
			home.Partition()
			s.tell(message.KindRequest, message.Request{ID: 1, Action: message.Retire, Machine: home.index, MayRun: true})
			s.Run(time.Hour)
			switch again {
			case "ground":
				s.tell(message.KindRequest, message.Request{ID: 2, Action: message.Retire, Machine: home.index, MayRun: true})
			case "crew":
				CrewOf(s.leader().Controller, 0).Retire(home.index, func(error) {})
			}
			s.Run(time.Hour)
			if len(s.instances(web)) != 1 {
				t.Errorf("the replicas are %s", s.replicas())
			}
		})
	}
}
