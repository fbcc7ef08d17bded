package secret_test

import (
	"crypto/x509"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.uber.org/zap"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"

	"github.com/spur-search/spur/internal/base/secret"
)

var encodings = map[string]encoding.Encoding{
	"UTF-8":           unicode.UTF8,
	"UTF-8 with mark": unicode.UTF8BOM,
	"UTF-16LE":        unicode.UTF16(unicode.LittleEndian, unicode.UseBOM),
	"UTF-16BE":        unicode.UTF16(unicode.BigEndian, unicode.UseBOM),
}

func write(t *testing.T, content string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func saveAsWindows(t *testing.T, as encoding.Encoding, text string) string {
	t.Helper()
	saved, err := as.NewEncoder().String(strings.ReplaceAll(text, "\n", "\r\n"))
	require.NoError(t, err)
	return write(t, saved)
}

func TestFilesAsWindowsSavesThem(t *testing.T) {
	own, err := transport.SelfCert(zap.NewNop(), t.TempDir(), []string{"127.0.0.1:0"}, 1, x509.ExtKeyUsageClientAuth)
	require.NoError(t, err)
	chain, err := secret.Read(own.CertFile)
	require.NoError(t, err)
	key, err := secret.Read(own.KeyFile)
	require.NoError(t, err)
	for name, as := range encodings {
		tokens, err := secret.Tokens(saveAsWindows(t, as, "# Rotated in May\nnew \n\nold\n"))
		require.NoError(t, err, name)
		require.Equal(t, []string{"new", "old"}, tokens, name)

		text, err := secret.Read(saveAsWindows(t, as, "sé\ncret\n"))
		require.NoError(t, err, name)
		require.Equal(t, "sé\ncret", text, name)

		_, err = secret.KeyPair(saveAsWindows(t, as, chain), saveAsWindows(t, as, key))
		require.NoError(t, err, name)
	}
}

func TestRandomBytesStayAsTheyAre(t *testing.T) {
	lines, err := secret.Lines(write(t, "#\x80\x00\xfe\n"))
	require.NoError(t, err)
	require.Equal(t, []string{"#\x80\x00\xfe"}, lines)
}

func TestFileWithoutAUsableToken(t *testing.T) {
	for content, want := range map[string]string{"": "no token", "\ufeff\r\n": "no token", "# Soon\n": "no token", "a\x00b\x00": "control character"} {
		_, err := secret.Token(write(t, content))
		require.ErrorContains(t, err, want)
	}
}

func TestTokenFromEnv(t *testing.T) {
	for value, want := range map[string]string{"": "", "\ufefftoken\r": "token", "# Note\r\nnew\r\nold\r": "new"} {
		t.Setenv("TOKEN", value)
		got, err := secret.TokenFromEnv("TOKEN")
		require.NoError(t, err)
		require.Equal(t, want, got)
	}
	t.Setenv("TOKEN", "\xff\xfetoken\r")
	_, err := secret.TokenFromEnv("TOKEN")
	require.ErrorContains(t, err, "TOKEN isn't UTF-8")
}
