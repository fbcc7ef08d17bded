package text

import (
	"bytes"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"
)

func TestDecode(t *testing.T) {
	for _, c := range []struct {
		name, raw, want string
		binary, lossy   bool
	}{
		{name: "empty"},
		{name: "CRLF", raw: "done\r\ndone\n", want: "done\ndone\n"},
		{name: "a CR that ends no line", raw: "a\rb\r\r\nc\r", want: "a\rb\r\nc\r"},
		{name: "UTF-8 mark", raw: "\xEF\xBB\xBFusing\n", want: "using\n"},
		{name: "only the first mark goes", raw: "\xEF\xBB\xBF\xEF\xBB\xBF", want: "\uFEFF"},
		{name: "UTF-16LE", raw: "\xFF\xFEp\x00\r\x00\n\x00", want: "p\n"},
		{name: "UTF-16BE", raw: "\xFE\xFF\x00p\xD8\x3D\xDE\x00", want: "p😀"},
		{name: "UTF-32LE", raw: "\xFF\xFE\x00\x00p\x00\x00\x00", want: "p"},
		{name: "UTF-32BE", raw: "\x00\x00\xFE\xFF\x00\x00\x00p", want: "p"},
		{name: "Latin-1", raw: "caf\xE9\nx\n", want: "caf\uFFFD\nx\n", lossy: true},
		{name: "each invalid byte", raw: "\xE2\x82a", want: "\uFFFD\uFFFDa", lossy: true},
		{name: "a real U+FFFD", raw: "\uFFFD", want: "\uFFFD"},
		{name: "a real U+FFFD in UTF-16", raw: "\xFF\xFE\xFD\xFF", want: "\uFFFD"},
		{name: "lone surrogate", raw: "\xFF\xFE\x3D\xD8a\x00", want: "\uFFFDa", lossy: true},
		{name: "half a UTF-16 unit", raw: "\xFF\xFEa\x00b", want: "a\uFFFD", lossy: true},
		{name: "NUL", raw: "a\x00\xFF", binary: true},
		{name: "NUL in UTF-16", raw: "\xFF\xFEa\x00\x00\x00", binary: true},
		{name: "UTF-16 without a mark", raw: "a\x00b\x00", binary: true},
	} {
		got := Decode([]byte(c.raw))
		require.Equal(t, c.want, string(got.Bytes), c.name)
		require.Equal(t, c.binary, got.Binary, c.name)
		require.Equal(t, c.lossy, got.Lossy, c.name)
	}
}

func TestPlainTextIsNotCopied(t *testing.T) {
	raw := []byte("package café\n")
	require.Same(t, &raw[0], &Decode(raw).Bytes[0])
}

func TestATextIsDecodedInTheOneBufferThatItAsksFor(t *testing.T) {
	for raw, want := range map[string]string{
		strings.Repeat("\xE9\r\n", 5000):                                    strings.Repeat("\uFFFD\n", 5000),
		strings.Repeat("a\r\n", 5000):                                       strings.Repeat("a\n", 5000),
		"\xFE\xFF" + strings.Repeat("\x4E\x2D", 5000) + "\x4E":              strings.Repeat("中", 5000) + "\uFFFD",
		"\xFE\xFF" + strings.Repeat("\xFF\xFD", 5000):                       strings.Repeat("\uFFFD", 5000),
		"\xFF\xFE\x00\x00" + strings.Repeat("\x00\xF6\x01\x00", 5000) + "a": strings.Repeat("😀", 5000) + "\uFFFD",
	} {
		var buffer []byte
		got := DecodeIn([]byte(raw), func(size int) []byte {
			require.Nil(t, buffer)
			buffer = make([]byte, size)
			return buffer
		})
		require.Equal(t, want, string(got.Bytes))
		require.Same(t, &buffer[0], &got.Bytes[0])
		require.Equal(t, strings.Contains(want, "\uFFFD") && !strings.Contains(raw, "\xFF\xFD"), got.Lossy)
	}
}

func FuzzDecode(f *testing.F) {
	f.Add([]byte("\xFF\xFEa\x00\r\x00\n\x00\x3D"))
	f.Add([]byte("caf\xE9\r\n"))
	f.Fuzz(func(t *testing.T, raw []byte) {
		original := bytes.Clone(raw)
		got := Decode(raw)
		require.Equal(t, original, raw)
		require.True(t, utf8.Valid(got.Bytes))
		require.NotContains(t, string(got.Bytes), "\x00")
	})
}
