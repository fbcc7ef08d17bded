package terminal_test

import (
	"encoding/json"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/terminal"
	"github.com/spur-search/spur/test/tier"
)

func TestSafe(t *testing.T) {
	for text, want := range map[string]string{
		"plain\tcafé 日本 \uFFFD": "plain\tcafé 日本 \uFFFD",
		"\x1b[2Jgone\r\n":       `\x1b[2Jgone\x0d\x0a`,
		"r\xe9s\x7f":            `r\xe9s\u007f`,
		"\u009b2J \u202Eevil":   `\u009b2J \u202eevil`,
	} {
		require.Equal(t, want, terminal.Safe(text))
	}
}

func TestSafeKeepsTheValueOfJSON(t *testing.T) {
	const text = "\x1b\x7f\u009b\\\u202E"
	encoded, err := json.Marshal(text)
	require.NoError(t, err)
	var decoded string
	require.NoError(t, json.Unmarshal([]byte(terminal.Safe(string(encoded))), &decoded))
	require.Equal(t, text, decoded)
}

func TestShellWordComesBackFromAShell(t *testing.T) {
	tier.Program(t, "bash")
	for _, text := range []string{"", `a "b" $HOME !x \n *`, "don't `id`", "é\tx", "a\nb\x1b[2Ja'\\"} {
		word := terminal.ShellWord(text)
		require.Equal(t, word, terminal.Safe(word))
		out, err := exec.CommandContext(t.Context(), "bash", "-c", "printf %s "+word).Output()
		require.NoError(t, err)
		require.Equal(t, text, string(out))
	}
}
