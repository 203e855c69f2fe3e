package message_test

import (
	"fmt"
	"testing"

	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/protocol/wire"
)

func TestEquipmentStaysSmallAndNeverOverstatesWhatIsLacking(t *testing.T) {
	for count, lackingGPU := range map[int]int{4: 4, 1000: 0} {
		machines := make([]map[string]string, count)
		for i := range machines {
			machines[i] = map[string]string{"host": fmt.Sprint(i)}
		}
		machines[0][spec.Kubernetes.Label()] = "true"
		encoded := wire.Encode(message.Report{Equipment: message.EquipmentOf(machines)})
		report, _ := wire.Decode[message.Report](encoded)
		gpu, kube := report.Equipment.Lacking(map[string]string{"gpu": "yes"}), report.Equipment.Lacking(map[string]string{spec.Kubernetes.Label(): "true"})
		if len(encoded) > 300 || gpu != lackingGPU || kube != count-1 {
			t.Errorf("of %d machines, in %d bytes, %d lack a GPU and %d Kubernetes", count, len(encoded), gpu, kube)
		}
	}
}
