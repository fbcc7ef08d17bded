//go:build integration

package cli_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/search/symbols"
	"github.com/spur-search/spur/test/knownbug"
)

func TestAMatchAcrossLinesIsOnePlaceForAnEditor(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "--vimgrep prints a match across lines once for each line", "one match is several places")
	u, _ := withShop(t)
	require.Equal(t, "acme/shop/cart.py:1:1:class Cart:\n", u.must("search", "--vimgrep", `/class Cart:\n +def/`), "one match is several places")
}

func TestTheBestDefinitionHasTheCaseThatWasTyped(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "with one line asked for, symbol: may show a definition in another case", "the line is a namesake's")
	u := newUser(t)
	u.pushFolder("o/r", files{"sessions.py": "def session():\n    pass\nclass Session:\n    pass\n"})
	require.Contains(t, u.run("search", "--max-lines=1", "symbol:Session").Stdout, "class Session", "the line is a namesake's")
}

func TestAPastedErrorThatEndsWithAPathFindsItsSource(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "a pasted error that has a qualifier's name and a colon is an invalid query", "the source isn't found")
	u := newUser(t)
	u.pushFolder("o/r", files{"load.go": "package p\n\nvar err = fmt.Errorf(\"cannot open the volume at path: %s\", name)\n"})
	require.Contains(t, u.run("search", "cannot open the volume at path: data").Stdout, "load.go", "the source isn't found")
}

func TestAFileWithTooManyDefinitionsCanBeExcluded(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "no query excludes a file with too many definitions, so GitHub's API refuses symbol: beside one", "it can't be excluded")
	var header strings.Builder
	for i := range symbols.MaxDefinitions + 1 {
		fmt.Fprintf(&header, "#define R%d 1\n", i)
	}
	u := newUser(t)
	u.pushFolder("o/r", files{"chip.h": header.String(), "main.c": "void start(void) {}\n"})
	page := u.getAsGitHub(u.AdminToken, u.URL+"/api/v3/search/code?q=symbol:start+-is:oversized")
	require.Equal(t, []string{"o/r/main.c"}, page.names(), "it can't be excluded")
}
