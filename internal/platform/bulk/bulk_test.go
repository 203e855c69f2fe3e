package bulk

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"
)

// counting counts the calls that would reach the kernel.
type counting struct {
	net.Conn
	calls int
}

func (c *counting) Read(p []byte) (int, error) {
	c.calls++
	return c.Conn.Read(p)
}

func (c *counting) Write(p []byte) (int, error) {
	c.calls++
	return c.Conn.Write(p)
}

func pipe(t *testing.T) (near, far *conn) {
	a, b := net.Pipe()
	t.Cleanup(func() { _, _ = a.Close(), b.Close() })
	return &conn{Conn: &counting{Conn: a}}, &conn{Conn: &counting{Conn: b}}
}

// pass writes records of some sizes, and checks that the same bytes are read.
func pass(t *testing.T, near, far *conn, sizes []int, readSize func() int) {
	t.Helper()
	var records [][]byte
	for i, size := range sizes {
		records = append(records, make([]byte, size))
		_, _ = rand.NewChaCha8([32]byte{byte(i)}).Read(records[i])
	}
	go func() {
		var reused []byte
		for _, record := range records {
			reused = append(reused[:0], record...)
			if n, err := near.Write(reused); n != len(record) || err != nil {
				t.Errorf("wrote %d of %d bytes: %v", n, len(record), err)
			}
		}
	}()
	for want := bytes.Join(records, nil); len(want) > 0; {
		got := make([]byte, readSize())
		n, err := far.Read(got)
		if err != nil || !bytes.HasPrefix(want, got[:n]) {
			t.Fatalf("other bytes came, %d before the end: %v", len(want), err)
		}
		want = want[n:]
	}
	synctest.Wait()
}

func TestALongMessageTakesFewCallsAndDoesNotWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := pipe(t)
		sizes, began := []int{100}, time.Now()
		for range 200 {
			sizes = append(sizes, fullRecord+22)
		}
		pass(t, near, far, append(sizes, 100), func() int { return fullRecord + 512 })
		if writes, reads := near.Conn.(*counting).calls, far.Conn.(*counting).calls; writes > 20 || reads > 20 || time.Since(began) > 0 {
			t.Errorf("it took %d writes, %d reads and %v", writes, reads, time.Since(began))
		}
		if near.held != nil || far.ahead != nil {
			t.Error("an idle connection keeps a buffer")
		}
	})
}

func TestDrawnRecordsArriveInOrderWhicheverIsLast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := pipe(t)
		draw, kinds := rand.New(rand.NewPCG(1, 2)), []int{1, 500, fullRecord - 1, fullRecord, fullRecord + 22, bufferSize - 1, bufferSize, bufferSize + 1}
		for range 50 {
			sizes := make([]int, 1+draw.IntN(6))
			for i := range sizes {
				sizes[i] = kinds[draw.IntN(len(kinds))]
			}
			pass(t, near, far, sizes, func() int { return kinds[draw.IntN(len(kinds))] })
		}
	})
}

func TestNothingFollowsBytesThatWereLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, _ := pipe(t)
		_ = near.SetWriteDeadline(time.Now().Add(time.Second))
		_, _ = near.Write(make([]byte, fullRecord))
		time.Sleep(time.Minute)
		_ = near.SetWriteDeadline(time.Time{})
		if _, err := near.Write([]byte("more")); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("the next write gave %v", err)
		}
	})
}

func TestAReadGoesOnAfterItsDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := pipe(t)
		whole := func() int { return fullRecord }
		pass(t, near, far, []int{fullRecord}, whole)
		_ = far.SetReadDeadline(time.Now())
		if _, err := far.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("a late read gave %v", err)
		}
		_ = far.SetReadDeadline(time.Time{})
		pass(t, near, far, []int{fullRecord, fullRecord, 1}, whole)
		_ = near.Close()
		if _, err := far.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
			t.Errorf("the end gave %v", err)
		}
	})
}
