package boxdir

import (
	"os"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"lodestar/internal/platform/tooltest"
)

// refusal is a file system's answer to a call whose argument has some value.
type refusal struct {
	call, argument, value uint32
	answer                unix.Errno
}

var (
	noReplace = refusal{unix.SYS_RENAMEAT2, 4, unix.RENAME_NOREPLACE, unix.EINVAL}
	noLinks   = refusal{unix.SYS_LINKAT, 4, 0, unix.EPERM}
)

// refuse holds for the rest of this goroutine, whose thread ends with it.
func refuse(t *testing.T, refusals ...refusal) {
	runtime.LockOSThread()
	const load, equals, ret = unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, unix.BPF_RET | unix.BPF_K
	var filter []unix.SockFilter
	for _, r := range refusals {
		filter = append(filter, []unix.SockFilter{
			{Code: load}, {Code: equals, K: r.call, Jf: 3},
			{Code: load, K: 16 + 8*r.argument}, {Code: equals, K: r.value, Jf: 1},
			{Code: ret, K: unix.SECCOMP_RET_ERRNO | uint32(r.answer)},
		}...)
	}
	filter = append(filter, unix.SockFilter{Code: ret, K: unix.SECCOMP_RET_ALLOW})
	must(0, unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0))
	program := &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	_, _, failure := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, 0, uintptr(unsafe.Pointer(program)))
	if failure != 0 {
		tooltest.Lacks(t, "seccomp: "+failure.Error())
	}
}

// ready lists, on the caller's thread, the files that could be packed.
func (m machine) ready() (names []string, problem string) {
	opened := must(m.openBox(box))
	defer opened.close()
	files, problem, err := opened.list(100)
	m.Seen.order(box, files, m.still())
	for _, file := range must(files, err) {
		if !file.withheld && !file.isOpen() {
			names = append(names, file.name)
		}
	}
	return names, problem
}

func TestWritersAreFoundWhereThereAreNoLeases(t *testing.T) {
	t.Parallel()
	for name, answer := range map[string]unix.Errno{"NFS 4": unix.EAGAIN, "NFS 3": unix.EINVAL, "another owner": unix.EACCES} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newMachine(t)
			m.put("closed", "one")
			m.put("reopened", "one")
			id, _, _ := m.pack(100)
			writing := must(os.OpenFile(m.path("reopened"), os.O_WRONLY, 0))
			defer writing.Close()
			reading := must(os.Open(m.path("closed")))
			defer reading.Close()
			refuse(t, refusal{unix.SYS_FCNTL, 1, unix.F_SETLEASE, answer})
			names, _ := m.ready()
			if !slices.Equal(names, []string{"closed"}) {
				t.Errorf("%v could be packed", names)
			}
			must(0, m.remove(id))
			if !slices.Equal(m.left(), []string{"reopened"}) {
				t.Errorf("the folder has %v", m.left())
			}
		})
	}
}

func TestWithNoLeasesAFileThatWasWrittenInPlaceMustStandStill(t *testing.T) {
	t.Parallel()
	m := newMachine(t)
	expect := func(want ...string) {
		t.Helper()
		if names, _ := m.ready(); !slices.Equal(names, want) {
			t.Errorf("%v could be packed, and not %v", names, want)
		}
	}
	wait := func() {
		for file, since := range m.Seen.boxes[box].unchanged {
			m.Seen.boxes[box].unchanged[file] = since.Add(-5 * time.Minute)
		}
	}
	m.put("renamed", "whole")
	must(0, os.WriteFile(m.path("scan"), []byte("row 1"), 0o600))
	expect("renamed", "scan")
	refuse(t, refusal{unix.SYS_FCNTL, 1, unix.F_SETLEASE, unix.EAGAIN})
	expect("renamed")
	wait()
	must(0, os.WriteFile(m.path("scan"), []byte("row 1, row 2"), 0o600))
	expect("renamed")
	wait()
	expect("renamed", "scan")
}

func TestAHiddenFileIsPutBackWhateverTheFileSystemLacks(t *testing.T) {
	t.Parallel()
	for name, refusals := range map[string][]refusal{"a rename that replaces nothing": {noReplace}, "links too": {noReplace, noLinks}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newMachine(t)
			m.put(hiddenPrefix+"1.dump", "old")
			m.put("dump", "new")
			refuse(t, refusals...)
			var taken []string
			for range 2 {
				names, _ := m.ready()
				for _, name := range names {
					taken = append(taken, string(must(os.ReadFile(m.path(name)))))
					must(0, os.Remove(m.path(name)))
				}
			}
			if !slices.Equal(taken, []string{"new", "old"}) || len(m.left()) > 0 {
				t.Errorf("%v were taken, and %v are left", taken, m.left())
			}
		})
	}
}

func TestAFileThatStaysHiddenIsNamed(t *testing.T) {
	t.Parallel()
	m := newMachine(t)
	m.put(hiddenPrefix+"1.dump", "old")
	failing := noReplace
	failing.answer = unix.EIO
	refuse(t, failing)
	_, problem := m.ready()
	if !strings.Contains(problem, `"dump" is not sent`) {
		t.Errorf("the problem is %q", problem)
	}
}
