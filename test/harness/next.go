package harness

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

// NextVersion is what NextBinary calls itself.
const NextVersion = "next"

// NextRow is a row of the catalog that only NextBinary's format has. It holds the newest entry's epoch.
const NextRow = "~next"

// NextBinary returns the path of a spur that stands for the next release. It is this one with a new format: the
// certificate has one more protocol, the fold has one more rule, and a shard's manifests and segments have later versions.
// The changes are made to copies of the sources, so the released binary has no trace of them.
func NextBinary(t testing.TB) string {
	t.Helper()
	path, err := buildNext()
	require.NoError(t, err)
	return path
}

// sourceChange replaces the one group in a file's first match of a pattern.
type sourceChange struct {
	file, pattern string
	replace       func(string) string
}

func raise(number string) string {
	n, _ := strconv.Atoi(number) // The pattern has checked it.
	return strconv.Itoa(n + 1)
}

var nextChanges = []sourceChange{
	{"internal/base/release/format.go", `\tFormat = (\d+)`, raise},
	{"internal/base/release/format.go", `\tOldestFormat = (\d+)`, func(string) string { return "Format - 1" }},
	{"internal/base/release/format.go", `\tShardFormat = (\d+)`, func(string) string { return "Format" }},
	{"internal/index/shard/manifest.go", `\tmanifestVersion = (\d+)`, raise},
	{"internal/index/segment/format.go", `\tversion = (\d+)`, raise},
	{"internal/cluster/catalog/state/upgrade.go", `\t(return t.run\(\))`, func(old string) string {
		return fmt.Sprintf("if t.meta.Format == Format { t.rows.Set(rows.Key(%q), rows.Key{}.Epoch(t.meta.Epoch)) }\n%s", NextRow, old)
	}},
}

var buildNext = sync.OnceValues(func() (string, error) {
	return buildAs("test-next", func(root, dir string) ([]string, error) {
		overlay, err := writeOverlay(root, dir, nextChanges)
		return append(versionFlags(NextVersion), "-overlay", overlay), err
	})
})

// writeOverlay puts the changed sources into dir, and returns the file that lists them for the go command.
func writeOverlay(root, dir string, changes []sourceChange) (string, error) {
	copies := map[string]string{}
	for i, change := range changes {
		original := filepath.Join(root, change.file)
		from, isCopied := copies[original]
		if !isCopied {
			from = original
		}
		source, err := os.ReadFile(from)
		if err != nil {
			return "", err
		}
		at := regexp.MustCompile(change.pattern).FindSubmatchIndex(source)
		if at == nil {
			return "", fmt.Errorf("%s no longer matches %s, so it can't be changed", change.file, change.pattern)
		}
		changed := string(source[:at[2]]) + change.replace(string(source[at[2]:at[3]])) + string(source[at[3]:])
		copies[original] = filepath.Join(dir, fmt.Sprint(i, ".txt"))
		if err := os.WriteFile(copies[original], []byte(changed), 0o600); err != nil {
			return "", err
		}
	}
	list, err := json.Marshal(map[string]any{"Replace": copies})
	if err != nil {
		return "", err
	}
	path := filepath.Join(dir, "overlay.json")
	return path, os.WriteFile(path, list, 0o600)
}
