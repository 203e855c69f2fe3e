package cli

import (
	"reflect"
	"strings"
	"testing"

	"lodestar/api"
)

func TestHistoryShowsAClusterInEveryState(t *testing.T) {
	field, _ := reflect.TypeFor[api.Outcome]().FieldByName("State")
	for state := range strings.SplitSeq(field.Tag.Get("enum"), ",") {
		if got := outcomesText([]api.Outcome{{Name: "mars", State: state}}); got != state+" on mars" {
			t.Errorf("%s is shown as %q", state, got)
		}
	}
}
