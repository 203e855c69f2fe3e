package faulthost

import (
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestAPartitionIsSilentAndLosesNothingOfAStream(t *testing.T) {
	dir := t.TempDir()
	host := Host(t.Context(), dir)
	set := func(condition Condition) {
		check(t, Set(dir, condition))
		for host.ClockError() != condition.Skew {
			time.Sleep(time.Millisecond)
		}
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	defer listener.Close()
	inside, err := host.Dial(t.Context(), "tcp", listener.Addr().String())
	check(t, err)
	outside, err := listener.Accept()
	check(t, err)
	defer outside.Close()

	set(Condition{Partitioned: true, Skew: time.Hour})
	_, err = inside.Write([]byte("hello"))
	check(t, errors.Join(err, inside.Close(), outside.SetReadDeadline(time.Now().Add(100*time.Millisecond))))
	if heard, err := io.ReadAll(outside); len(heard) > 0 || !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("%q and %v crossed the partition", heard, err)
	}

	set(Condition{})
	check(t, outside.SetReadDeadline(time.Time{}))
	if heard, err := io.ReadAll(outside); string(heard) != "hello" || err != nil {
		t.Errorf("after healing, got %q and %v", heard, err)
	}
}
