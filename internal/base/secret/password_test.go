package secret

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAPasswordMayBeginAsACommentDoes(t *testing.T) {
	path := filepath.Join(t.TempDir(), "secret")
	require.NoError(t, os.WriteFile(path, []byte("# Put it here.\n"), 0o600))
	current, err := FollowPassword(path)
	require.ErrorIs(t, err, ErrNoToken)
	for text, want := range map[string]string{"#9kQ!x\n": "#9kQ!x", "# From the provider\n#a b\n": "#a b", "#old\nnew\n": "new"} {
		require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
		require.Equal(t, want, current())
	}
}
