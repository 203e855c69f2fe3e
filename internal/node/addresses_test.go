package node

import (
	"fmt"
	"testing"
	"time"

	"lodestar/internal/lab/world"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

func TestAddressesFollowTheCharterUnlessThereIsARadio(t *testing.T) {
	w := world.New(1)
	book := &addressBook{lookups: map[spec.Address]*lookup{}}
	w.NewHost("relay", func(p *world.Process) { book.loop = p }).Start()
	w.Run(time.Second)
	expect := func(want string) {
		t.Helper()
		if got := fmt.Sprint(book.addresses(7)); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
	expect("[]")
	book.adopt(message.Charter{Members: []message.Member{{Node: 7, Addresses: []string{"127.0.0.7:7400", "localhost:7404"}}}})
	expect("[127.0.0.7:7400]") // the name is not waited for
	w.Run(time.Second)
	expect("[127.0.0.7:7400 127.0.0.1:7404]")
	book.radio = spec.Address{Host: "::1", Port: 9}
	expect("[[::1]:9]")
}
