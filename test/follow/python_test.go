//go:build integration

package follow_test

import (
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/contract"
)

// pythonLibrary returns some of the standard library, or nothing if python3 isn't on PATH.
func pythonLibrary(t *testing.T) []checkout {
	root, err := exec.CommandContext(t.Context(), "python3", "-c", "import sysconfig; print(sysconfig.get_path('stdlib'))").Output()
	if err != nil {
		t.Log("Python is left out:", err)
		return nil
	}
	return []checkout{{"python/library", strings.TrimSpace(string(root)), []string{"asyncio", "email", "json", "logging"}}}
}

// pythonClicks returns the uses that testdata/oracle.py can resolve.
func pythonClicks(t *testing.T, _ string, files []contract.File) []click {
	texts := map[string]string{}
	for _, file := range files {
		texts[file.Path] = file.Content
	}
	input, err := json.Marshal(texts)
	require.NoError(t, err)
	oracle := exec.CommandContext(t.Context(), "python3", "-W", "ignore", "testdata/oracle.py")
	oracle.Stdin, oracle.Stderr = bytes.NewReader(input), os.Stderr
	output, err := oracle.Output()
	require.NoError(t, err)
	var found struct {
		Names, Attributes int
		Clicks            []click
	}
	require.NoError(t, json.Unmarshal(output, &found))
	t.Logf("the files read %d bare names and %d attributes", found.Names, found.Attributes)
	return found.Clicks
}
