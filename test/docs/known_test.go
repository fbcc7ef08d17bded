package docs_test

import (
	"io/fs"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	testFunction = regexp.MustCompile(`(?ms)^func (Test\w+)\([^\n]*\{\n.*?^}`)
	namedTest    = regexp.MustCompile("`(Test\\w+)")
)

func TestTheKnownIssuesAreThoseOfTheMarkedTests(t *testing.T) {
	var listed []string
	for _, match := range namedTest.FindAllStringSubmatch(read(t, "docs/known-issues.md"), -1) {
		listed = append(listed, match[1])
	}
	marked := markedTests(t)
	assert.Subset(t, listed, marked, "a marked test is not among the known issues")
	assert.Subset(t, marked, listed, "a known issue has no marked test")
}

// markedTests returns the names of the tests that are expected to fail, in whole or in part.
func markedTests(t *testing.T) (names []string) {
	require.NoError(t, fs.WalkDir(root, ".", func(file string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(file, "_test.go") || strings.HasPrefix(file, "test/knownbug/") {
			return err
		}
		for _, function := range testFunction.FindAllStringSubmatch(read(t, file), -1) {
			if strings.Contains(function[0], "knownbug.Expect(") {
				names = append(names, function[1])
			}
		}
		return nil
	}))
	return names
}
