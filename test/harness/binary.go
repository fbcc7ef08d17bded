// Package harness runs the real spur binary for tests.
//
// Up starts a whole cluster under `spur up`. NewFleet, on Linux, starts each role by its own command,
// on a network that the test can cut. Everything lives in a temporary folder, on loopback addresses,
// and ends with the test. A failed test prints the end of each log, and a panic or a data race in
// any process fails the test.
package harness

import (
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/gofrs/flock"
	"github.com/stretchr/testify/require"
)

// Binary returns the path of the spur binary, built from the working tree. With SPUR_TEST_RACE
// set, it is built with the race detector. SPUR_TEST_BINARY names one to test instead, such as a release.
func Binary(t testing.TB) string {
	t.Helper()
	if other := os.Getenv("SPUR_TEST_BINARY"); other != "" {
		return other
	}
	path, err := build()
	require.NoError(t, err)
	return path
}

var build = sync.OnceValues(func() (string, error) {
	return buildAs("test", func(string, string) ([]string, error) { return nil, nil })
})

// buildAs builds spur in the folder bin/NAME. prepare gets the module's folder and that one, and returns more flags for the go command.
func buildAs(name string, prepare func(root, dir string) ([]string, error)) (string, error) {
	var flags []string
	// It finds races inside real processes. It is off because they then run several times slower.
	// Turn it on after a change to concurrent code.
	if os.Getenv("SPUR_TEST_RACE") != "" {
		name += "-race"
		flags = append(flags, "-race")
	}
	return inBuildFolder(name, func(root, path string) error {
		if err := dependOnSources(root); err != nil {
			return err
		}
		more, err := prepare(root, filepath.Dir(path))
		if err != nil {
			return err
		}
		return compile(root, path, slices.Concat(flags, more))
	})
}

// inBuildFolder has produce make the binary bin/NAME/spur, and returns its path. produce gets the module's folder and that path.
func inBuildFolder(name string, produce func(root, path string) error) (string, error) {
	module, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return "", fmt.Errorf("finding the module: %w", err)
	}
	root := filepath.Dir(strings.TrimSpace(string(module)))
	dir := filepath.Join(root, "bin", name)
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return "", err
	}
	// Test packages run side by side. The first links the binary, and the rest find it current.
	lock := flock.New(filepath.Join(dir, "lock"))
	if err := lock.Lock(); err != nil {
		return "", err
	}
	defer lock.Close()
	path := filepath.Join(dir, "spur")
	return path, produce(root, path)
}

func compile(sources, path string, flags []string) error {
	command := exec.Command("go", slices.Concat([]string{"build", "-buildvcs=false"}, flags, []string{"-o", path, "./cmd/spur"})...)
	command.Dir = sources
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("building spur: %w\n%s", err, output)
	}
	return nil
}

// dependOnSources lists the binary's source folders. `go test` notes what a test has listed, so it
// won't reuse a cached pass after a change to code that the test only runs and doesn't import.
func dependOnSources(root string) error {
	for _, dir := range []string{"api", "client", "cmd", "internal"} {
		err := filepath.WalkDir(filepath.Join(root, dir), func(_ string, _ fs.DirEntry, err error) error { return err })
		if err != nil {
			return err
		}
	}
	return nil
}
