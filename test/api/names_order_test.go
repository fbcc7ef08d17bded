//go:build integration

package api_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNamesOfAQuery(t *testing.T) {
	inWorlds(t, map[string]func(*world){
		"each alternative's definition goes first": alternativesHaveNames,
		"a whole word goes first in any script":    wholeWordsInAnyScript,
	})
}

// In both tests the better match is a test's file, which would otherwise come last.

func alternativesHaveNames(w *world) {
	w.create("r")
	w.push("r", files{"a_test.go": "package a\nfunc getY() {}\n", "b.go": "package a\nvar _ = getY()\n"})
	var many []string
	for i := range 30 {
		many = append(many, fmt.Sprint("name", i))
	}
	for _, regex := range []string{`getX|getY`, `\b(getX|getY)\(`, `get(X|Y)`, `getY\([^\n]*`, strings.Join(many, "|") + "|getY"} {
		first := w.search("repo:@/r /" + regex + "/").Results[0]
		require.Equal(w, "a_test.go", first.Locations[0].Path, regex)
		require.True(w, first.Lines[0].Definition, regex)
	}
}

func wholeWordsInAnyScript(w *world) {
	w.create("r")
	w.push("r", files{"part.py": "print(dateigrößen, приветствие, Straße, cafés)\n", "tests/whole.py": "print(größe, привет, Stra, cafe\u0301)\n"})
	for _, word := range []string{"größe", "привет", "ПРИВЕТ", "Stra", "café"} {
		require.Equal(w, "tests/whole.py", w.search("repo:@/r " + word).Results[0].Locations[0].Path, word)
	}
}
