package api_test

import (
	"slices"
	"testing"

	"lodestar/api"
)

func TestAFileThatIsSentAgainIsListedWhereItIsNewest(t *testing.T) {
	t.Parallel()
	files := []api.OutboxFile{{ID: "a", Order: 10}, {ID: "b", Order: 20}, {ID: "a", Order: 30}, {ID: "b", Order: 15}}
	if once := api.WithoutRepeats(files); !slices.Equal(once, files[1:3]) {
		t.Errorf("the list is %+v", once)
	}
}
