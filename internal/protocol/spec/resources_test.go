package spec

import (
	"fmt"
	"strings"
	"testing"
)

func TestAnOfferThatCouldLendADeviceTwiceIsRefused(t *testing.T) {
	for want, offer := range map[string]Offer{
		"<nil>":                      {GPU: []string{"0", "1"}, Counted: map[string][]string{"sdr": {"0", "/dev/sdr1"}}},
		"gpu 0 is listed twice":      {GPU: []string{"0", "0"}},
		"/dev/card is listed twice":  {GPU: []string{"/dev/card"}, Counted: map[string][]string{"encoder": {"/dev/card"}}},
		`not "/dev/../dev/card"`:     {GPU: []string{"/dev/card", "/dev/../dev/card"}},
		`not "0,1"`:                  {GPU: []string{"0,1"}},
		`not ""`:                     {GPU: []string{""}},
		"as resources.gpu":           {Counted: map[string][]string{"gpu": {"0"}}},
		"small letters":              {Counted: map[string][]string{"SDR": {"0"}}},
		"too little to run anything": {Memory: 14},
	} {
		if got := fmt.Sprint(offer.Check("resources")); !strings.Contains(got, want) {
			t.Errorf("%v gives %s, not %s", offer, got, want)
		}
	}
}
