package tier

import (
	"os"
	"os/exec"
	"strings"
	"testing"
)

// equippedVariable says that every program which a test needs has been installed. CI sets it, so that no test is skipped unseen.
const equippedVariable = "SPUR_TEST_EQUIPPED"

// Lacks ends a test that can't run without something. It is skipped, unless the machine should have everything.
func Lacks(t testing.TB, what string) {
	t.Helper()
	if os.Getenv(equippedVariable) != "" {
		t.Fatalf("it needs %s, and %s says that nothing may be missing", what, equippedVariable)
	}
	t.Skipf("it needs %s", what)
}

// Program returns the path of a program that goes by one of these names, or ends the test as Lacks does.
func Program(t testing.TB, names ...string) string {
	t.Helper()
	for _, name := range names {
		if path, err := exec.LookPath(name); err == nil {
			return path
		}
	}
	Lacks(t, strings.Join(names, " or ")+" on PATH")
	return ""
}
