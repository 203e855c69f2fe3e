package process

import (
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"lodestar/internal/cluster/agent"
	"lodestar/internal/cluster/order"
	"lodestar/internal/protocol/spec"
)

// serveDB publishes a new instance of db.
func (r *rig) serveDB() net.Listener {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	r.t.Cleanup(func() { listener.Close() })
	r.Publish(order.Service{App: "db", Addresses: []string{listener.Addr().String()}})
	return listener
}

func usingDB(user agent.Instance, db net.Listener) agent.Instance {
	user.Spec.Discover, user.Spec.Env = []string{"db", "own"}, map[string]string{"LODESTAR_SERVICE_OWN": "mine:1"}
	user.Env["LODESTAR_SERVICE_DB"], user.Env["LODESTAR_SERVICE_OWN"] = db.Addr().String(), "mine:1"
	return user
}

func TestAnAddressOutlastsItsServicesInstanceAndItsOwnAgent(t *testing.T) {
	r := newRig(t)
	first := r.serveDB()
	r.Start(usingDB(script("a", `echo $LODESTAR_SERVICE_DB $LODESTAR_SERVICE_OWN $(ls -l /proc/$$/fd | grep -c socket); exec sleep 600`), first))
	r.awaitHealth("a", true)
	r.loop.Await(func() bool { return strings.HasSuffix(r.output(), "\n") })
	address, rest, _ := strings.Cut(r.output(), " ")
	if rest != "mine:1 0\n" {
		t.Errorf("its own address, and its count of sockets, are %q", rest)
	}
	reaches := func(db net.Listener) {
		t.Helper()
		client := must(net.Dial("tcp", address))
		defer client.Close()
		server := must(db.Accept())
		must(server.Write([]byte("rows")))
		server.Close()
		db.Close()
		if got := string(must(io.ReadAll(client))); got != "rows" {
			t.Errorf("got %q", got)
		}
	}
	r.Close()
	reaches(first)
	r.open()
	reaches(r.serveDB())
}

func TestWhatAHookSendsJustBeforeItEndsArrives(t *testing.T) {
	r := newRig(t)
	db := r.serveDB()
	r.Start(usingDB(hook("hook", `exec bash -c 'echo saved >/dev/tcp/${LODESTAR_SERVICE_DB/://}'`), db))
	if exit := r.awaitExit("hook"); exit.Problem != "" {
		t.Fatalf("%+v", exit)
	}
	if got := string(must(io.ReadAll(must(db.Accept())))); got != "saved\n" {
		t.Errorf("got %q", got)
	}
}

func TestAStableAddressTakesNoAnswerFromAnotherMachine(t *testing.T) {
	r, buffer := newRig(t), make([]byte, 10)
	server := must(net.ListenPacket("udp4", "127.0.0.2:0"))
	defer server.Close()
	listed := server.LocalAddr().String()
	stranger := must(net.ListenPacket("udp4", strings.Replace(listed, "127.0.0.2", "127.0.0.213", 1)))
	defer stranger.Close()
	r.Publish(order.Service{App: "db", Addresses: []string{listed}, Senders: []string{"127.0.0.2"}})
	user := hook("asks", `exec bash -c 'exec 3<>/dev/udp/${LODESTAR_SERVICE_DB/://}; echo ping >&3; test $(head -c4 <&3) = pong'`)
	user.Spec.Discover, user.Env["LODESTAR_SERVICE_DB"] = []string{"db"}, listed
	r.Start(user)
	_, from, err := server.ReadFrom(buffer)
	must(stranger.WriteTo([]byte("junk"), must(from, err)))
	must(server.WriteTo([]byte("pong"), from))
	if exit := r.awaitExit("asks"); exit.Problem != "" {
		t.Errorf("got %+v", exit)
	}
}

func TestAScheduledRunReachesAService(t *testing.T) {
	r := newRig(t)
	db := r.serveDB()
	run := usingDB(hook("run", `setsid -w bash -c 'echo saved >/dev/tcp/${LODESTAR_SERVICE_DB/://}'`), db)
	run.Spec.Schedule, run.Spec.Hooks.Timeout = "* * * * *", spec.Duration(time.Hour)
	r.Start(run)
	if exit := r.awaitExit("run"); exit.Problem != "" {
		t.Fatalf("%+v", exit)
	}
	if got := string(must(io.ReadAll(must(db.Accept())))); got != "saved\n" {
		t.Errorf("got %q", got)
	}
}

func TestADrainWaitsForTheLastClient(t *testing.T) {
	t.Parallel()
	r, instance := newRig(t), script("drained", "exec sleep 600")
	instance.Spec.Stop.Grace = spec.Duration(time.Hour)
	r.Start(instance)
	listener := must(net.Listen("tcp", loopback(r.awaitHealth("drained", true).Port))) // on its behalf
	defer listener.Close()
	client, server := must(net.Dial("tcp", listener.Addr().String())), must(listener.Accept())
	r.Drain(instance.ID)
	end := time.Now().Add(2 * withdrawal)
	if r.loop.Await(func() bool { return time.Now().After(end) }); r.live[instance.ID].stopped.Err() != nil {
		t.Fatal("it was stopped under a client")
	}
	client.Close()
	server.Close()
	r.awaitExit("drained")
}
