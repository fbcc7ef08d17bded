package auth

import (
	"crypto/sha256"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func adminTokens(t *testing.T, text string) *AdminTokens {
	tokens := &AdminTokens{path: filepath.Join(t.TempDir(), "admin-token")}
	require.NoError(t, os.WriteFile(tokens.path, []byte(text), 0o600))
	require.NoError(t, tokens.Reload())
	return tokens
}

func TestAdminTokensRotateWithoutARestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tokens := adminTokens(t, "old\n")
		go tokens.Watch(t.Context(), slog.New(slog.DiscardHandler))
		seal := adminSeal(sha256.Sum256([]byte("old")), "secret")
		require.False(t, tokens.sealed(seal, "another secret"))
		for _, step := range []struct{ file, valid string }{{"# a note\n old \r\n\nnew", "old new"}, {"", "old new"}, {"new\n", "new"}} {
			require.NoError(t, os.WriteFile(tokens.path, []byte(step.file), 0o600))
			time.Sleep(reloadEvery)
			synctest.Wait()
			var valid []string
			for _, token := range []string{"old", "new", "", "# a note"} {
				if tokens.Has(sha256.Sum256([]byte(token))) {
					valid = append(valid, token)
				}
			}
			require.Equal(t, strings.Fields(step.valid), valid)
			require.Equal(t, valid[0] == "old", tokens.sealed(seal, "secret"), "a session ends with its token")
		}
	})
}

func TestTheOnlyAdminTokenEndsOnceItIsTakenOutOfItsFile(t *testing.T) {
	for _, file := range []string{"# old\n", ""} {
		synctest.Test(t, func(t *testing.T) {
			tokens := adminTokens(t, "old\n")
			go tokens.Watch(t.Context(), slog.New(slog.DiscardHandler))
			require.NoError(t, os.WriteFile(tokens.path, []byte(file), 0o600))
			time.Sleep(2 * reloadEvery)
			synctest.Wait()
			require.False(t, tokens.Has(HashToken("old")))
		})
	}
}
