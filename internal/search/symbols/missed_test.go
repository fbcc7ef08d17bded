package symbols

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/test/knownbug"
)

func TestFunctionsInOddPlacesAreDefinitions(t *testing.T) {
	knownbug.Expect(t, "symbol: misses functions among C#'s top-level statements, and in a shell's command substitution", "definitions are missed")
	found := map[Grammar]int{}
	for grammar, text := range map[Grammar]string{
		CSharp: "using System;\nConsole.WriteLine(Add(1, 2));\n\nstatic int Add(int a, int b)\n{\n    return a + b;\n}\n",
		Shell:  "out=\"$(\nmake_report() {\n  echo hi\n}\nmake_report\n)\"\n",
	} {
		found[grammar] = len(Find(grammar, []byte(text), nil))
	}
	require.Equal(t, map[Grammar]int{CSharp: 1, Shell: 1}, found, "definitions are missed")
}
