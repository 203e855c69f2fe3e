package forward

import (
	"net"
	"os"
	"strings"
	"testing"
	"time"
)

func TestOnlyItsServersMachineCanAnswerADatagram(t *testing.T) {
	for name, c := range map[string]struct {
		stale   bool
		senders []string
		want    string
	}{
		"its addresses are known":            {senders: []string{"127.0.0.3"}, want: "alias pong"},
		"it has only the one that is listed": {senders: []string{"127.0.0.2"}, want: "pong"},
		"its agent has not said":             {want: "noise alias pong"},
		"only another instance's are known":  {stale: true, senders: []string{"127.0.0.9"}, want: "noise alias pong"},
	} {
		t.Run(name, func(t *testing.T) {
			service := newService(t, true)
			client, buffer := must(net.Dial("udp", forward(t, service))), make([]byte, 10)
			defer client.Close()
			server := must(net.ListenPacket("udp4", "127.0.0.2:0"))
			defer server.Close()
			listed := server.LocalAddr().String()
			alias := must(net.ListenPacket("udp4", strings.Replace(listed, "127.0.0.2", "127.0.0.3", 1)))
			defer alias.Close()
			stranger := must(net.ListenPacket("udp4", strings.Replace(listed, "127.0.0.2", "127.0.0.213", 1)))
			defer stranger.Close()
			described := listed
			if c.stale {
				described = "127.0.0.9:1"
			}
			must(0, os.WriteFile(service.Senders, SendersText([]string{described}, c.senders), 0o600))
			service.publish(listed)
			must(client.Write([]byte("ping")))
			_, from, err := server.ReadFrom(buffer)
			must(stranger.WriteTo([]byte("noise"), must(from, err)))
			must(alias.WriteTo([]byte("alias"), from))
			must(server.WriteTo([]byte("pong"), from))
			must(0, client.SetReadDeadline(time.Now().Add(time.Minute)))
			got := map[string]bool{} // in any order
			for range strings.Fields(c.want) {
				got[string(buffer[:must(client.Read(buffer))])] = true
			}
			for _, word := range strings.Fields(c.want) {
				if !got[word] {
					t.Errorf("got %v", got)
				}
			}
		})
	}
}
