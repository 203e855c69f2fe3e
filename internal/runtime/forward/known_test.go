package forward

import (
	"net"
	"strings"
	"testing"
	"time"

	"lodestar/internal/platform/knownbug"
)

func TestKnownBugAnotherHostCannotAnswerADatagram(t *testing.T) {
	service := newService(t, true)
	client, buffer := must(net.Dial("udp", forward(t, service))), make([]byte, 10)
	defer client.Close()
	server := must(net.ListenPacket("udp4", "127.0.0.2:0"))
	defer server.Close()
	stranger := must(net.ListenPacket("udp4", strings.Replace(server.LocalAddr().String(), "127.0.0.2", "127.0.0.213", 1)))
	defer stranger.Close()
	service.publish(server.LocalAddr().String())
	must(client.Write([]byte("ping")))
	_, from, err := server.ReadFrom(buffer)
	must(stranger.WriteTo([]byte("noise"), must(from, err)))
	must(0, client.SetReadDeadline(time.Now().Add(time.Minute)))
	size, err := client.Read(buffer)
	knownbug.ShowsIf(t, err == nil && string(buffer[:size]) == "noise", "the client has the other host's datagram")
}
