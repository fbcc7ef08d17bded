//go:build stress

package knownbug

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAMarkedTestNeverFailsAndSaysWhetherItsBugShows(t *testing.T) {
	report := filepath.Join(t.TempDir(), "report")
	t.Setenv(reportVariable, report)
	apart := os.Getenv(strictVariable) != ""
	if apart && os.Getenv("KNOWNBUG_EXAMPLES") == "" {
		t.Skip("the examples fail on purpose")
	}
	t.Setenv("KNOWNBUG_EXAMPLES", "1")

	for _, example := range []struct {
		name string
		test func(*testing.T)
	}{
		{"fails (at once)", func(t *testing.T) { t.Fatal("wrong") }},
		{"panics", func(*testing.T) { panic("wrong") }},
		{"passes", func(*testing.T) {}},
		{"skips", func(t *testing.T) { t.Skip("a program is missing") }},
	} {
		t.Run(example.name, func(t *testing.T) {
			Expect(t, "it "+example.name)
			example.test(t)
		})
	}
	if apart {
		return
	}

	lines, err := os.ReadFile(report)
	require.NoError(t, err)
	require.Equal(t, ""+
		"known bug still shows: it fails (at once) ("+t.Name()+"/fails_(at_once))\n"+
		"known bug still shows: it panics ("+t.Name()+"/panics)\n"+
		"known bug NO LONGER SHOWS: it passes ("+t.Name()+"/passes)\n"+
		"known bug can't be tried here: it skips ("+t.Name()+"/skips)\n", string(lines))
}
