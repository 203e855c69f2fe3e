package ground

import (
	"testing"
	"time"

	"lodestar/api"
	lt "lodestar/internal/ground/ledger/ledgertest"
)

func TestEveryReplicaNamesTheLargestFilesOfADeployThatAnotherSaved(t *testing.T) {
	s, submission := newTrio(t, 3), lt.Deploy(1, "a")
	submission.RequestID = "hedged"
	s.save(submission)
	for index, m := range s.members {
		var answer api.Saved
		m.ground.Submit(lt.Admin, submission, func(saved api.Saved, _ error) { answer = saved })
		if s.Run(time.Minute); len(answer.Clusters) != 1 || len(answer.Clusters[0].Forecast.Dearest) != 1 {
			t.Errorf("replica %d answered %+v", index, answer)
		}
	}
}
