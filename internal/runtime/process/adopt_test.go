package process

import (
	"bytes"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lodestar/internal/platform/procs"
	"lodestar/internal/protocol/wire"
)

func TestInstancesOutliveTheAgentAndAreAdopted(t *testing.T) {
	r := newRig(t)
	const waits = `until test -e "$LODESTAR_DATA/$LODESTAR_INSTANCE"; do sleep 0.05; done; echo late; exit 7`
	r.Start(hook("hook", `echo >"$LODESTAR_DATA/begun"; `+waits))
	for _, id := range []string{"dies", "lives"} {
		r.Start(script(id, waits))
		r.awaitHealth(id, true)
	}
	r.loop.Await(func() bool { return unix.Access(r.Path("data", "web", "begun"), unix.F_OK) == nil })
	port, before := r.last[ownID("lives")].Port, r.live
	r.Close()
	for _, id := range []string{"dies", "hook"} {
		must(0, os.WriteFile(r.Path("data", "web", ownID(id)), nil, 0o644))
		r.loop.Await(func() bool { return !before[ownID(id)].lives() })
	}

	r.open()
	if len(r.survivors) != 3 || r.awaitHealth("lives", true).Port != port {
		t.Fatalf("survivors: %+v", r.survivors)
	}
	must(0, os.WriteFile(r.Path("data", "web", ownID("lives")), nil, 0o644))
	for _, id := range []string{"lives", "dies", "hook"} {
		if exit := r.awaitExit(id); exit.Lost || exit.Problem != "exit status 7" {
			t.Errorf("%s: %+v", id, exit)
		}
	}
	printed := string(must(os.ReadFile(r.NumberedLog("web", false, 0)))) + string(must(os.ReadFile(r.NumberedLog("web", false, 1))))
	if _, zombie := procs.Find(before[ownID("lives")].Shim); zombie || printed != "late\nlate\n" {
		t.Errorf("its shim is left: %v; they printed %q", zombie, printed)
	}
}

func TestNothingOutlivesItsShim(t *testing.T) {
	for _, agentIsUp := range []bool{true, false} {
		r := newRig(t)
		r.Start(script("a", `env -i sleep 100 & a=$!; setsid sleep 100 & echo $$ $a $!; wait`))
		pids := r.pids()
		r.awaitHealth("a", true)
		if !agentIsUp {
			r.Close()
		}
		saved := must(readRecord(r.Own("instances", ownID("a")), ownID("a")))
		must(0, unix.Kill(saved.Shim, unix.SIGKILL))
		if agentIsUp {
			r.awaitExit("a")
		} else {
			r.loop.Await(func() bool { return !saved.lives() })
			r.open()
		}
		r.checkGone(pids...)
	}
}

// startAsReleased starts an instance as release 1.0 did: with no shim, and a record with no sum.
func (r *rig) startAsReleased(id, text string) record {
	saved := record{Format: 1, Instance: script(id, text), Port: 1, OwnCopy: true, OwnUser: true}
	saved.Instance.Env = map[string]string{"LODESTAR_APP": "web", "LODESTAR_GENERATION": "1"}
	log, runAs := must(r.CreateLog("web", false)), r.userOf("web")
	defer log.Close()
	must(0, provideData(r.Path("data", "web"), runAs.uid, runAs.gid))
	cmd := exec.Command("/bin/sh", "-c", text)
	cmd.Dir, cmd.Env, cmd.Stdout, cmd.SysProcAttr = "/", []string{Marker(saved.Instance.ID), "PATH=/usr/bin:/bin"}, log, &syscall.SysProcAttr{Setsid: true}
	if runAs != agentsOwn {
		cmd.SysProcAttr.Credential = &syscall.Credential{Uid: uint32(runAs.uid), Gid: uint32(runAs.gid)}
	}
	must(0, cmd.Start())
	saved.PID, saved.Birth = cmd.Process.Pid, birth(cmd.Process.Pid)
	must(0, os.WriteFile(r.Own("instances", saved.Instance.ID), wire.Encode(saved), 0o600))
	return saved
}

func TestWhatTheReleasedAgentStartedIsAdoptedStoppedAndReaped(t *testing.T) {
	for _, recorded := range []bool{true, false} {
		r := newRig(t)
		r.Close()
		saved := r.startAsReleased("a", `sh -c '`+flushes+`'; echo wrapper`)
		leader, pids := saved.PID, r.pids()
		if !recorded {
			saved.PID, saved.Birth = 0, ""
			must(0, os.WriteFile(r.Own("instances", ownID("a")), wire.Encode(saved), 0o600))
		}
		r.open()
		r.awaitHealth("a", true)
		r.Stop("a")
		if exit := r.awaitExit("a"); exit.Problem != "signal: terminated" || !strings.HasSuffix(r.output(), "flushed\n") {
			t.Errorf("got %+v and %q", exit, r.output())
		}
		if r.checkGone(pids...); unix.Kill(leader, 0) == nil {
			t.Error("it is left a zombie")
		}
	}
}

func TestWorkersEndWithALeaderThatDiedUnwatched(t *testing.T) {
	r := newRig(t)
	r.Close()
	saved := r.startAsReleased("a", `env -i sleep 100 & echo $!; wait`)
	workers := r.pids()
	must(0, unix.Kill(saved.PID, unix.SIGKILL))
	must(unix.Wait4(saved.PID, nil, 0, nil))
	r.open()
	r.checkGone(workers...)
}

func TestNoFlippedBitIsBelieved(t *testing.T) {
	path := filepath.Join(t.TempDir(), ownID("a"))
	whole := record{Format: recordFormat, Instance: script("a", "true"), Port: 1, PID: 2, Birth: "b", Shim: 3, ShimBirth: "c"}
	for bit := range 8 * len(whole.encode()) {
		data := whole.encode()
		data[bit/8] ^= 1 << (bit % 8)
		must(0, os.WriteFile(path, data, 0o600))
		if got, err := readRecord(path, ownID("a")); !errors.Is(err, errDamaged) {
			t.Fatalf("with bit %d flipped: %+v, %v", bit, got, err)
		}
	}
	whole.Format++
	must(0, os.WriteFile(path, whole.encode(), 0o600))
	if _, err := readRecord(path, ownID("a")); errors.Is(err, errDamaged) || err == nil || !strings.Contains(err.Error(), "format 2") {
		t.Errorf("a newer record: %v", err)
	}
}

func TestAnInstanceWithADamagedRecordIsEnded(t *testing.T) {
	for _, released := range []bool{true, false} {
		r := newRig(t)
		if released {
			r.startAsReleased("damaged", flushes)
		} else {
			r.Start(script("damaged", "exec env -i sh -c '"+flushes+"'"))
		}
		pids, path := r.pids(), r.Own("instances", ownID("damaged"))
		r.Close()
		// Generation 1 reads as 17.
		must(0, os.WriteFile(path, bytes.Replace(must(os.ReadFile(path)), []byte("web\x03\x01"), []byte("web\x03\x11"), 1), 0o600))
		if r.open(); len(r.survivors) != 0 || !strings.HasSuffix(r.output(), "flushed\n") {
			t.Errorf("%v survive, and it printed %q", r.survivors, r.output())
		}
		r.checkGone(pids...)
	}
}

func TestASurvivorKnowsItsAge(t *testing.T) {
	const least = 100 * time.Millisecond
	r, began := newRig(t), time.Now()
	r.Start(script("a", "exec sleep 600"))
	r.awaitHealth("a", true)
	r.Close()
	time.Sleep(least)
	r.open()
	if age := r.survivors[0].Age; age < least || age > time.Since(began)+time.Second {
		t.Errorf("it is %v old, after %v", age, time.Since(began))
	}
}

func TestTheNextAgentHearsOfNoExitThatWasAskedFor(t *testing.T) {
	r := newRig(t)
	r.Start(script("a", "exec sleep 600"))
	r.awaitHealth("a", true)
	r.Close()
	left := must(readRecord(r.Own("instances", ownID("a")), ownID("a")))
	left.askToStop()
	r.loop.Await(func() bool { return !left.lives() })
	if r.open(); len(r.survivors) != 0 {
		t.Errorf("survivors: %+v", r.survivors)
	}
}
