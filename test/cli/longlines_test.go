//go:build integration

package cli_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestACutLineIsMarkedEverywhere(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	long := strings.Repeat("x", 2000)
	u.pushFiles("o/r", files{"a": "start" + long + "\n" + long + "end\n"})
	call := u.tools()
	for query, line := range map[string]string{"start": `startx+…`, "end": `…x+end`} {
		require.Regexp(t, `:\d:`+line+"\n$", u.must("search", query))
		require.Regexp(t, "^"+line+"$", u.exportCSV(query)[0][3])
		require.Regexp(t, `(?s)^All distinct files.*Long lines are cut.*\d:`+line+"\n$", call("search", map[string]any{"query": query}))
	}
	require.Regexp(t, `-2-x+…\n$`, u.must("search", "-A1", "start"))
	require.Contains(t, u.run("search", "-o", "start").Stderr, "only the matches near")
}
