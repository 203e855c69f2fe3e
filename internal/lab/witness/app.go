// Package witness is the app that the lab deploys, and the lab's listener for it.
//
// Each instance and hook reports itself over a local socket, so the record
// owes nothing to what Lodestar says of itself. An instance holds its
// connection for life: the lab sees it close when the process is gone.
package witness

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"os"
	"strconv"
	"time"

	"lodestar/internal/lab/play"
)

// The variables that a run adds to those of play.Program.
const (
	EnvRun   = "LAB_RUN"   // names the run
	EnvFiles = "LAB_FILES" // HashFiles of what was submitted
)

// greeting is the first thing that a process says. An instance then says
// whether its files are intact, and last of all why it ends, if it knows.
type greeting struct {
	Hook       bool
	App        string
	Generation uint64
	Version    int
}

// socketName is abstract, so that it needs no directory that apps can reach.
func socketName(run, cluster, machine string) string {
	return fmt.Sprintf("@lodestar-lab/%s/%s/%s", run, cluster, machine)
}

func greet(hook bool) (net.Conn, error) {
	generation, generationErr := strconv.ParseUint(os.Getenv("LODESTAR_GENERATION"), 10, 64)
	version, versionErr := strconv.Atoi(os.Getenv(play.VersionEnv))
	if err := errors.Join(generationErr, versionErr); err != nil {
		return nil, fmt.Errorf("this process was not deployed by the lab: %w", err)
	}
	conn, err := net.Dial("unix", socketName(os.Getenv(EnvRun), os.Getenv("LODESTAR_CLUSTER"), os.Getenv("LODESTAR_MACHINE")))
	if err != nil {
		return nil, err
	}
	return conn, json.NewEncoder(conn).Encode(greeting{Hook: hook, App: os.Getenv("LODESTAR_APP"), Generation: generation, Version: version})
}

// RunHook reports that the hook ran, and returns once the lab has noted it.
func RunHook() error {
	conn, err := greet(true)
	if err != nil {
		return err
	}
	defer conn.Close()
	_, err = io.Copy(io.Discard, conn)
	return err
}

// RunApp reports a start, and answers health checks until ctx or the lab ends.
func RunApp(ctx context.Context) error {
	conn, err := greet(false)
	if err != nil {
		return err
	}
	ended := make(chan error, 2)
	go func() {
		_, err := io.Copy(io.Discard, conn)
		ended <- errors.Join(errors.New("the lab has ended"), err)
	}()
	go func() { ended <- serve(conn) }()
	select {
	case <-ctx.Done():
		return nil
	case err := <-ended:
		fmt.Fprint(conn, err) // its own log is lost at the next start
		return err
	}
}

func serve(lab net.Conn) error {
	files, err := HashFiles(".")
	if err != nil {
		fmt.Println(err)
	}
	if err := json.NewEncoder(lab).Encode(err == nil && files == os.Getenv(EnvFiles)); err != nil {
		return err
	}
	status := http.StatusOK
	if os.Getenv(play.BrokenEnv) != "" {
		status = http.StatusInternalServerError
		fmt.Println("this version is broken on purpose")
	}
	server := http.Server{
		Addr:              net.JoinHostPort("127.0.0.1", os.Getenv("PORT")),
		ReadHeaderTimeout: time.Minute,
		Handler:           http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(status) }),
	}
	return server.ListenAndServe()
}

// HashFiles sums up the names, types, executable bits and contents under dir.
// It shares no code with releases, whose correctness it witnesses.
func HashFiles(dir string) (string, error) {
	files, sum, buffer := os.DirFS(dir), sha256.New(), make([]byte, 128<<10)
	err := fs.WalkDir(files, ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		fmt.Fprintf(sum, "%q %v\n", path, entry.Type())
		switch {
		case entry.Type() == fs.ModeSymlink:
			target, err := fs.ReadLink(files, path)
			fmt.Fprintf(sum, "%q\n", target)
			return err
		case entry.Type().IsRegular():
			return hashFile(sum, files, path, buffer)
		}
		return nil
	})
	return fmt.Sprintf("%.6x", sum.Sum(nil)), err
}

func hashFile(sum io.Writer, files fs.FS, path string, buffer []byte) error {
	file, err := files.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	fmt.Fprintln(sum, info.Size(), info.Mode()&0o100 != 0)
	_, err = io.CopyBuffer(sum, io.LimitReader(file, info.Size()), buffer)
	return err
}
